package upload

import (
	"time"

	"example.com/kestrel/ledger"
)

// FollowsFor is how long uploads go on with a block that KeepFrom has passed. A store that is a little slower than
// the others then needs no filling. One that is far slower, or away, goes on from KeepFrom, and is filled from the others.
const FollowsFor = 10 * time.Second

// A start is where the work for a store begins: at the first block from the floor up that is not settled.
// The floor is KeepFrom as it was lately. Nodes need not agree on it, since their cuts meet at the next seam.
type start struct {
	floor ledger.Height
	// The work must reach goal within FollowsFor of setAt, when KeepFrom stood there.
	goal  ledger.Height
	setAt time.Time
	from  ledger.Height // what advance last returned
}

func (s *start) advance(view View, now time.Time) ledger.Height {
	if s.floor == 0 || s.floor > view.KeepFrom || view.Marker == (ledger.Hash{}) || s.from < s.goal && now.Sub(s.setAt) > FollowsFor {
		s.floor = max(view.KeepFrom, 1)
	}
	s.from = s.floor
	if run, ok := view.Settled.Around(s.floor); ok {
		s.from = run.High + 1
	}
	s.floor = max(s.floor, min(s.from, view.KeepFrom))
	if s.from >= s.goal {
		s.goal, s.setAt = view.KeepFrom, now
	}
	return s.from
}
