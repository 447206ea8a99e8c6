//go:build !linux

package feed

func allocateRows(count int) []row { return make([]row, count) }

func freeRows([]row) {}
