package mllp

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// maxStrays is for one slot. A sender that resends before it goes on has at most one for each patient.
const maxStrays = 16

// A stray is an append whose outcome is unknown. It may land until its patient has an entry at or after its mark.
// Most refusals rest on such an entry. A message with a stray must get none of the others.
type stray struct {
	messageName
	mark ledger.Mark
}

// A messageName is a hash of a message's key, and one of all that its resends have in common.
type messageName struct{ patient, text uint64 }

func (s *server) nameOf(o order) messageName {
	return messageName{maphash.String(s.seed, o.key), maphash.String(s.seed, strings.Join(o.unstamped(), "\r"))}
}

// hasStray first waits for any copy that the bridge is still trying, for a sender that has hung up.
func (s *server) hasStray(ctx context.Context, o order) (bool, error) {
	ctx, cancel := s.timed(ctx)
	defer cancel()
	name := s.nameOf(o)
	if err := s.batches.await(ctx, name); err != nil {
		return false, err
	}
	slot, err := s.lockSlot(ctx, o)
	if err != nil {
		return false, err
	}
	defer slot.unlock()
	return slices.ContainsFunc(slot.strays, func(st stray) bool { return st.messageName == name }), nil
}

// runningBatches holds the messages of the batches that are being settled, by a channel that is closed when each is.
// A message that waits for its turn in one holds no lock, and has no stray yet.
type runningBatches struct {
	mu    sync.Mutex
	names map[chan struct{}][]messageName
}

func (r *runningBatches) begin(names []messageName) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil {
		r.names = map[chan struct{}][]messageName{}
	}
	done := make(chan struct{})
	r.names[done] = names
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.names, done)
		close(done)
	}
}

// await waits for the batches that have the message.
func (r *runningBatches) await(ctx context.Context, name messageName) error {
	r.mu.Lock()
	running := maps.Clone(r.names)
	r.mu.Unlock()
	for done, names := range running {
		if !slices.Contains(names, name) {
			continue
		}
		select {
		case <-done:
		case <-ctx.Done():
			return client.ErrUnavailable
		}
	}
	return nil
}

// bridgesGap reports whether a stray found the message's condition to hold as far as where the history begins.
func (s *slot) bridgesGap(name messageName, history *client.History) bool {
	return slices.ContainsFunc(s.strays, func(st stray) bool {
		return st.messageName == name && st.mark.Era == history.AsOf.Era && st.mark.Position >= history.CompleteFrom
	})
}

func (s *slot) addStray(latest stray) {
	s.strays = slices.DeleteFunc(s.strays, func(st stray) bool { return st.messageName == latest.messageName })
	if len(s.strays) == maxStrays {
		s.strays = slices.Delete(s.strays, 0, 1)
	}
	s.strays = append(s.strays, latest)
}

// dropStrays follows an append for the patient, which fails the conditions of all those before it.
func (s *slot) dropStrays(patient uint64) {
	s.strays = slices.DeleteFunc(s.strays, func(st stray) bool { return st.patient == patient })
}
