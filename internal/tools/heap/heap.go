// Package heap prepares a process whose heap is mostly payloads, which live for a moment.
package heap

import (
	"runtime"
	"runtime/debug"
)

// pieceBytes is small, because the runtime clears a whole piece if any of it has been used before.
const pieceBytes = 4 << 20

// PreferHugePages asks the kernel to back the first bytes of the heap with huge pages. It takes no memory by itself.
//
// Payloads pass through the whole heap between two collections. With small pages that
// misses the processor's page table cache all the time, which is dear on a virtual machine.
// The advice sticks to the addresses, so it is given for pieces that are then thrown away.
func PreferHugePages(bytes int) {
	gcPercent := debug.SetGCPercent(-1)
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		advise(pieces[i])
	}
	runtime.KeepAlive(pieces)
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
}
