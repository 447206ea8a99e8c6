package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// A Quorum is statements from enough seats of one group.
type Quorum struct {
	Of         Group
	Statements []Statement
}

// Holds reports whether the statements are still a majority of the group if up to margin of
// the recalled ones came from old disks. A statement that is vouched for counts as firm.
// It only counts: the caller must know that they are signed by distinct seats of the group.
func (q *Quorum) Holds(margin uint8, vouches []Vouch) bool {
	recalled := 0
	for i := range q.Statements {
		if s := &q.Statements[i]; s.Recalled && !vouched(vouches, s) {
			recalled++
		}
	}
	return len(q.Statements)-min(recalled, q.Of.margin(margin)) >= q.Of.Majority()
}

// Overlong returns the index of the statement whose list is more than [MaxLoneBookings] longer than every other, or -1.
func (q *Quorum) Overlong() int {
	for i, s := range q.Statements {
		rivals := 0
		for _, other := range q.Statements {
			if len(other.Listed)+MaxLoneBookings >= len(s.Listed) {
				rivals++
			}
		}
		if rivals == 1 && len(q.Statements) > 1 {
			return i
		}
	}
	return -1
}

func (q *Quorum) Code(c *Codec) {
	q.Of.Code(c)
	List(c, &q.Statements)
}

// checkQuorum requires a quorum that holds, of signed statements that all fit. One outsider,
// repeat or bad signature spoils it, even if the rest would be enough.
func (l *Lineage) checkQuorum(q *Quorum, vouches []Vouch, fits func(*Statement) bool) error {
	if len(q.Of) > MaxGroupSeats {
		return errors.New("the group is too large")
	}
	for i := range q.Statements {
		s := &q.Statements[i]
		switch {
		case !q.Of.Has(s.By):
			return fmt.Errorf("%v is not in the group", s.By)
		case slices.ContainsFunc(q.Statements[:i], func(o Statement) bool { return o.By == s.By }):
			return fmt.Errorf("%v is counted twice", s.By)
		case !fits(s):
			return fmt.Errorf("the %v of %v says something else", s.Kind, s.By)
		}
		if err := s.Verify(l.id); err != nil {
			return err
		}
	}
	if !q.Holds(l.genesis.Policy.Margin, vouches) {
		return fmt.Errorf("%d statements of %d seats are no quorum", len(q.Statements), len(q.Of))
	}
	return nil
}
