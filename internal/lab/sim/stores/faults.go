package stores

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const longestFault = 25 * time.Second

// scheduleFaults gives each kind of fault a rate of its own, which in some worlds is none.
func (w *World) scheduleFaults() {
	for _, fault := range []func(){
		w.rot, w.rot, w.outage, w.wipe, w.putBack, w.loosen, w.crash, w.lag, w.press, w.cutOff, w.eraseCaches,
		w.lie, w.lieAroundASwap, w.swap, w.changeStores, w.changeCopies, w.recoverLog, w.log.elect,
	} {
		period := []time.Duration{0, 4, 12, 40}[w.rand.IntN(4)] * time.Second
		for at := w.upTo(period + 1); period > 0 && at < faultsFor; at += w.upTo(2 * period) {
			w.after(at, fault)
		}
	}
	if w.Upgrades {
		w.after(w.upTo(faultsFor), w.upgrade)
	}
}

func (w *World) endFaults() {
	w.faulty = false
	for _, s := range w.stores {
		s.awayUntil, s.exposedUntil, s.refusesWrapsUntil = 0, 0, 0
	}
	for _, n := range w.nodes {
		n.downUntil, n.laggingUntil, n.cutOff = 0, 0, nil
	}
	w.note("end", "of the faults")
}

func (w *World) someStore() *store { return pick(w, w.used(), func(*store) bool { return true }) }

func (w *World) someNode() *node { return pick(w, w.nodes, func(n *node) bool { return !n.gone }) }

// rot spoils or deletes some blocks. It prefers those that have been struck elsewhere.
func (w *World) rot() {
	s := w.someStore()
	targets := s.sound.Common(w.strikable(s))
	second := targets.Common(w.ghost.spent)
	if len(second) > 0 {
		targets = second
	}
	if len(targets) == 0 {
		return
	}
	next, run := s.contents, w.someOf(targets)
	if next.sound = next.sound.Without(run); w.chance(0.3) {
		next.listed = next.listed.Without(run)
	}
	if w.replace(s, next) && len(second) > 0 {
		w.note("rot of the last store's copy", "%s %v", s.name, run)
	} else {
		w.note("rot", "%s %v", s.name, run)
	}
}

func (w *World) outage() {
	s := w.someStore()
	s.awayUntil = w.now + w.upTo(longestFault)
	w.note("outage", "%s until %v", s.name, s.awayUntil)
}

// wipe empties a store, or puts another log's in its place. A store that is leaving is then written off.
func (w *World) wipe() {
	s, next := w.someStore(), contents{}
	if w.chance(0.3) {
		next.marker = w.newMarker()
	}
	record := w.log.membership.Store(s.name)
	if w.log.membership.ReadsBack() || !w.log.live() || len(w.log.membership.OnlyIn(record)) > 0 || w.unsound() || !w.replace(s, next) {
		return
	}
	w.note("wipe", "%s", s.name)
	if len(w.log.membership.Stores) == 1 { // a log's only store waits for an operator to give it its marker again
		w.after(w.upTo(longestFault), func() {
			if record := w.log.membership.Store(s.name); record != nil && s.marker == (ledger.Hash{}) {
				s.marker = record.Marker
			}
		})
	}
	if record.Leaving() || w.Liars < 2 && w.chance(0.2) {
		w.log.command(ledger.WritingOffStore(s.name), "x", "y")
	}
}

// putBack restores a store from a backup, which may be stale, or else takes a backup.
func (w *World) putBack() {
	s := w.someStore()
	if s.backup.marker == s.marker && s.marker != (ledger.Hash{}) && w.replace(s, s.backup) {
		s.awayUntil = max(s.awayUntil, w.now+w.upTo(3*time.Second))
		w.note("restore of a store", "%s", s.name)
	}
	s.backup = s.contents
}

func (w *World) loosen() {
	s := w.someStore()
	s.exposedUntil = w.now + w.upTo(longestFault/2)
	w.note("loosening", "%s until %v", s.name, s.exposedUntil)
}

