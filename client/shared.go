package client

import (
	"context"
	"errors"
	"sync"
)

var errNoEnd = errors.New("no node has said where the log ends: they may be down, or short of a quorum")

// A sharedCall lets concurrent callers share one call, as a group commit shares one sync.
// A caller is served only by a call that began after it asked, so a fresh answer is fresh for that caller too.
type sharedCall struct {
	mu      sync.Mutex
	running chan struct{} // closed when the call in progress ends; nil if there is none
	begun   uint64        // counts calls
	served  uint64        // the number of the last call that succeeded
}

// do returns nil once a call has succeeded, its own or another caller's. A failure is only its own caller's.
func (s *sharedCall) do(ctx context.Context, call func() error) error {
	s.mu.Lock()
	needed := s.begun + 1
	for s.running != nil && s.served < needed {
		running := s.running
		s.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
			return ended(ctx, errNoEnd)
		}
		s.mu.Lock()
	}
	if s.served >= needed {
		s.mu.Unlock()
		return nil
	}
	s.begun++
	s.running = make(chan struct{})
	s.mu.Unlock()

	err := call()

	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.served = s.begun
	}
	close(s.running)
	s.running = nil
	return err
}
