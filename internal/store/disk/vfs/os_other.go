//go:build !linux

package vfs

const directFlag = 0

func (osFile) useCache() error { return nil }

func preferHugePages([]byte) {}
