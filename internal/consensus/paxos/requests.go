package paxos

import (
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
	if err := q.membership().CheckRequest(request, q.place()); errors.Is(err, state.ErrSpent) {
		return nil // it may only be early or late
	} else if err != nil {
		return err
	}
	if !q.seated(q.seat.Node) {
		if from == q.seat.Node {
			q.send(m, q.others(q.chain.Charter().Acceptors.Nodes())...)
		}
		return nil
	}
	q.hold(request)
	// Each seated node passes on one request at a time, so this queue has room for them all.
	queued := func(o state.Change) bool { return o.Kind == state.Request && *o.AdminRequest == *request }
	if q.view.leads() && from != q.seat.Node && q.seated(from) && !slices.ContainsFunc(q.leader.changes, queued) {
		q.leader.change(state.Change{Kind: state.Request, AdminRequest: request})
	}
	q.passOnRequest()
	return nil
}

func (q *requests) hold(request *ledger.AdminRequest) {
	colleagues := 0
	for _, h := range q.held {
		if *h.AdminRequest == *request {
			h.until = q.now + holdFor
			return
		} else if h.Operator.Hospital == request.Operator.Hospital {
			colleagues++
		}
	}
	if colleagues >= maxHeld {
		return // the API hands it in again
	}
	if after, err := q.membership().With(&state.Change{Kind: state.Request, AdminRequest: request}, q.place()); err == nil {
		q.held = append(q.held, &held{request, outgoing(after), q.now + holdFor})
	}
}

// passOnRequest sends the oldest request that is still undecided to the leader, at once and then every retryEvery.
func (q *requests) passOnRequest() {
	for len(q.held) > 0 && (q.now > q.held[0].until || q.membership().CheckRequest(q.held[0].AdminRequest, q.place()) != nil) {
		q.held, q.passAt = q.held[1:], 0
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
	q.timeOutgoing()
	q.timeLeader()
	anyone := q.view.suspects(s.distrusted) || slices.ContainsFunc(slices.Collect(maps.Keys(s.outgoingSince)), q.view.suspects)
	if !anyone || q.view.trustedLeaderAlive() {
		s.stuckSince = q.now
	} else if q.now > s.stuckSince+pardonAfter {
		s.pardonUntil, s.distrustUntil = q.now+pardonAfter, 0
	}
}

func (q *requests) timeOutgoing() {
	s, nodes, acceptors := &q.view.suspicion, outgoing(q.membership()), q.chain.Charter().Acceptors
	for _, h := range q.held {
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

func (q *requests) timeLeader() {
	s, leader := &q.view.suspicion, q.view.leader.Leader.Node
	other := leader != s.leader || q.view.leads() || !q.view.trustedLeaderAlive() || q.now < s.pardonUntil
	if other || len(q.held) == 0 {
		s.requestSince = q.now
	}
	if other || !q.probeNewcomers() || q.now < s.readyPause {
		s.readySince = q.now
	}
	s.leader = leader
	if q.now > min(s.requestSince, s.readySince)+overdueAfter {
		s.distrusted, s.distrustUntil, s.forRequest = leader, q.now+distrustFor, s.requestSince < s.readySince
		s.readyPause = q.now + distrustFor
	}
}

// noteDecided is called when the oldest held request is done with. A leader that was merely slow is trusted again.
func (q *requests) noteDecided() {
	s := &q.view.suspicion
	if s.requestSince = q.now; s.forRequest && s.distrusted == q.chain.Committed().Round.Leader.Node {
		s.distrustUntil, s.readyPause = 0, 0
	}
}

// probeNewcomers reports whether the wanted groups are not the certified ones, though this acceptor finds them ready.
// It asks them itself, and asks them to follow the log, since a corrupt leader would not.
func (q *requests) probeNewcomers() bool {
	certified, membership := q.chain.Charter(), q.membership()
	settled := slices.Equal(membership.Keys(state.IsAcceptor), certified.Acceptors.Nodes()) &&
		slices.Equal(membership.Keys(state.IsMatchmaker), certified.Matchmakers().Nodes())
	if settled || !certified.Acceptors.Has(q.seat) {
		return false
	}
	probe := q.view.ownHeartbeat()
	probe.IsLearner = true
	q.send(probe, q.others(membership.Keys((*state.Member).HasRole))...)
	return q.view.wantedAreReady()
}
