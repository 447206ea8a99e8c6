//go:build !linux

package vfs

const directFlag = 0

func (osFile) useCache() error { return nil }

func (f osFile) Sync() error {
	syncs.Add(1)
	return f.File.Sync()
}

func preferHugePages([]byte) {}