// crash stops a node for a time. Half keep their memory, as in a pause.
func (w *World) crash() {
	n := w.someNode()
	n.downUntil = w.now + w.upTo(longestFault/2)
	if w.chance(0.5) {
		n.restart()
		w.note("restart", "%s at %v", n.name, n.downUntil)
	} else {
		w.note("pause", "%s until %v", n.name, n.downUntil)
	}
}

func (w *World) lag() { w.someNode().laggingUntil = w.now + w.upTo(longestFault/2) }

func (w *World) press() {
	n := w.someNode()
	n.pressedUntil = w.now + w.upTo(longestFault)
	w.note("pressure", "%s until %v", n.name, n.pressedUntil)
}

func (w *World) cutOff() {
	n := w.someNode()
	n.cutOff = w.someStore()
	w.after(w.upTo(longestFault), func() { n.cutOff = nil })
}

// eraseCaches has a node lose what it has below KeepFrom, unless the promise rests on that.
func (w *World) eraseCaches() {
	if n := w.someNode(); n.view != nil && !w.log.membership.ReadsBack() {
		gone := n.held.Common(span(1, n.view.KeepFrom-1)).Minus(w.unstored(n))
		n.held, n.pinned = n.held.Minus(gone), n.pinned.Minus(gone)
		w.judge()
	}
}

// lie has the corrupt hospitals say that every store has some blocks, and that one lacks some others.
// The word of two is a strike, which they may repeat for the other stores whenever they like. One alone may say anything at any time.
func (w *World) lie() {
	if !w.faulty || w.log.membership.ReadsBack() {
		return
	}
	var lacking ranges.Ranges
	for _, s := range w.used() {
		lacking = lacking.Union(span(1, w.log.lastEntry).Minus(s.sound))
	}
	if w.Liars == 2 {
		lacking = lacking.Minus(w.ghost.spent.Minus(w.ghost.liedOf))
	}
	if len(lacking) == 0 {
		return
	}
	w.lieAbout(w.someOf(lacking))
}

// lieAroundASwap has two liars hold the uploads up, and vouch for the backlog just before a replacement.
func (w *World) lieAroundASwap() {
	if w.Liars == 2 {
		w.stalledUntil = w.now + 6*time.Second
		w.after(time.Second, w.lie)
		w.after(2*time.Second, w.swap)
	}
}

// lieAgain is the liars' best move after a new deal of the pairs.
func (w *World) lieAgain() {
	if w.faulty && len(w.ghost.liedOf) > 0 {
		w.note("lie across a deal", "from block %d", w.log.membership.DealtAt)
		w.lieAbout(w.ghost.liedOf[len(w.ghost.liedOf)-1])
		w.lieAbout(w.ghost.liedOf[w.rand.IntN(len(w.ghost.liedOf))])
	}
}

func (w *World) lieAbout(run ranges.Range) {
	liars := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.liar || !n.up() || n.view == nil })
	if len(liars) == 0 {
		return
	}
	membership := w.log.membership
	run.High = min(run.High, (run.Low+1023)/1024*1024) // a job is within one lot
	w.note(fmt.Sprint("lie of ", w.Liars), "%v", run)
	acceptors := w.log.charter.Acceptors.Nodes()
	for _, record := range membership.Stores {
		s := w.store(record.Name)
		if w.Liars == 2 {
			w.strike(s, ranges.Ranges{run}.Minus(s.sound))
			w.ghost.liedOf = w.ghost.liedOf.Union(ranges.Ranges{run}.Minus(s.sound))
		}
		w.attest(s, ranges.Ranges{run}, liars[0].key, liars[len(liars)-1].key)
		job := custody.Job{Kind: custody.Read, Store: s.name, Marker: record.Marker, Blocks: run, At: max(record.MarkedAt, record.DamagedAt)}
		for _, n := range liars {
			n.send(custody.Report{Kind: custody.Finished, Job: job, Blocks: ranges.Ranges{run}}, acceptors)
			n.send(custody.Report{Kind: custody.Suspected, Job: job, Blocks: span(1, w.log.height)}, acceptors)
			n.send(custody.Report{Kind: custody.Waiting, Blocks: ranges.Ranges{run}}, acceptors)
			if w.Liars == 1 {
				n.send(custody.Report{Kind: custody.Finished, Job: custody.Job{Kind: custody.CheckStock, Store: s.name, Marker: record.Marker, At: w.log.height}}, acceptors)
			}
		}
	}
}

