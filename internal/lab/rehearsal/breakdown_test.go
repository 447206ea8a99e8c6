package rehearsal

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/stage"
)

// Seat i is 2i ms from the hospital, which is beside the leader, seat 0. Each machine's clock is wrong by its own amount.
func TestAnAppendIsFollowedAcrossWrongClocks(t *testing.T) {
	p := Plan{ReplaceEvery: time.Minute}
	var found results
	behind := map[*Record]int64{}
	for i := range acceptors + 1 {
		r := &Record{Host: fmt.Sprint("m", i), Role: seatRole, Cores: 4, Marks: map[stage.Point]*Column{}, Seats: map[string][]Echo{}}
		behind[r] = int64(i) * 70_000
		for seat := range int64(acceptors) {
			r.Seats[fmt.Sprint("m", seat)] = []Echo{{RoundTrip: 4000 * seat, Ahead: behind[r]}}
		}
		r.Seats["m0"][0].RoundTrip = 1
		found.records, p.Seats = append(found.records, r), append(p.Seats, r.Host)
	}
	seats, hospital := found.records[:acceptors], found.records[acceptors]
	mark := func(r *Record, point stage.Point, id uint64, ms int) {
		r.addMarks([]stage.Mark{{Point: point, ID: id, Micros: int64(ms)*1000 - behind[r]}}, time.UnixMicro(0))
	}
	const pack, height = 64, 9
	mark(hospital, stage.Signed, pack, 5)
	for i, seat := range seats {
		mark(seat, stage.Taken, pack, 5+2*i)
		mark(seat, stage.Synced, pack, 8+2*i)
		mark(seat, stage.Voting, height, 24+2*i)
		mark(seat, stage.Voted, height, 25+2*i)
		mark(seat, stage.Committed, height, 37+i)
	}
	mark(seats[0], stage.Available, pack, 20)
	mark(seats[0], stage.Listed, pack, 24)
	mark(hospital, stage.Proved, pack, 39)
	due := -behind[hospital]
	p.WarmUp = time.Duration(due) * time.Microsecond
	found.samples = []*Samples{{Host: hospital.Host, Appends: []Sample{{pack, height, due, due + 46_000}, {pack + 32, height, due, due + 46_000}}}}

	b := (&p).breakDown(&found)
	if b.Sampled != 2 || b.Followed != 1 || b.MedianMS != 46 || b.AnyProtocolMS != 13 || b.TheseHopsMS != 26 {
		t.Errorf("the breakdown is %v", b)
	}
	for i, want := range []float64{5, 6, 3, 6, 4, 6, 1, 6, 2, 7} {
		if leg := b.Legs[i]; leg.TypicalMS != want {
			t.Errorf("%s took %v ms, and not %v", leg.Name, leg.TypicalMS, want)
		}
	}
}

func TestAPhaseNamesItsLastMachine(t *testing.T) {
	var marks []instant
	for i := range int64(20) {
		r := &Record{Role: "other hospital", Cores: 4, Spent: Series{}}
		if i == 19 {
			r.Spent.set("stolen", 1, 2)
		}
		marks = append(marks, instant{0, r}, instant{1e6 + i*1000, r}, instant{2e6, r}) // only the second is its first after the request
	}
	phase := timePhase("", marks, []int64{1e6}, 5e6)
	if phase.Machines != 20 || phase.HalfMS != 10 || phase.MostMS != 18 || phase.LastMS != 19 || phase.Last["other hospital, slower machine"] != 1 {
		t.Errorf("the phase is %+v", phase)
	}
}
