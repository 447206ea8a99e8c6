package packer

import (
	"errors"

	"example.com/kestrel/internal/api"
)

// While most acceptors say that their disks are full, a packer signs nothing. A stream's entries wait, and go on by
// themselves when there is room. A call does not wait: it is refused, or is told that its outcome is unknown if it had begun.

// ErrDisksFull reports entries that were not taken, because the log has no room for them now.
var ErrDisksFull = errors.New(api.DisksFull)

// errDisksFilled reports entries that may have been signed before the disks filled.
var errDisksFilled = errors.New(api.DisksFull)

// reviewDisks counts the acceptors' words again. A silent one counts as having room, so no minority can stop a packer.
func (m *Packer) reviewDisks() {
	lead := 0
	for _, a := range m.acceptors {
		switch s := a.session; {
		case s != nil && s.unseated && len(m.acceptors) > 1:
		case s != nil && s.disksFull:
			lead++
		default:
			lead--
		}
	}
	switch full := lead > 0; {
	case full && !m.disksFull:
		close(m.filled)
	case !full && m.disksFull:
		m.filled = make(chan struct{})
	}
	m.disksFull = lead > 0
}

// DisksFull reports whether entries wait for room on the acceptors' disks.
func (m *Packer) DisksFull() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.disksFull
}

// whenFilled returns a channel that is closed once the disks are full.
func (m *Packer) whenFilled() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.filled
}
