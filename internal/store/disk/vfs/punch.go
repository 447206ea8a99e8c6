package vfs

// A Puncher is a file that can give back the space of a part of itself. That part then reads as zeros.
type Puncher interface {
	Punch(offset, length int64) error
}
