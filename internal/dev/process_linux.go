package dev

import "syscall"

// detached keeps a node out of reach of the terminal's signals.
func detached(dieWithParent bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if dieWithParent {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}
