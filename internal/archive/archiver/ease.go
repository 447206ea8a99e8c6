package archiver

import (
	"context"
	"time"

	"example.com/kestrel/internal/archive"
)

// Most archivers are hospitals' nodes, whose own appends wait behind this work. So while many are ready and the archive
// keeps up, they are at ease: each works at a steady pace, and one that is hard pressed leaves its turns to the rest.
// journal/design/peak-on-machines.md has the figures.

const (
	// manyArchivers at easyBytesPerSecond can store and read back three times the peak.
	manyArchivers      = 16
	easyBytesPerSecond = 48 << 20
	// Beyond easyLag all work as fast as they can.
	easyLag = archive.MaxLag / 3
)

// reviewEase needs the Keeper's lock.
func (k *Keeper) reviewEase(lag time.Duration, now time.Time) {
	ready := 0
	for _, node := range k.archivers.first {
		if c := k.colleagues[node]; node != k.self && c != nil && c.saysReady(now) {
			ready++
		}
	}
	atEase := ready >= manyArchivers && lag < easyLag
	k.atEase.Store(atEase)
	if excused := atEase && k.config.Pressed != nil && k.config.Pressed(); excused != k.excused {
		k.excused = excused
		k.toldAt = time.Time{}
	}
}

// paced returns the context for a task that begins now.
func (k *Keeper) paced(ctx context.Context) context.Context {
	if k.atEase.Load() {
		return k.easyPace.Apply(ctx)
	}
	return ctx
}
