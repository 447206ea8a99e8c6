package paxos

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// holdFor is how long a node keeps an operator's request after it was last handed it.
	holdFor = 10 * time.Second
	// maxHeld bounds the requests that a node keeps for the operators of one hospital.
	maxHeld = 8
)

// requests holds operators' requests until the log has decided them, and times them for the view's suspicion (suspect.go).
type requests struct {
	*env
	view   *view
	leader *leader

	held   []*held       // oldest first
	early  []*held       // those whose operators have seen more of the log than this node has
	passAt time.Duration // when to pass the oldest on again
}

// A held request is one that this node passes to the leader until the log has decided it.
type held struct {
	*ledger.AdminRequest
	outgoing []ledger.Key // the seated members that would be on their way out if it were obeyed
	until    time.Duration
}

// onRequest takes an operator's request, from this node's own API or from another node.
// An operator hands it to every acceptor, so that no leader can keep it out unnoticed (suspect.go).
func (q *requests) onRequest(from ledger.Key, m *Request) error {
	request := &m.AdminRequest
	if err := q.check(request, q.placeFor(request)); errors.Is(err, state.ErrSpent) {
		return nil // it may only be late
	} else if err != nil {
		return err
	}
	if !q.seated(q.seat.Node) {
		if from == q.seat.Node {
			q.send(m, q.others(q.chain.Charter().Acceptors.Nodes())...)
		}
		return nil
	}
	if q.isEarly(request) {
		q.early = q.hold(q.early, request)
		return nil
	}
	q.held = q.hold(q.held, request)
	// Each seated node passes on one request at a time, so this queue has room for them all.
	queued := func(o state.Change) bool { return o.Kind == state.Request && *o.AdminRequest == *request }
	if q.view.leads() && from != q.seat.Node && q.seated(from) && !slices.ContainsFunc(q.leader.changes, queued) {
		q.leader.change(state.Change{Kind: state.Request, AdminRequest: request})
	}
	q.passOnRequest()
	return nil
}

// check is CheckRequest and CheckCurrent, and also finds a request spent if its operator has expired by this node's clock.
// No leader is blamed for leaving a spent request out.
func (q *requests) check(request *ledger.AdminRequest, at state.Place) error {
	err := q.membership().CheckRequest(request, at)
	if err == nil && !request.InDateAt(q.clock()) {
		return state.ErrSpent
	}
	return cmp.Or(err, q.membership().CheckCurrent(request))
}

// isEarly reports whether the next block could not yet hold a request. No leader is blamed for that. But the members
// that it names are timed from now, since a liar could show the operator a commit that it keeps from this node.
func (q *requests) isEarly(request *ledger.AdminRequest) bool { return request.Seen > q.chain.Height() }

// placeFor returns the first block that could hold a request.
func (q *requests) placeFor(request *ledger.AdminRequest) state.Place {
	place := q.place()
	place.Height = max(place.Height, request.Seen+1)
	return place
}

// hold returns the list with the request in it, if there is room.
func (q *requests) hold(list []*held, request *ledger.AdminRequest) []*held {
	colleagues := 0
	for _, h := range list {
		if *h.AdminRequest == *request {
			h.until = q.now + holdFor
			return list
		} else if h.Operator.Hospital == request.Operator.Hospital {
			colleagues++
		}
	}
	if colleagues >= maxHeld {
		return list // the API hands it in again
	}
	after, err := q.membership().With(&state.Change{Kind: state.Request, AdminRequest: request}, q.placeFor(request))
	if err != nil {
		return list
	}
	return append(list, &held{request, outgoing(after), q.now + holdFor})
}

// holdTimely moves the early requests that the log has caught up with among the others, and forgets old ones.
func (q *requests) holdTimely() {
	var early []*held
	for _, h := range q.early {
		switch {
		case q.now > h.until:
		case q.isEarly(h.AdminRequest):
			early = append(early, h)
		default:
			q.held = q.hold(q.held, h.AdminRequest)
		}
	}
	q.early = early
}

// passOnRequest sends the oldest request that is still undecided to the leader, at once and then every retryEvery.
func (q *requests) passOnRequest() {
	for len(q.held) > 0 && (q.now > q.held[0].until || q.check(q.held[0].AdminRequest, q.place()) != nil) {
		q.held = q.held[1:]
		q.passAt = 0
		q.noteDecided()
	}
	if len(q.held) == 0 || !q.due(&q.passAt) {
		return
	}
	if q.view.leads() {
		q.leader.change(state.Change{Kind: state.Request, AdminRequest: q.held[0].AdminRequest})
	} else if leader := q.view.opened.Leader.Node; leader != (ledger.Key{}) {
		q.send(&Request{*q.held[0].AdminRequest}, q.others([]ledger.Key{leader})...)
	}
}

