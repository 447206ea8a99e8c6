package mllp

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"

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
	slot, err := s.lockSlot(ctx, o)
	if err != nil {
		return false, err
	}
	defer slot.unlock()
	name := s.nameOf(o)
	return slices.ContainsFunc(slot.strays, func(st stray) bool { return st.messageName == name }), nil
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
