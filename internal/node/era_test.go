package node

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// openWithPending returns a node that has committed the log's blocks, except the last, which is pending. Its body is in the pack store.
func openWithPending(t *testing.T, fs vfs.FS, l *ledgertest.Log, lineage *ledger.Lineage) *node {
	n := &node{machine: Machine{FS: fs}, config: &config.Node{DataDir: "/data"}, lineage: lineage, log: slog.New(slog.DiscardHandler)}
	if _, err := n.openStores(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = n.packs.Close(), n.store.Close() })
	last := l.Block(l.Head().Height)
	stored := make(chan struct{})
	n.packs.Put(&last.Packs[0].Pack, func() { close(stored) })
	<-stored
	writeSynced(t, n, append(committing(l.Span(1, last.Height-1)), chain.Write{Block: last.Outline()}))
	return n
}

func committing(span *ledger.Span) (writes []chain.Write) {
	for _, b := range span.Blocks {
		writes = append(writes, chain.Write{Block: b})
	}
	return append(writes, chain.Write{Commit: span})
}

func writeSynced(t *testing.T, n *node, writes []chain.Write) {
	synced := make(chan struct{})
	n.store.Write(writes, func() { close(synced) })
	select {
	case err := <-n.store.Failed():
		t.Fatal(err)
	case <-synced:
	}
}

// holdsPending reports whether a folder has a block as pending, and its body.
func holdsPending(t *testing.T, fs vfs.FS, dir string, log ledger.Hash, b *ledger.Block) bool {
	o := blockstore.Options{FS: fs, Log: log, SegmentBytes: 1 << 16}
	store, found, err := blockstore.Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	packs, err := packstore.Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	defer packs.Close()
	body, err := packs.Body(&b.Packs[0].PackHeader)
	if err != nil && !errors.Is(err, packstore.ErrMissing) {
		t.Fatal(err)
	}
	return bytes.Equal(body, b.Packs[0].Body) && slices.ContainsFunc(found.Pending, func(p *ledger.Block) bool { return p.Header == b.Header })
}

func TestNoCrashOnTheWayIntoAnEraLosesAPendingBlock(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("kept")
	next := l.Fork()
	acknowledged := l.Append("acknowledged").Block
	group := next.Group(0, 1, 2)
	next.Open(next.ByRecovery(nil, next.Seat(1), group, group))
	fs := vfs.NewMem()
	n := openWithPending(t, fs, l, next.Lineage)

	crashes := fs.CrashesDuring(func() { writeSynced(t, n, committing(next.Span(3, 3))) })
	for i, crashed := range append(crashes, fs.Crash(func() bool { return false })) {
		if !holdsPending(t, crashed, "/data", l.ID, acknowledged) && !holdsPending(t, crashed, givenup.Path("/data", 1), l.ID, acknowledged) {
			t.Fatalf("after crash %d of %d, no folder has the block", i, len(crashes))
		}
	}
}

func TestANodeSavesNothingWithinAnEraOrThatTheNextEraKeeps(t *testing.T) {
	for name, goOn := range map[string]func(l, before *ledgertest.Log) *ledgertest.Log{
		"a new leader drops the block, and is anchored": func(_, before *ledgertest.Log) *ledgertest.Log {
			before.Open(before.ByPromises(before.Seat(1), before.Group(0, 1, 2)))
			before.Anchor()
			return before
		},
		"the era keeps the block": func(l, _ *ledgertest.Log) *ledgertest.Log {
			next := l.Fork()
			next.Open(next.ByRecovery(nil, next.Seat(1), next.Group(0, 1, 2), next.Group(0, 1, 2)))
			return next
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(1, 3, 0)
			l.Append("kept")
			before := l.Fork()
			l.Append("pending")
			next := goOn(l, before)
			fs := vfs.NewMem()
			n := openWithPending(t, fs, l, next.Lineage)
			writeSynced(t, n, committing(next.Span(3, next.Head().Height)))
			for era := range uint64(2) {
				if files, _ := fs.List(givenup.Path("/data", era)); len(files) > 0 {
					t.Errorf("it has saved %v", files)
				}
			}
		})
	}
}