// timeRequests brings the suspicion up to date, at each heartbeat.
func (q *requests) timeRequests() {
	s := &q.view.suspicion
	q.holdTimely()
	q.timeOutgoing()
	q.clearLeader()
	q.timeLeader()
	anyone := q.view.suspects(s.distrusted) || slices.ContainsFunc(slices.Collect(maps.Keys(s.outgoingSince)), q.view.suspects)
	if !anyone || q.view.trustedLeaderAlive() {
		s.stuckSince = q.now
	} else if q.now > s.stuckSince+pardonAfter {
		s.pardonUntil = q.now + pardonAfter
		s.distrustUntil = 0
	}
}

func (q *requests) timeOutgoing() {
	s := &q.view.suspicion
	nodes := outgoing(q.membership())
	acceptors := q.chain.Charter().Acceptors
	for _, h := range slices.Concat(q.held, q.early) {
		nodes = append(nodes, h.outgoing...)
	}
	staying := slices.DeleteFunc(acceptors.Nodes(), func(node ledger.Key) bool { return slices.Contains(nodes, node) })
	if len(staying) < acceptors.Majority() {
		nodes = nil
	}
	maps.DeleteFunc(s.outgoingSince, func(node ledger.Key, _ time.Duration) bool { return !slices.Contains(nodes, node) })
	for _, node := range nodes {
		if _, known := s.outgoingSince[node]; !known {
			s.outgoingSince[node] = q.now
		}
	}
}

// clearLeader gives leaders a fresh start when an outgoing member becomes a suspect. Until then that member
// could keep an honest leader from its work, and the nodes that stay may all be needed to elect the next.
func (q *requests) clearLeader() {
	s := &q.view.suspicion
	overdue := 0
	for node := range s.outgoingSince {
		if q.view.outgoingFor(node, suspectAfter) {
			overdue++
		}
	}
	if overdue > s.overdue {
		s.requestSince = q.now
		s.distrustUntil = 0
		s.readySince = q.now
		s.readyPause = 0
	}
	s.overdue = overdue
}

func (q *requests) timeLeader() {
	q.forgiveFormerLeader()
	s := &q.view.suspicion
	leader := q.view.leader.Leader.Node
	other := leader != s.leader || q.view.leads() || !q.view.trustedLeaderAlive() || q.now < s.pardonUntil
	if other || len(q.held) == 0 {
		s.requestSince = q.now
	}
	if other || !q.probeNewcomers() || q.now < s.readyPause {
		s.readySince = q.now
	}
	s.leader = leader
	if q.now > min(s.requestSince, s.readySince)+overdueAfter {
		s.distrusted = leader
		s.distrustUntil = q.now + distrustFor
		s.forRequest = s.requestSince < s.readySince
		s.readyPause = q.now + distrustFor
	}
}

// noteDecided is called when the oldest held request is done with. A leader that was merely slow is trusted again.
func (q *requests) noteDecided() {
	s := &q.view.suspicion
	s.requestSince = q.now
	if s.forRequest && s.distrusted == q.chain.Committed().Round.Leader.Node {
		s.distrustUntil, s.readyPause = 0, 0
	}
}

func (q *requests) wantedAreSeated() bool {
	certified, membership := q.chain.Charter(), q.membership()
	return slices.Equal(membership.Keys(state.IsAcceptor), certified.Acceptors.Nodes()) &&
		slices.Equal(membership.Keys(state.IsMatchmaker), certified.Matchmakers().Nodes())
}

// forgiveFormerLeader ends a leader's distrust once all that was asked for is done. It would only keep a restarted member from its new seat.
func (q *requests) forgiveFormerLeader() {
	s := &q.view.suspicion
	if q.now >= s.distrustUntil || !q.view.leads() || len(q.held)+len(outgoing(q.membership())) > 0 || !q.wantedAreSeated() {
		return
	}
	p := q.view.peer(s.distrusted)
	isOld := func(seat ledger.Seat) bool { return seat.Node == s.distrusted && seat != p.Seat() }
	if p != nil && slices.ContainsFunc(slices.Concat(q.chain.Charter().Acceptors, q.membership().Matchmakers), isOld) {
		s.distrustUntil, s.readyPause = 0, 0
	}
}

// probeNewcomers reports whether the wanted groups are not the certified ones, though this acceptor finds them ready.
// It asks them itself, and asks them to follow the log, since a corrupt leader would not.
func (q *requests) probeNewcomers() bool {
	certified := q.chain.Charter()
	membership := q.membership()
	if q.wantedAreSeated() || !certified.Acceptors.Has(q.seat) {
		return false
	}
	probe := q.view.ownHeartbeat()
	probe.IsLearner = true
	q.send(probe, q.others(membership.Keys((*state.Member).HasRole))...)
	return q.view.wantedAreReady()
}
