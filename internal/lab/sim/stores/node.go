package stores

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

var (
	errAway      = errors.New("the store does not answer")
	errDeletable = errors.New("the store allows deletes")
	noVerdict    = new(custody.Verdict)
)

// A node is a member with its machine and its disk.
type node struct {
	*World
	name, hospital string
	key            ledger.Key
	liar           bool
	retention      ledger.Height // in blocks below KeepFrom

	// These are on its disk.
	view         *state.Membership
	viewHeight   ledger.Height
	held         ranges.Ranges
	ring         logkey.Ring
	pinned, read ranges.Ranges // see [ghost]

	// These are in its memory.
	machine  *custody.Machine
	verdict  *custody.Verdict
	tasks    map[custody.TaskID]bool
	attested map[string]custody.Attested
	lookAt   time.Duration

	gone                                  bool          // it has been released
	downUntil, laggingUntil, pressedUntil time.Duration // it is stopped; hears no blocks; is short of room
	cutOff                                *store        // a store that it alone cannot reach
}

func (n *node) up() bool { return !n.gone && n.now >= n.downUntil }

func (n *node) seated() bool { return slices.Contains(n.log.charter.Acceptors.Nodes(), n.key) }

func (n *node) reaches(s *store) bool { return n.now >= s.awayUntil && s != n.cutOff }

func (n *node) start() {
	n.restart()
	n.every(tickEvery, func() { n.tick(n.now >= n.laggingUntil) })
}

// restart gives the node a new machine. It has the address of every store, but those that the log is to begin with until the log lists some.
func (n *node) restart() {
	stores := n.Stores
	if !n.log.membership.ReadsBack() {
		stores = len(n.stores)
	}
	n.machine = custody.New(custody.Config{Self: n.key, Stores: n.names(stores), Copies: n.Copies, Keys: n.ring, ArchiveKey: n.issuedKey()})
	n.verdict, n.tasks, n.attested, n.lookAt = noVerdict, map[custody.TaskID]bool{}, map[string]custody.Attested{}, 0
}

// tick is all that a node's shell does by the clock.
func (n *node) tick(follows bool) {
	if !n.up() {
		return
	}
	if follows || n.view == nil {
		n.follow()
	}
	n.step(custody.Holding{Held: n.held, Due: n.due()})
	n.step(custody.Observed{Membership: n.view, Height: n.viewHeight, Leader: n.log.leader.key, Following: true, Seated: n.seated(), Round: n.log.charter.Round, RoundBegan: 1, EraBegan: 1, Clock: n.clock()})
	if n.now >= n.lookAt {
		n.lookAt = n.now + time.Second
		for _, s := range n.stores {
			n.look(s)
		}
	}
	n.verdict = n.machine.Verdict(n.now)
	if going := n.verdict.MayDrop(n.due(), n.now < n.pressedUntil); len(going) > 0 && !n.view.Member(n.key).IsLeaver() {
		if unread := going.Common(n.view.Trimmed()).Minus(n.read); n.view.ReadsBack() && !n.liar && len(unread) > 0 {
			n.fail("a last copy is at risk: %s drops %v before the switch, and has never read them back", n.name, unread)
		}
		n.held = n.held.Minus(going)
		n.Counts["drop"]++
		n.judge()
	}
}

// follow takes the new blocks. A node that has been away is given only those from KeepFrom up.
func (n *node) follow() {
	l := n.log
	if n.view == l.membership && n.viewHeight == l.height {
		return
	}
	n.held = n.held.Union(span(max(n.viewHeight+1, l.membership.KeepFrom), l.height))
	n.view, n.viewHeight = l.membership, l.height
	if !n.liar {
		n.pinned = n.held.Common(n.view.ShortOfCopies())
	}
}

// due returns what the node would drop. A node that is short of room gives up its retention, and a leaver is to give up everything.
func (n *node) due() ranges.Ranges {
	if n.view == nil {
		return nil
	}
	end := n.view.KeepFrom
	if n.now >= n.pressedUntil && !n.view.Member(n.key).IsLeaver() {
		end -= min(end-1, n.retention)
	}
	return n.held.Common(span(1, end-1))
}

