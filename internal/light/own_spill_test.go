package light

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/ledger"
)

func TestABacklogOfOwnPacksWaitsOnTheDiskAndLeavesNoFile(t *testing.T) {
	files := vfs.NewMem()
	n := New(Config{FS: files, Dir: "/"})
	noise := make([]byte, 1<<20+200)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var packs []*ledger.Pack
	for i := range maxMadeBytes>>20 + 16 {
		packs = append(packs, &ledger.Pack{PackHeader: ledger.PackHeader{Number: uint64(i)}, Body: noise[i : i+1<<20+i%7]})
		for n.NoteMade(packs[i]); n.spill(); {
			continue
		}
	}
	if names, _ := files.List("/"); len(names) > 0 || n.own.madeBytes > spillFromBytes {
		t.Errorf("it has the files %v, and %d bytes in memory", names, n.own.madeBytes)
	}
	for i, p := range packs {
		if !slices.Equal(n.own.take(p.ID()).Body, p.Body) || n.own.take(p.ID()).Body != nil {
			t.Fatalf("pack %d was not given exactly once", i)
		}
	}
	if n.own.madeBytes != 0 || n.own.spilledBytes != 0 {
		t.Errorf("it counts %d bytes in memory, and %d on the disk", n.own.madeBytes, n.own.spilledBytes)
	}
}

func TestOwnPacksThatTheDiskRefusesAreForgottenOldestFirst(t *testing.T) {
	n := New(Config{FS: vfs.NewMem(), Dir: "/missing"})
	body := make([]byte, maxMadeBytes/2)
	var ids []ledger.Hash
	for i := range uint64(3) {
		p := &ledger.Pack{PackHeader: ledger.PackHeader{Number: i}, Body: body}
		if n.NoteMade(p); n.spill() {
			t.Fatal("it wrote to a folder that is missing")
		}
		ids = append(ids, p.ID())
	}
	if n.own.take(ids[0]).Body != nil || n.own.take(ids[1]).Body == nil || n.own.take(ids[2]).Body == nil {
		t.Error("it did not keep just the last two")
	}
}
