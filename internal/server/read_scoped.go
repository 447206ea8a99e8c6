package server

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// outlineShare is about how many times larger a block is than its outline.
const outlineShare = 8

// readOwed reads a page for a scoped caller. It returns how many of the span's blocks the page covers, which is at least one.
// It stops before any block with an entry that it cannot give now.
// If blind, it judges every position whatever the filter, so that where it stops or fails does not show which blocks have a stranger's entries.
func (s *readServer) readOwed(ctx context.Context, from ledger.Height, maxBytes int, want choice, blind bool) (_ found, blocks int, _ error) {
	span, err := s.blocks.Outlines(ctx, from, maxBytes/outlineShare)
	if err != nil {
		return found{}, 0, err
	}
	positions, blocks, err := s.grantOwed(ctx, span.Blocks, want, blind)
	if blocks == 0 {
		return found{}, 0, err
	}
	return readGranted(ctx, s.holdings(), span, blocks, positions, want)
}

// holdings returns where this node has its entries.
func (s *readServer) holdings() Held { return cmp.Or[Held](s.held, fullLog{s, filteredPageBytes}) }

// readGranted reads the entries at some positions of a span's first blocks. It returns how many of the blocks it has all those of.
func readGranted(ctx context.Context, held Held, span *ledger.Span, blocks int, positions []ledger.Position, want choice) (_ found, _ int, err error) {
	proved := []pack.Proved{}
	if len(positions) > 0 {
		read, unread := held.Read(ctx, span.Blocks[:blocks], positions)
		if len(read) < len(positions) {
			blocks = blockWith(span.Blocks, positions[len(read)])
			whole, _ := slices.BinarySearch(positions, span.Blocks[blocks].First)
			read, err = read[:whole], unread
		}
		proved = append(proved, read...)
	}
	if blocks == 0 {
		return found{}, 0, err
	}
	return found{span: span, want: want, proved: proved}, blocks, nil
}

// grantOwed returns the positions that the caller is to be given of the first so many blocks. If those are none, the error says why.
func (s *host) grantOwed(ctx context.Context, outlines []*ledger.Block, want choice, blind bool) (positions []ledger.Position, blocks int, _ error) {
	size := 0
	for n, b := range outlines {
		owed, err := s.owed(ctx, b, want, blind)
		if err != nil || size > filteredPageBytes && len(owed) > 0 {
			return positions, n, err
		}
		positions = append(positions, owed...)
		size += packBytes(b, pack.Holding(owed))
	}
	return positions, len(outlines), nil
}

// blockWith returns the index of the block that has a position, among consecutive ones.
func blockWith(blocks []*ledger.Block, position ledger.Position) int {
	return slices.IndexFunc(blocks, func(b *ledger.Block) bool { return position < b.End() })
}

func countBefore(ascending []ledger.Position, position ledger.Position) int {
	n, _ := slices.BinarySearch(ascending, position)
	return n
}

// packBytes returns what the chosen packs of a block unpack to.
func packBytes(b *ledger.Block, chosen func(*ledger.Listing, ledger.Position) bool) (size int) {
	first := b.First
	for i := range b.Packs {
		if l := &b.Packs[i]; chosen(l, first) {
			size += int(l.Bytes)
		}
		first += ledger.Position(b.Packs[i].Taken())
	}
	return size
}

// A fullLog is the [Held] of a node that is not scoped.
type fullLog struct {
	*readServer
	stepBytes int // of the log, whose needed bodies are fetched together
}

func (l fullLog) Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) (proved []pack.Proved, _ error) {
	for len(proved) < len(positions) {
		rest := positions[len(proved):]
		span, err := l.blocks.ReadSome(ctx, blocks[blockWith(blocks, rest[0])].Height, bytesFor(rest[len(rest)-1]-rest[0]+1, l.stepBytes), pack.Holding(rest))
		if err != nil {
			return proved, err
		}
		err = l.pacer.inTurn(ctx, func() error {
			for _, b := range span.Blocks[:wholeBlocks(span, pack.Holding(rest))] {
				end, _ := slices.BinarySearch(positions, b.End())
				more, err := l.prover.Prove(b, positions[len(proved):end])
				if err != nil {
					return err
				}
				proved = append(proved, more...)
			}
			return nil
		})
		if err = cmp.Or(err, l.quotas.meters.readBytes.spend(ctx, spanCost(span))); err != nil {
			return proved, err
		}
	}
	return proved, nil
}
