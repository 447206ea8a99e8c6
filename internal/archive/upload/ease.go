package upload

import (
	"context"
	"time"

	"example.com/kestrel/internal/archive"
)

// Most archivers are hospitals' nodes, whose own appends wait behind this work. So while many are ready and the store
// keeps up, they are at ease: each works at a steady pace, and one that is hard pressed leaves its turns to the rest.
// journal/design/peak-on-machines.md has the figures.

const (
	// manyArchivers at easyBytesPerSecond can store and read back over twice the peak, for each of two stores.
	manyArchivers      = 16
	easyBytesPerSecond = 48 << 20
	// Beyond easyLag all work as fast as they can.
	easyLag = archive.MaxLag / 3
)

// reviewEase needs the Uploader's lock.
func (u *Uploader) reviewEase(lag time.Duration, now time.Time) {
	ready := 0
	for _, node := range u.archivers.First() {
		if c := u.colleagues[node]; node != u.self && c != nil && c.saysReady(now) {
			ready++
		}
	}
	atEase := ready >= manyArchivers && lag < easyLag
	u.atEase.Store(atEase)
	if excused := atEase && u.config.Pressed != nil && u.config.Pressed(); excused != u.excused {
		u.excused = excused
		u.toldAt = time.Time{}
	}
}

// paced returns the context for a task that begins now.
func (u *Uploader) paced(ctx context.Context) context.Context {
	if u.atEase.Load() {
		return u.easyPace.Apply(ctx)
	}
	return ctx
}
