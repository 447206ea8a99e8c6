package node

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// largestListing has the longest of everything, though no true pack could have it all at once.
func largestListing() *ledger.Listing {
	name := strings.Repeat("n", ledger.MaxStringBytes)
	const most = math.MaxUint64
	summary := &pack.Summary{
		Systems: slices.Repeat([]string{name}, ledger.MaxPackEntries),
		Runs:    slices.Repeat([]pack.Run{{System: most, Writer: pack.WriterID{Date: most}, First: most, Count: most}}, ledger.MaxPackEntries),
		Keys:    slices.Repeat([]pack.Key{{Kind: pack.Conditional, Mark: ledger.Mark{Era: most, Position: most}}}, ledger.MaxPackEntries),
	}
	l := &ledger.Listing{Skips: make(ledger.Skips, ledger.MaxPackEntries)}
	l.Signer = ledger.Enrolment{Name: name, Hospital: name}
	l.Summary = ledger.Marshal(summary)
	return l
}

// Each row is the most that can be made of something, and a thing that must carry it. The archive's segments are in package upload.
func TestWhateverCanBeMadeCanBeCarried(t *testing.T) {
	listing := largestListing()
	name := strings.Repeat("n", ledger.MaxStringBytes)
	entry := ledger.Size(&ledger.Entry{Origin: name, System: name, Writer: name, Key: name, Condition: new(ledger.Mark), Payload: make([]byte, ledger.MaxPayloadBytes)})
	pointers := ledger.Size(&state.Controls{Previous: slices.Repeat([]ledger.Height{math.MaxUint64}, ledger.MaxPackEntries)})
	certificate := ledger.Size(&ledger.Certificate{Votes: make([]ledger.Vote, ledger.MaxGroupSeats)})
	block := ledger.MaxOutlineBytes + ledger.MaxBlockBytes + ledger.MaxBlockPacks
	weight := max(block, ledger.MaxBlockEntries*(ledger.MaxSpanBytes/ledger.MaxSpanEntries))
	span := ledger.MaxSpanBytes + certificate
	charters := 2 * (paxos.CharterBytes + ledger.MaxCharterBytes) // a page to the span's first block, and one from there
	part := ledger.Size(&state.Snapshot{Chunks: make([]state.Chunk, state.MaxChunks)}) + paxos.PartBytes
	// A selected entry has a path in its pack, and perhaps that pack's path in the block to itself.
	const fieldBytes = 32
	paths := bits.Len(ledger.MaxPackEntries)*len(ledger.Hash{}) + ledger.Size(&ledger.Placement{Path: make([]ledger.Sibling, bits.Len(ledger.MaxBlockPacks))}) + fieldBytes

	for _, c := range []struct {
		what    string
		bytes   int
		carrier string
		room    int
	}{
		{"an entry", entry + 4, "a pack", ledger.MaxPackBytes},
		{"an entry", entry, "a request", api.MaxRequestBytes},
		{"a listing", ledger.Size(listing) + pointers, "the room that a leader leaves for one", state.MaxListingBytes},
		{"a pack", ledger.Size(listing) + ledger.MaxPackBytes + 1, "a frame", peer.Copies.MaxFrameBytes()},
		{"a block and its charter", block + ledger.MaxCharterBytes, "a frame", peer.Blocks.MaxFrameBytes()},
		{"a leader's last uncertified block", ledger.MaxSpanBytes/2 + weight, "a span", ledger.MaxSpanBytes},
		{"a span, its charters and part of a snapshot", span + charters + part, "a reply to a fetch", peer.Fetched.MaxFrameBytes()},
		{"a span, its charters and part of a snapshot", span + charters + part, "a relay's frame", peer.Relay.MaxFrameBytes()},
		{"a span", span, "an answer about history", peer.History.MaxFrameBytes()},
		{"a span", span, "a page of a read", api.MaxResponseBytes},
		{"a span's entries, each with its proof", span + ledger.MaxSpanEntries*paths, "a page of a read", api.MaxResponseBytes},
		{"a list of chunks", ledger.Size(&paxos.Fetch{Chunks: make(state.ChunkIDs, state.MaxChunkIDs)}), "a frame", peer.Control.MaxFrameBytes()},
	} {
		report := t.Log
		if c.bytes > c.room {
			report = t.Error
		}
		report(fmt.Sprintf("%s can take %d bytes, and %s has room for %d", c.what, c.bytes, c.carrier, c.room))
	}
}
