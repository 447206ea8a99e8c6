// Package space keeps a node's disk from filling. A Gauge measures the room that is left, and rations it.
//
// The last of the disk is a reserve. As the room falls, the node gives up one kind of write after another,
// so that those which can end the shortage (trims, findings and operators' commands) are the last to stop:
//
//	room, in reserves   level       the node
//	under 2             Short       drops its cache, whatever its retention says, and stops restocking
//	under 1             Full        asks packers to send it no new entries
//	under 3/4           Closed      stores no new entries, whoever sends them
//	under 1/2                       fetches no entries that the log has already committed
//	under 1/4           Exhausted   takes no blocks that it can do without
//
// Down to Closed, the room leaves out what the node has yet to fetch of the committed blocks. So an acceptor that
// stops taking entries can still become whole, which a release needs. docs/design/storage.md has the rest.
package space

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/store/disk"
)

const (
	// The reserve is a gigabyte, or a 64th of what the node holds if that is more. It is at most a 16th of the disk.
	// It does not go by the disk's size alone, since other programs may have a right to most of that.
	usualReserveBytes = 1 << 30
	heldPerReserve    = 64
	reservesPerDisk   = 16

	// segmentsPerDisk keeps a segment, which is dropped whole or not at all, well below the reserve.
	segmentsPerDisk = 4 * reservesPerDisk
)

// SegmentBytes returns the size of segment that suits a folder's disk and the node's retention.
func SegmentBytes(f disk.Folder, retainBytes int64) int {
	bytes := disk.SegmentBytesFor(retainBytes)
	if _, size := f.FS.Space(f.Dir); size > 0 {
		return min(bytes, max(int(size/segmentsPerDisk), disk.MinSegmentBytes))
	}
	return bytes
}

// Use is what a node knows of its own needs.
type Use struct {
	Held    int64 // by its blocks and packs
	Cache   int64 // of Held, what it would drop for lack of room
	Backlog int64 // on its way to the disk
	Owed    int64 // of committed entries that it has yet to fetch
}

// A Gauge is safe for concurrent use. A nil one, like one whose disk has no known size, always has room.
type Gauge struct {
	folder  disk.Folder
	ballast ballast
	use     func() Use

	// What may still be written before the next measurement.
	forNew, forCommitted atomic.Int64
	deficit              atomic.Int64
	cramped              atomic.Bool
	room                 atomic.Pointer[headroom.Room]

	mu       sync.Mutex // orders measurements
	forecast forecast
}

// NewGauge returns a gauge that has yet to measure. Use must not block.
func NewGauge(f disk.Folder, segmentBytes int, use func() Use) *Gauge {
	g := &Gauge{folder: f, ballast: newBallast(f, segmentBytes), use: use}
	g.forNew.Store(math.MaxInt64)
	g.forCommitted.Store(math.MaxInt64)
	g.room.Store(new(headroom.Room))
	return g
}

// Measure looks at the disk. It returns how much could be written before the disk is Short.
func (g *Gauge) Measure(now time.Time) (spare int64) {
	if g == nil {
		return math.MaxInt64
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	use := g.use() // first, so that a write which lands meanwhile counts twice and not never
	free, size := g.folder.FS.Space(g.folder.Dir)
	if size == 0 {
		return math.MaxInt64
	}
	reserve := min(max(usualReserveBytes, use.Held/heldPerReserve), size/reservesPerDisk)
	free = g.ballast.adjust(free, reserve) - use.Backlog
	available := free - use.Owed
	level := levelOf(free, available, reserve, g.Room().Level)
	g.forNew.Store(available - reserve*3/4)
	g.forCommitted.Store(free - reserve/2)
	g.deficit.Store(max(0, 2*reserve-available))
	g.cramped.Store(available+use.Cache < 3*reserve)
	left := g.forecast.add(now, use.Held+use.Owed-use.Cache, available+use.Cache-reserve)
	g.room.Store(&headroom.Room{Level: level, Left: left})
	return available - 2*reserve
}

// levelOf keeps a disk Full until it has a quarter more than the reserve, so that appends do not stop and start.
func levelOf(free, available, reserve int64, before headroom.Level) headroom.Level {
	switch {
	case free < reserve/4:
		return headroom.Exhausted
	case available < reserve*3/4:
		return headroom.Closed
	case available < reserve, before >= headroom.Full && available < reserve*5/4:
		return headroom.Full
	case available < 2*reserve:
		return headroom.Short
	default:
		return headroom.Ample
	}
}

// Room is as of the last measurement. It is cheap.
func (g *Gauge) Room() headroom.Room {
	if g == nil {
		return headroom.Room{}
	}
	return *g.room.Load()
}

// Deficit returns how many bytes of cache should go. It is cheap.
func (g *Gauge) Deficit() int64 {
	if g == nil {
		return 0
	}
	return g.deficit.Load()
}

// Roomy reports whether the disk, less its cache, is a whole reserve away from Short. It is cheap.
func (g *Gauge) Roomy() bool { return g == nil || !g.cramped.Load() }

// TakeNew reports whether the body of a pack that no block lists yet may be stored, and if so counts it. It is cheap.
func (g *Gauge) TakeNew(bytes int) bool {
	if g == nil {
		return true
	}
	if !take(&g.forNew, bytes) {
		return false
	}
	g.forCommitted.Add(-int64(bytes))
	return true
}

// TakeCommitted is TakeNew for a body that the log has committed.
func (g *Gauge) TakeCommitted(bytes int) bool { return g == nil || take(&g.forCommitted, bytes) }

// ForCommitted returns how many bytes TakeCommitted would allow. It is cheap.
func (g *Gauge) ForCommitted() int {
	if g == nil {
		return math.MaxInt32
	}
	return int(min(max(g.forCommitted.Load(), 0), math.MaxInt32))
}

// take lets the last body overdraw the ration, so that a large one is not starved by small ones.
func take(ration *atomic.Int64, bytes int) bool {
	if ration.Load() <= 0 {
		return false
	}
	ration.Add(-int64(bytes))
	return true
}
