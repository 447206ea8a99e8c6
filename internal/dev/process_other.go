//go:build !linux

package dev

import "syscall"

// detached cannot tie a node to its parent here, but can leave it to hear the terminal's signals.
func detached(dieWithParent bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: !dieWithParent}
}