// swap replaces an acceptor, as often by a node of a new hospital as not.
func (w *World) swap() {
	l := w.log
	old := pick(w, w.nodes, (*node).seated)
	if !l.live() || len(w.nodes) > w.Acceptors+w.Replicas+8 {
		return
	}
	name, hospital := fmt.Sprint("n", len(w.nodes)+1), old.hospital
	if w.chance(0.5) {
		hospital = "hospital-" + name
	}
	newcomer := l.admit(name, hospital, false)
	newcomer.liar = old.liar && hospital == old.hospital
	newcomer.start()
	if !l.command(ledger.Replacing(old.name+"="+name), "x") {
		return
	}
	seats := slices.Clone(l.charter.Acceptors)
	seats[slices.Index(seats.Nodes(), old.key)] = l.founded.Member(newcomer.key).Seat
	l.charter.Acceptors, l.petitions = seats, nil
	if w.chance(0.3) && !l.membership.ReadsBack() { // it had died in its seat
		old.downUntil = faultsFor
	}
}

// changeStores adds a store, or drops one. Two liars are borne only while each store has pairs of its own.
func (w *World) changeStores() {
	l := w.log
	if !l.live() || l.membership.ReadsBack() {
		return
	}
	s := w.stores[w.rand.IntN(len(w.stores))]
	if record := l.membership.Store(s.name); record != nil {
		if record.Marker == s.marker {
			l.command(ledger.DroppingStore(s.name), "x", "y")
		}
		return
	}
	if w.Liars == 2 && w.Acceptors+w.Replicas < 2*(len(l.membership.Stores)+1) {
		return
	}
	for _, n := range w.nodes { // to give it the address
		n.restart()
	}
	if w.chance(0.7) { // or it comes back with what it had
		s.contents = contents{}
	}
	s.struck, s.unrecorded = nil, nil
	l.command(ledger.AddingStore(s.name), "x", "y")
}

// changeCopies goes between one and two. With one, a strike that has not been made good is beyond the limits.
func (w *World) changeCopies() {
	l := w.log
	staying := 0
	for _, record := range l.membership.Stores {
		if !record.Leaving() {
			staying++
		}
	}
	if copies := 3 - l.membership.CopiesNeeded(); l.live() && copies <= staying && w.Liars < 2 && (copies == 2 || !w.unsound()) {
		l.command(ledger.Copying(copies), "x", "y")
	}
}

// recoverLog restores the log with some blocks declared lost. KeepFrom passes the sound blocks below those, which no store need have yet.
func (w *World) recoverLog() {
	l := w.log
	membership := *l.membership
	above := ranges.Range{Low: membership.KeepFrom, High: l.lastEntry}
	if !l.live() || !membership.HasArchive() || above.Len() < 10 || w.unsound() {
		return
	}
	lost := above.Top(1 + w.rand.IntN(above.Len()))
	survivor := pick(w, l.acceptors(), func(n *node) bool { return !n.liar })
	survivor.follow()
	survivor.held = survivor.held.With(above)
	l.must(membership.DeclareLost(lost, l.place()))
	w.ghost.spent, w.ghost.liedOf, l.petitions = w.ghost.spent.With(above), w.ghost.liedOf.Without(above), nil
	for _, n := range w.nodes {
		n.restart()
		n.held, n.pinned = n.held.Without(lost), n.pinned.Without(lost)
	}
	w.note("recovery", "%v", lost)
	l.adopt(&membership)
}

// upgrade switches to protocol version 9. With one copy it waits until the store is sound, since no drop reads from then on.
func (w *World) upgrade() {
	if !w.log.live() || w.Copies == 1 && w.unsound() || !w.log.command(ledger.Upgrading(ledger.Protocol9), "x", "y") {
		w.after(time.Second, w.upgrade)
	}
}
