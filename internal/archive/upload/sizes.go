package upload

import (
	"slices"
	"sync"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// rememberedSizes covers the blocks of several seconds of the peak, which is as far as the stores are apart in plain running.
const rememberedSizes = 2048

// A size is what the cut needs to know of a committed block.
type size struct {
	height ledger.Height
	round  ledger.Round
	time   uint64
	bytes  int // with its bodies

	hasEntries     bool
	changesMembers bool
}

func sizeOf(b *ledger.Block) size {
	return size{
		height: b.Height, round: b.Round, time: b.Time, bytes: blockstore.WholeBytes(b.Outline()),
		hasEntries: len(b.Packs) > 0, changesMembers: changesMembers(b),
	}
}

// changesMembers reports whether a block has an operator's request, such as a revocation, or a step of a replacement.
// A restore would undo those, so they are flushed like entries. Archiving them causes no more of them.
func changesMembers(b *ledger.Block) bool {
	var controls state.Controls
	return ledger.Unmarshal(b.Records, &controls) == nil && slices.ContainsFunc(controls.Changes, func(c state.Change) bool {
		return c.Kind == state.Request || c.Kind == state.Heal || c.Kind == state.Release
	})
}

// sizes remembers those of the latest blocks, so that a node reads an outline once, however many stores there are.
type sizes struct {
	outline func(ledger.Height) (*ledger.Block, error)

	mu     sync.Mutex
	recent map[ledger.Height]size // by height modulo rememberedSizes
}

func (s *sizes) of(h ledger.Height) (size, error) {
	s.mu.Lock()
	known := s.recent[h%rememberedSizes]
	s.mu.Unlock()
	if known.height == h {
		return known, nil
	}
	b, err := s.outline(h)
	if err != nil {
		return size{}, err
	}
	known = sizeOf(b)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent == nil {
		s.recent = map[ledger.Height]size{}
	}
	s.recent[h%rememberedSizes] = known
	return known, nil
}
