package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/kestrel/ledger"
)

const (
	shrinkTick = time.Second

	// A replica is quiet while a tick brings less than both of these. Fresh reads and a trickle
	// of appends keep no log from being quiet, but backfill and old reads need their memory.
	quietEntries        = 50
	quietAllocatedBytes = 12 << 20

	// It shrinks after so many quiet ticks, and again when its last writes have been filed.
	// From then on it does so whenever it has grown by maxRegrowthBytes.
	firstShrink, secondShrink = 2, 4
	maxRegrowthBytes          = 2 << 20
)

// shrink keeps a quiet replica small. Left alone, its caches would stay full, and
// the runtime would take minutes to give back what is free.
func (n *node) shrink(ctx context.Context) {
	ticker := time.NewTicker(shrinkTick)
	defer ticker.Stop()
	defer allowHugePages(true)
	var end ledger.Position
	var last, least memoryUse
	for quiet := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		status, now := n.Status(), readMemoryUse()
		busy := !status.Relayed || status.Committed.End()-end >= quietEntries || now.allocated-last.allocated >= quietAllocatedBytes
		if end, last = status.Committed.End(), now; busy {
			if quiet >= firstShrink {
				allowHugePages(true)
			}
			quiet = 0
			continue
		}
		quiet++
		if quiet == firstShrink || quiet == secondShrink || quiet > firstShrink && now.held > least.held+maxRegrowthBytes {
			allowHugePages(false) // or the kernel would round each page that is left up to a huge one
			n.history.Forget()
			runtime.GC() // pools of buffers outlast one collection
			debug.FreeOSMemory()
			least = readMemoryUse()
		}
	}
}

// A memoryUse is in bytes.
type memoryUse struct {
	allocated uint64 // ever
	held      uint64 // of the system's
}

func readMemoryUse() memoryUse {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return memoryUse{samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()}
}
