package light

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node whose feed is late keeps its own packs on the disk. A source would otherwise have to send them all back,
// and the busiest hospital's feed would then fall further behind. The files are a cache: each body is checked against its root when it is read.

const (
	// spillFromBytes is a second of the busiest hospital's packs at the peak. Beyond it the oldest go to the disk, spillBytes to a file.
	spillFromBytes, spillBytes = 32 << 20, 8 << 20
	// maxSpilledBytes is half a minute of those.
	maxSpilledBytes = 1 << 30

	spillName = "own-packs.tmp"
)

// A spillFile has no name, so nothing of it outlives the process. It is closed when its last pack is forgotten.
type spillFile struct {
	vfs.File
	packs int
}

// keepSpilling moves bodies to the disk whenever too many wait, until ctx ends. Those that cannot be moved are forgotten in their turn.
func (n *Node) keepSpilling(ctx context.Context) {
	defer n.own.forgetAll()
	for {
		select {
		case <-n.own.full:
		case <-ctx.Done():
			return
		}
		for ctx.Err() == nil && n.Excess(0) <= 0 && n.spill() {
			continue
		}
	}
}

// spill reports whether it has moved some.
func (n *Node) spill() bool {
	o := &n.own
	packs, bodies := o.toSpill()
	if len(packs) == 0 {
		return false
	}
	name := n.FS.PathJoin(n.Dir, spillName)
	created, err := n.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	err = n.FS.Remove(name)
	if err == nil {
		_, err = created.Write(slices.Concat(bodies...))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	file, offset := &spillFile{File: created}, 0
	for _, p := range packs {
		if err == nil && o.made[p.id] == p {
			p.body, p.file, p.offset = nil, file, int64(offset)
			o.madeBytes, o.spilledBytes = o.madeBytes-p.size, o.spilledBytes+p.size
			file.packs++
		}
		offset += p.size
	}
	if file.packs == 0 {
		_ = created.Close()
	}
	return err == nil
}

// toSpill returns the oldest packs in memory, if there are too many.
func (o *ownPacks) toSpill() (packs []*madePack, bodies [][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, size := 0, 0; i < len(o.order) && size < spillBytes && o.madeBytes > spillFromBytes; i++ {
		if p := o.order[i]; p.file == nil && o.made[p.id] == p {
			packs, bodies, size = append(packs, p), append(bodies, p.body), size+p.size
		}
	}
	return packs, bodies
}
