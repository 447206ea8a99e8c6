package archiver

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func TestWhatMayBeDropped(t *testing.T) {
	blocks := func(low, high ledger.Height) disk.Ranges { return disk.Ranges{{Low: low, High: high}} }
	for name, story := range map[string]struct {
		change func(*grounds)
		below  ledger.Height
	}{
		"all is in order":                 {func(*grounds) {}, 21},
		"the archive is away":             {func(g *grounds) { g.present = false }, 0},
		"the log has damage elsewhere":    {func(g *grounds) { g.damaged = blocks(2, 2) }, 21},
		"the log has damage in them":      {func(g *grounds) { g.damaged = blocks(12, 12) }, 12},
		"nothing is checked":              {func(g *grounds) { g.checked = nil }, 10},
		"the top is not checked":          {func(g *grounds) { g.checked = blocks(1, 19) }, 20},
		"the bottom is not checked":       {func(g *grounds) { g.checked = blocks(11, 30) }, 10},
		"the top is not listed":           {func(g *grounds) { g.listed = blocks(1, 14) }, 15},
		"the node knows of a gap":         {func(g *grounds) { g.gaps = blocks(12, 13) }, 12},
		"a gap is in what it lacks":       {func(g *grounds) { g.gaps, g.held = blocks(12, 13), blocks(14, 20) }, 21},
		"what it lacks is not checked":    {func(g *grounds) { g.checked, g.held = blocks(14, 20), blocks(14, 20) }, 21},
		"the archive owes none of it":     {func(g *grounds) { *g = grounds{due: g.due, damaged: blocks(2, 2)} }, 21},
		"the lowest of two reasons holds": {func(g *grounds) { g.gaps, g.listed = blocks(18, 18), blocks(1, 15) }, 16},
	} {
		g := grounds{due: disk.Range{Low: 10, High: 20}, held: blocks(10, 20), checked: blocks(1, 30), listed: blocks(1, 30), present: true}
		if story.change(&g); droppable(g) != story.below {
			t.Errorf("%s: it may drop the blocks below %d, want %d", name, droppable(g), story.below)
		}
	}
}

func TestACheckIsFreshForAShareOfTheTimeThatABlockWasHeld(t *testing.T) {
	const day = 24 * 60 * 60 // blocks, at one a second
	began := time.Now()
	at := func(h ledger.Height) time.Time { return began.Add(time.Duration(h) * time.Second) }
	status := &paxos.Status{Leader: ledger.Seat{Node: ledger.Key{1}}, Peers: map[ledger.Key]paxos.PeerStatus{{1}: {Alive: true}}}
	var line timeline
	for h := ledger.Height(100); h <= day; h += max(1, (day-h)/500) {
		status.Committed.Height = h
		if line.note(status, at(h)); h == 100 && line.freshFrom(1, at(h)) != 101 {
			t.Error("a node that has just started trusts a check from before")
		}
	}
	for block, age := range map[ledger.Height]ledger.Height{1: day / freshShare, day - 3200: 200, day - 60: 30} {
		if got := day - line.freshFrom(block, at(day)); got > age || got < age*9/10 {
			t.Errorf("a check of block %d may be %d s old, want nearly %d", block, got, age)
		}
	}
	if len(line) > 1000 {
		t.Errorf("a day takes %d marks", len(line))
	}
	status.Leader = ledger.Seat{}
	if line.note(status, at(2*day)); line.freshFrom(1, at(2*day)) <= 2*day {
		t.Error("a node that was cut off for a day trusts the checks of that day")
	}
}
