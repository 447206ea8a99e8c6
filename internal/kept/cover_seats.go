package kept

import (
	"slices"

	"example.com/kestrel/ledger"
)

// seats says whose signed heads give a cover, by one charter.
type seats struct {
	own       string // the holder's hospital
	leader    ledger.Key
	hospitals map[ledger.Key]string // of the acceptors
	thirdAway bool                  // see cover_third.go
}

// seatsAt goes by the latest charter that the holder has, or that one of the blocks names.
func (c *Cover) seatsAt(blocks []*ledger.Header) seats {
	lineage, charter := c.config.Lineage, c.config.Charter()
	for _, h := range blocks {
		if charter.Round.Less(h.Round) {
			if later := lineage.Charter(h.Charter); later != nil {
				charter = later
			}
		}
	}
	s := seats{own: c.config.Hospital, leader: charter.Round.Leader.Node, hospitals: make(map[ledger.Key]string, len(charter.Acceptors))}
	founders := lineage.Genesis().Founders
	for _, seat := range charter.Acceptors {
		s.hospitals[seat.Node] = ""
		if i := slices.IndexFunc(charter.Enrolments, func(e ledger.Enrolment) bool { return e.Key == seat.Node }); i >= 0 {
			s.hospitals[seat.Node] = charter.Enrolments[i].Hospital
		} else if i := slices.IndexFunc(founders, func(f ledger.Founder) bool { return f.Enrolment.Key == seat.Node }); i >= 0 {
			s.hospitals[seat.Node] = founders[i].Enrolment.Hospital
		}
	}
	return s
}

// areMajority reports whether some hospitals' acceptors could commit a block with no others.
func (s seats) areMajority(hospitals ...string) bool {
	held := 0
	for _, hospital := range s.hospitals {
		if slices.Contains(hospitals, hospital) {
			held++
		}
	}
	return held > len(s.hospitals)/2
}

// ownIsMajority reports whether the log may go on with no second hospital, so that no cover can be required.
func (s seats) ownIsMajority() bool { return s.areMajority(s.own) }

// thirds returns the acceptors that are of neither the holder's hospital nor a leader's.
func (s seats) thirds(leader ledger.Key) map[ledger.Key]bool {
	thirds := map[ledger.Key]bool{}
	for key, hospital := range s.hospitals {
		if hospital != s.own && hospital != s.hospitals[leader] {
			thirds[key] = true
		}
	}
	return thirds
}

// thirdIsDispensable reports whether there is a third hospital, and the log could go on without any.
func (s seats) thirdIsDispensable() bool {
	return s.areMajority(s.own, s.hospitals[s.leader]) && len(s.thirds(s.leader)) > 0
}

// awaitedThirds returns the acceptors whose failure would let the leader's head count.
func (s seats) awaitedThirds() map[ledger.Key]bool {
	if s.thirdAway || !s.thirdIsDispensable() {
		return nil
	}
	return s.thirds(s.leader)
}

// distrusts reports whether a hospital is a leader's, and there is a third hospital to ask in its place.
func (s seats) distrusts(hospital string, leader ledger.Key) bool {
	leaders, seated := s.hospitals[leader]
	return seated && hospital == leaders && (!s.areMajority(s.own, leaders) || !s.thirdAway && len(s.thirds(leader)) > 0)
}

func (s seats) count(head *ledger.Head) bool {
	return head.Node.Hospital != s.own && !s.distrusts(head.Node.Hospital, head.Tip.Round.Leader.Node)
}
