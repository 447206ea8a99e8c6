package paxos

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A witness checks what the leader only suggests: a trim, a finding, a release, a lapse, a self-healing or an enforcement. Each seat checks
// the grounds for itself, and the control record carries their signatures. Package state has the rules by
// which every node then checks that record. The leader's side is in petition.go.
type witness struct {
	*env
	signer     *safety.Signer
	view       *view
	drains     *drainWatch
	matchmaker *matchmaker

	watches  map[ledger.Key]*watch
	arrivals map[ledger.Key]*arrival // see lapse.go
}

// onPetition witnesses a deed for the leader of the certified round, if this seat finds its grounds true.
func (w *witness) onPetition(from ledger.Key, m *Petition) {
	certified := w.chain.Charter()
	deed := m.Deed
	group := certified.Acceptors
	if deed.Clearance {
		group = certified.Matchmakers()
	}
	if m.Round != certified.Round || from != m.Round.Leader.Node || !group.Has(w.seat) {
		return
	}
	if deed.Kind == state.Heal {
		w.watch(deed.Node)
	}
	if w.membership().CheckDeed(deed, w.place()) == nil && w.findsTrue(deed) {
		w.send(&Witnessed{Round: m.Round, Deed: deed, Witness: w.signer.Witness(deed.Testimony(m.Round))}, from)
	}
}

// findsTrue reports whether this node has itself seen the grounds for a deed.
func (w *witness) findsTrue(deed state.Deed) bool {
	switch {
	case deed.Kind == state.Enforce: // the grounds are that this seat could vote, and may be counted on to stay
		return !w.view.unfit() && !w.drained(w.seat.Node)
	case deed.Clearance:
		return deed.Kind == state.Release && w.matchmaker.clears(deed.Node)
	case deed.Kind == state.Trim:
		// What this node's word rests on must be the archive that the log records, by now or by this trim.
		marker := cmp.Or(w.membership().Archive, deed.Archive)
		return deed.KeepFrom <= w.holding.Dispensable && (w.holding.Archive == marker || w.holding.Archive == ledger.Hash{} && deed.Archive == ledger.Hash{})
	case deed.Kind == state.Grant:
		return w.drains.grants(deed)
	case deed.Kind == state.Expire:
		return w.drains.expired(w.membership().Drain(deed.Node), w.clock())
	case deed.Kind == state.Lapse:
		return w.findsLapsed(deed.Node)
	case deed.Kind == state.Attest:
		return w.findings.Cover(deed.Finding)
	case deed.Kind == state.Release:
		// The leaver's copy of a block that is in no store may be the last.
		return w.takesOver() && (!w.holding.Unsure || w.membership().Waived(w.membership().Member(deed.Node)))
	default:
		return w.findsFailed(deed.Node) && w.view.alive(deed.Spare)
	}
}

// takesOver reports whether this acceptor stays, and has on its own disk all that is to be kept of the
// earlier rounds. Those are the only rounds in which a leaver that may be released had a seat.
func (w *witness) takesOver() bool {
	last := w.chain.Charter().Base.Height
	return w.stays(w.seat.Node) && !w.holding.Inheriting && w.holding.synced() > last && w.holding.Covers(w.membership(), last)
}

// watchFor is how long an acceptor goes on watching a member after the leader last asked about it.
const watchFor = 3 * petitionFor

// A watch is one acceptor's own look at a member that the leader takes for failed. Acceptors
// do not otherwise hear from each other, so it sends heartbeats to that member and to the spares.
type watch struct {
	soundAt time.Duration // by env.ran, since ReplaceAfter is not stretched
	until   time.Duration
}

// watch starts or prolongs the watch on a member that has a role.
func (w *witness) watch(node ledger.Key) {
	if m := w.membership().Member(node); m != nil && m.HasRole() && w.replaceAfter() > 0 {
		watched := cmp.Or(w.watches[node], &watch{soundAt: w.ran})
		w.watches[node] = watched
		watched.until = w.now + watchFor
	}
}

// keepWatch runs at each heartbeat, and so at times that the leader cannot choose.
func (w *witness) keepWatch() {
	for _, node := range slices.SortedFunc(maps.Keys(w.watches), ledger.Key.Compare) {
		watched := w.watches[node]
		if w.now > watched.until {
			delete(w.watches, node)
			continue
		}
		if w.view.sound(node) || w.drained(node) {
			watched.soundAt = w.ran
		}
		w.view.sendHeartbeat(node)
	}
	if len(w.watches) > 0 {
		for _, spare := range w.membership().Keys((*state.Member).Spare) {
			w.view.sendHeartbeat(spare)
		}
	}
}

// findsFailed reports whether this node has watched the member stay dead or behind for ReplaceAfter.
func (w *witness) findsFailed(node ledger.Key) bool {
	watched := w.watches[node]
	after := w.replaceAfter() // which may have been turned off since the watch began
	return watched != nil && after > 0 && w.ran > watched.soundAt+after
}

// replaceAfter is the log's limit, or else this node's setting.
func (w *witness) replaceAfter() time.Duration {
	return w.membership().Limits.Duration(state.LimitReplaceAfter, w.ReplaceAfter)
}
