package dev

import "syscall"

// detached keeps a node out of reach of the terminal's signals.
func detached(dieWithParent bool) *syscall.SysProcAttr {
	if dieWithParent {
		// Linux may share the processors among sessions first. With a session for each
		// node, the one program that holds all their clients would starve on a busy machine.
		return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}
	return &syscall.SysProcAttr{Setsid: true}
}
