package vfs

import (
	"errors"
	"syscall"
	"time"
)

const (
	// A shortage of descriptors is waited out for longer than a caller may take over its handshake.
	descriptorWait = 15 * time.Second
	descriptorPoll = 10 * time.Millisecond
)

// OutOfDescriptors reports whether the process or the machine had too many files open. That says nothing of the disk, and loses nothing.
func OutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// withDescriptor repeats open while descriptors are short, for up to descriptorWait.
func withDescriptor[T any](open func() (T, error)) (T, error) {
	for waited := time.Duration(0); ; waited += descriptorPoll {
		opened, err := open()
		if !OutOfDescriptors(err) || waited >= descriptorWait {
			return opened, err
		}
		time.Sleep(descriptorPoll)
	}
}
