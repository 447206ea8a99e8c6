package feed

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fewer rows than this stay on the heap, where all shards together take at most 20 MB.
const leastMappedRows = 1 << 12

// allocateRows returns empty rows that the collector does not count. On the heap, a table would let as much again become garbage.
func allocateRows(count int) []row {
	if count < leastMappedRows {
		return make([]row, count)
	}
	mapped, err := unix.Mmap(-1, 0, count*int(unsafe.Sizeof(row{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic("feed: out of memory: " + err.Error()) // as make would
	}
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE)                   // a refusal costs only speed
	return unsafe.Slice((*row)(unsafe.Pointer(&mapped[0])), count) //nolint:gosec // a row has no pointers
}

func freeRows(rows []row) {
	if len(rows) >= leastMappedRows {
		_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&rows[0])), len(rows)*int(unsafe.Sizeof(row{})))) //nolint:gosec // as it was mapped
	}
}