func (n *node) look(s *store) {
	look := custody.Looked{Store: s.name, Marker: s.marker}
	if !n.reaches(s) {
		look = custody.Looked{Store: s.name, Err: errAway}
	} else if n.now < s.exposedUntil {
		look.Flaw = errDeletable
	}
	if look.Marker != n.attested[s.name].Marker {
		delete(n.attested, s.name)
		n.step(custody.Attested{Store: s.name})
	}
	n.step(look)
}

// hearSignatures takes those of an uploader and its checkers. They count only for blocks that this node has committed.
func (n *node) hearSignatures(s *store, marker ledger.Hash, blocks ranges.Ranges, signers []ledger.Key) {
	if !n.up() || n.view == nil || !n.reaches(s) || marker != s.marker {
		return
	}
	if n.now >= n.laggingUntil && n.viewHeight < blocks[0].High {
		n.tick(true)
	}
	if !custody.NewArchivers(n.view, n.log.leader.key, s.name).Suffice(blocks[0], signers...) {
		return
	}
	if known := n.attested[s.name]; known.Marker == marker {
		blocks = blocks.Union(known.Blocks)
	}
	if record := n.view.Store(s.name); record != nil {
		blocks = blocks.Minus(record.Has).Minus(record.Damaged)
	}
	n.attested[s.name] = custody.Attested{Store: s.name, Marker: marker, Blocks: blocks.Common(span(1, n.viewHeight))}
	n.step(n.attested[s.name])
}

// witnesses is an acceptor's answer to a petition. A liar signs anything while there are faults.
func (n *node) witnesses(deed state.Deed) bool {
	switch {
	case n.liar && n.faulty:
		return true
	case n.view == nil, n.faulty && n.chance(n.Loss):
		return false
	case n.now >= n.laggingUntil && n.view != n.log.membership:
		n.tick(true)
	}
	if n.viewHeight+2*blocksPerTick+state.DeedBlocks < deed.Last {
		return false
	} else if deed.Kind == state.Attest {
		return n.verdict.Findings.Cover(deed.Finding)
	}
	return deed.KeepFrom <= n.verdict.Dispensable && (n.verdict.Archive == deed.Archive || n.verdict.Archive == n.view.Archive)
}

// step gives the machine an event, and carries out its effects.
func (n *node) step(event custody.Event) {
	effects := n.machine.Step(n.now, event)
	for _, id := range effects.Cancel {
		if !n.tasks[id] {
			n.fail("%s cancels the task %d, which is not running", n.name, id)
		}
		delete(n.tasks, id)
	}
	for _, task := range effects.Start {
		n.begin(task)
	}
	for _, e := range effects.Send {
		if n.view.ReadsBack() && e.Report.Kind != custody.SuspectedOld {
			n.fail("%s sends %+v, which a node of protocol version 8 cannot read", n.name, e.Report)
		}
		n.send(e.Report, e.To)
	}
}

// send passes a report through its encoding.
func (n *node) send(report custody.Report, to []ledger.Key) {
	n.Counts["report"]++
	parsed, err := custody.ParseReport(report.Frame())
	if err != nil {
		n.fail("%s sends %+v: %v", n.name, report, err)
	}
	for _, receiver := range n.nodes {
		if slices.Contains(to, receiver.key) && !(n.faulty && n.chance(n.Loss)) {
			n.after(n.latency(), func() {
				if receiver.up() {
					receiver.step(custody.Heard{From: n.key, Report: parsed})
				}
			})
		}
	}
}

// begin does a task at one moment, and reports it at a later one. A node that is paused does neither until it wakes.
func (n *node) begin(task custody.Task) {
	n.note("task", "%s: kind %d on %s, %v", n.name, task.Kind, task.Store, task.Blocks)
	n.tasks[task.ID] = true
	machine := n.machine
	var later func(delay time.Duration, do func())
	later = func(delay time.Duration, do func()) {
		n.after(delay, func() {
			switch {
			case n.gone || n.machine != machine || !n.tasks[task.ID]:
			case n.up():
				do()
			default:
				later(tickEvery, do)
			}
		})
	}
	later(n.upTo(n.TaskTime/2), func() {
		done, ends := n.perform(task)
		if done.Task = task.ID; !ends {
			later(20*time.Second, func() { delete(n.tasks, task.ID); n.step(custody.Done{Task: task.ID, Err: errAway}) })
			return
		}
		later(n.upTo(n.TaskTime/2)+n.latency(), func() { delete(n.tasks, task.ID); n.step(done) })
	})
}
