package vfs

import "sync/atomic"

// Counts is what this process has asked of [OS] since it started.
type Counts struct{ ReadBytes, WrittenBytes, Syncs uint64 }

var readBytes, writtenBytes, syncs atomic.Uint64

// Counted returns the counts so far. Syncs are of files and of folders.
func Counted() Counts { return Counts{readBytes.Load(), writtenBytes.Load(), syncs.Load()} }
