//go:build !linux && !darwin

package vfs

// Space cannot tell on this system.
func (OS) Space(string) (free, size int64) { return 0, 0 }
