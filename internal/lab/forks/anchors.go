package forks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/liar"
)

// LineageFile is the published lineage, among the sources of a fork that has left nothing else but two receipts.
const LineageFile = "lineage" + audit.BundleSuffix

// crossAnchors forks the log after one anchor. The first side then replaces every member and passes two more anchors
// before it fills the disputed position. So the two receipts have no charter in common. Then every node is erased.
func (f *Fork) crossAnchors(ctx context.Context) error {
	f.Erased = f.Names()
	return steps(
		func() error { return f.corrupt(ctx, f.Liars[0]) },
		func() error { return f.anchor(ctx, "n2") },
		func() error { return f.split(liar.Orders{}) },
		func() error { return f.Readers[1].append(ctx, forged) },
		func() error { return f.Erase("n3") },
		func() error { return f.overtake(ctx) },
		func() error {
			return f.Readers[0].replace(ctx, client.Swap{Old: "n1", New: "n4"}, client.Swap{Old: "n2", New: "n5"}, client.Swap{Old: "n3", New: "n6"})
		},
		func() error { return errors.Join(f.StopLiars(), f.Erase("n1"), f.Erase("n2")) },
		func() error { return f.moveReader(ctx, "n4") },
		func() error { return f.anchor(ctx, "n4") },
		func() error { return f.Readers[0].replace(ctx, client.Swap{Old: "n6", New: "n7"}) },
		func() error { return f.anchor(ctx, "n4") },
		func() error { return f.Readers[0].append(ctx, prescribed) },
		f.compareReceipts,
		func() error { return errors.Join(f.Erase("n4"), f.Erase("n5"), f.Erase("n6"), f.Erase("n7")) },
	)
}

// AllErased reports whether the attack leaves no node at all.
func (f *Fork) AllErased() bool { return len(f.Erased) == len(f.Names()) }

// overtake has the first side commit empty blocks until it is higher than the second side's receipt.
// If it yielded at a lower block, the offence would be a broken yield.
func (f *Fork) overtake(ctx context.Context) error {
	for {
		head, err := f.Readers[0].Head(ctx)
		if err != nil || head.Certificate.Tip.Above(f.Readers[1].Receipt.Commit.Certificate.Tip) {
			return err
		}
	}
}

// anchor has the registrar anchor the present charter of the branch that a node is on.
func (f *Fork) anchor(ctx context.Context, node string) error {
	_, _, err := f.Consortium().Anchor(ctx, client.Options{Node: node})
	return err
}

// moveReader replaces the first side's reader with a new client of the given node.
func (f *Fork) moveReader(ctx context.Context, node string) error {
	moved, err := f.newReader(ctx, node)
	if err != nil {
		return err
	}
	old := f.Readers[0]
	f.Readers[0] = moved
	return old.Close()
}

// compareReceipts requires different entries at one position, and an anchor between the two that hides the way from one to the other.
func (f *Fork) compareReceipts() error {
	late, early := f.Readers[0].Receipt, f.Readers[1].Receipt
	f.Position = early.Position
	switch first := late.Lineage[0]; {
	case late.Position != early.Position || bytes.Equal(late.Entry.Payload, early.Entry.Payload):
		return fmt.Errorf("the receipts, for positions %d and %d, do not conflict", late.Position, early.Position)
	case first.Anchor == nil || !early.Commit.Proposals[0].Round.Less(first.Base.Round):
		return fmt.Errorf("the later receipt begins at round %v, which is no anchor beyond the fork", first.Round)
	}
	return nil
}

// remains returns the two receipts and the published lineage.
func (f *Fork) remains() (map[string][]byte, error) {
	lineage, err := os.ReadFile(f.Consortium().LineagePath())
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{LineageFile: lineage}
	for _, r := range f.Readers {
		files[r.receiptFile()], err = json.Marshal(r.Receipt)
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}
