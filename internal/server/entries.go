package server

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// lastBlockWithin is about how far a source that is low in the relay lags an asker that is high. To answer sooner would cost a second call.
	lastBlockWithin = 60 * time.Millisecond
	// A node has at most so many calls of Entries under way at one source, and keeps a few of their connections.
	maxFetchConns, idleFetchConns = 32, 8
)

// A fetchTransport sends Entries by HTTP/1.1, which takes a fifth less processor time. A scoped node makes and answers some 600 a second.
// It needs no pings, since the caller turns to another source when one is silent. Other calls go by HTTP/2.
type fetchTransport struct{ entries, others *http.Transport }

func newFetchTransport(config *Config, to ledger.Key) fetchTransport {
	entries := newTransport(config, to)
	entries.Protocols.SetHTTP2(false)
	entries.Protocols.SetHTTP1(true)
	entries.MaxConnsPerHost, entries.MaxIdleConnsPerHost = maxFetchConns, idleFetchConns
	entries.DisableCompression = true
	return fetchTransport{entries, newTransport(config, to)}
}

func (t fetchTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == api.LogEntriesProcedure {
		return t.entries.RoundTrip(r)
	}
	return t.others.RoundTrip(r)
}

// Entries is how scoped nodes fetch what they are owed.
func (f forwarder) Entries(ctx context.Context, req *api.EntriesRequest) (res *api.ProvedEntries, err error) {
	if f.gatewayOnly {
		return nil, wire(errNoLog)
	} else if err := checkWanted(req.Blocks); err != nil {
		return nil, wire(err)
	}
	err = f.activity.useChain(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, logTimeout)
		defer cancel()
		return f.quotas.allowance(ctx, heldPages).during(ctx, func() error {
			res, err = f.reads.entries(ctx, req.Blocks)
			return err
		})
	})
	return res, err
}

func checkWanted(blocks []*api.BlockPositions) error {
	var height uint64
	positions := 0
	for _, b := range blocks {
		if b.GetHeight() <= height || len(b.Positions) == 0 {
			return invalid("give blocks in order of height, each with a position")
		}
		height = b.Height
		positions += len(b.Positions)
	}
	if len(blocks) == 0 || len(blocks) > api.MaxEntriesBlocks || positions > api.MaxEntriesPositions {
		return invalid("give 1 to %d blocks, and at most %d positions", api.MaxEntriesBlocks, api.MaxEntriesPositions)
	}
	return nil
}

// entries waits for the first block, and a moment for the last. It fails only if it has no entry to give.
func (s *readServer) entries(ctx context.Context, wanted []*api.BlockPositions) (*api.ProvedEntries, error) {
	if _, err := s.awaitHeight(ctx, ledger.Height(wanted[0].Height)); err != nil {
		return nil, err
	}
	if last := ledger.Height(wanted[len(wanted)-1].Height); last > s.holder.Head().Height {
		moment, cancel := context.WithTimeout(ctx, lastBlockWithin)
		_, _ = s.awaitHeight(moment, last) // the caller asks again for what the answer lacks
		cancel()
	}
	res := new(api.ProvedEntries)
	size := 0
	for i := 0; i < len(wanted) && size < pageBytes && wanted[i].Height <= uint64(s.holder.Head().Height); i++ {
		proved, err := s.entriesOf(ctx, wanted[i])
		res.Add(proved...)
		for _, p := range proved {
			size += len(p.Entry)
		}
		if len(res.Entries) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
	}
	if size < pageBytes {
		return res, nil
	}
	return res, s.pacer.awaitLink(ctx, proto.Size(res)) // the caller is catching up, so appends come first
}

// entriesOf returns the first of one block's entries. The error says why no more.
func (s *readServer) entriesOf(ctx context.Context, wanted *api.BlockPositions) ([]pack.Proved, error) {
	positions := make([]ledger.Position, len(wanted.Positions))
	for i, p := range wanted.Positions {
		positions[i] = ledger.Position(p)
	}
	span, err := s.readBlock(ctx, ledger.Height(wanted.Height), pack.Holding(positions))
	if err != nil {
		return nil, err
	} else if s.quotas.meters.readBytes.spend(ctx, spanCost(span)) != nil {
		return nil, errOverRate
	}
	b := span.Blocks[0]
	if _, err := pack.Places(b, positions); err != nil {
		return nil, invalid("%w", err)
	}
	n, refusal := s.grant(ctx, b, positions)
	var proved []pack.Proved
	if s.held == nil {
		proved, err = s.prover.Prove(b, positions[:n])
	} else if n > 0 {
		proved, err = s.held.Read(ctx, span.Blocks[:1], positions[:n])
	}
	return proved, cmp.Or(err, refusal)
}
