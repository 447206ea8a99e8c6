package paxos

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/ledger"
)

// The log needs a majority of the acceptors' disks, so its room is that of the worst among the best majority. From protocol version 9
// each heartbeat gives its sender's room, and the leader's gives the log's. None of this bears on safety. Package space has the levels.
//
//	Full       packers hold their entries back, the leader lists no pack, and barriers get a block only every fullBarrierGap
//	Closed     barriers get a block only every closedBarrierGap
//	Exhausted  barriers wait for a block that has a change, so the rest of the reserve goes to trims, findings and commands

// These slow the fresh reads of a log that is full, since each block takes a few sectors that no trim can free yet.
const (
	fullBarrierGap   = 100 * time.Millisecond
	closedBarrierGap = time.Second
)

// hasRoomForBarriers reports whether barriers alone may have a block now.
func (l *leader) hasRoomForBarriers() bool {
	switch level := l.view.room.Level; {
	case level >= headroom.Exhausted:
		return false
	case level == headroom.Closed:
		return l.ran >= l.pace.proposedAt+closedBarrierGap
	case level == headroom.Full:
		return l.ran >= l.pace.proposedAt+fullBarrierGap
	default:
		return true
	}
}

// groupRoom works out the log's room from the acceptors that answer. While they are no majority, room is not what the log lacks.
func (v *view) groupRoom() headroom.Room {
	acceptors := v.chain.Charter().Acceptors
	var levels []headroom.Level
	var lefts []time.Duration
	for _, seat := range acceptors {
		p := v.peer(seat.Node)
		switch {
		case p == nil:
			continue
		case p.Holding.Room.Level >= headroom.Full:
			lefts = append(lefts, 0)
		default:
			lefts = append(lefts, cmp.Or(p.Holding.Room.Left, math.MaxInt64))
		}
		levels = append(levels, p.Holding.Room.Level)
	}
	majority := acceptors.Majority()
	if len(levels) < majority {
		return headroom.Room{}
	}
	slices.Sort(levels)
	slices.Sort(lefts)
	room := headroom.Room{Level: levels[majority-1], Left: lefts[len(lefts)-majority]}
	if room.Left == math.MaxInt64 {
		room.Left = 0
	}
	return room
}

// tellsRoom reports whether heartbeats give the room. Before that, each acceptor speaks to packers of its own disk alone.
func (e *env) tellsRoom() bool { return e.membership().Protocol >= ledger.Protocol9 }

// logRoom returns the log's room by the leader's word, or this node's own if the leader cannot know.
func (v *view) logRoom() headroom.Room {
	switch {
	case !v.tellsRoom():
		return v.holding.Room
	case v.leads() || v.leaderAlive():
		return v.room
	default:
		return headroom.Room{}
	}
}

// sitsOut reports whether the node should take no blocks, since they would fill its disk and the log can go on without it.
// A disk that fills stops the node, and a node that has stopped cannot learn of the trim that would free it.
func (v *view) sitsOut() bool {
	if v.holding.Room.Level < headroom.Exhausted || v.holding.TrimsFree || !v.tellsRoom() {
		return false
	}
	return (v.leads() || v.leaderAlive()) && v.room.Level < headroom.Full
}
