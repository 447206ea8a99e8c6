//go:build unix

package archive

import "syscall"

// onlyFolder keeps an open from waiting on a pipe that has a folder's name.
const onlyFolder = syscall.O_DIRECTORY
