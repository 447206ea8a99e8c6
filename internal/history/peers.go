package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/ledger"
)

const (
	// A peer that has not answered within hedgeTime is still listened to, but the
	// next is asked too, and during its backoff it is asked last.
	hedgeTime     = 250 * time.Millisecond
	maxPeersAsked = 32 // for one request
)

var (
	errNoPeer    = errors.New("no peer that answered has it")
	errAskOthers = errors.New("another peer may have a better answer")
)

type answer struct {
	from  ledger.Key
	found bool
	body  []byte
}

// peers matches answers to requests.
type peers struct {
	mu      sync.Mutex
	waiting map[uint64]chan answer
}

// expect opens a request. Its id is random, so that an answer meant for an earlier incarnation of
// this node matches nothing.
func (p *peers) expect() (id uint64, answers <-chan answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.waiting = map[uint64]chan answer{}
	}
	id = rand.Uint64()
	p.waiting[id] = make(chan answer, maxPeersAsked)
	return id, p.waiting[id]
}

func (p *peers) forget(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.waiting, id)
}

func (p *peers) deliver(id uint64, a answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case p.waiting[id] <- a:
	default:
	}
}

// Peers are asked in the order of these ranks.
const (
	rankParent = iota - 1
	_          // the default: a member that has a role, or is leaving one
	rankLeader
	rankSilent // would be one of those, but was lately slow or wrong
	rankIdle   // has no role, and may hold nothing
)

// whomToAsk lists peers, best first. Equals come in random order, which spreads the load.
func (h *History) whomToAsk() []ledger.Key {
	status := h.config.Status()
	ranks := map[ledger.Key]int{}
	var nodes, parents []ledger.Key
	if h.config.Parents != nil {
		parents = h.config.Parents()
	}
	for i := range status.Membership.Members {
		m := &status.Membership.Members[i]
		switch node := m.Key(); {
		case node == h.config.Self || m.Standing == state.Released || m.Scoped && !h.scoped():
			continue
		case m.Relayed() && slices.Contains(parents, node) && !h.config.Health.Doubts(node):
			ranks[node] = rankParent // a replica's parents come first, to save the acceptors the work
		case m.GatewayOnly, m.Scoped, m.Relayed() && i >= maxPeersAsked: // the rest would make connections without bound
			continue
		case (m.HasRole() || m.IsLeaver()) && h.config.Health.Doubts(node):
			ranks[node] = rankSilent
		case !m.HasRole() && !m.IsLeaver():
			ranks[node] = rankIdle
		case node == status.Leader.Node: // the leader is the busiest
			ranks[node] = rankLeader
		}
		nodes = append(nodes, m.Key())
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b ledger.Key) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes[:min(len(nodes), maxPeersAsked)]
}

// ask puts a request to one peer after another, and returns the first answer that passes check.
func ask[T any, P ledger.CoderOf[T]](ctx context.Context, h *History, kind frameKind, r request, check func(*T) error) (*T, error) {
	return askWho[T, P](ctx, h, kind, r, func(_ ledger.Key, v *T) error { return check(v) })
}

// askWho is ask, and tells check who has answered.
func askWho[T any, P ledger.CoderOf[T]](ctx context.Context, h *History, kind frameKind, r request, check func(ledger.Key, *T) error) (*T, error) {
	id, answers := h.peers.expect()
	defer h.peers.forget(id)
	frame := ledger.Append(ledger.Marshal(&envelope{kind, id}), &r)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var awaited []ledger.Key
	for unasked := h.whomToAsk(); len(unasked)+len(awaited) > 0; {
		last := len(unasked) == 0
		if last {
			timer.Reset(follow.AnswerTimeout)
		} else {
			h.config.Send(unasked[0], frame)
			awaited = append(awaited, unasked[0])
			unasked = unasked[1:]
			timer.Reset(hedgeTime)
		}
		a, err := awaitAnswer(ctx, timer, answers, awaited)
		switch {
		case err != nil:
			return nil, err
		case a == nil && last && slices.ContainsFunc(awaited, h.awaitedLeaver):
			return nil, &silentError{errLeaverSilent, awaited}
		case a == nil && last:
			return nil, &silentError{errNoPeer, awaited}
		case a == nil:
			h.config.Health.BackOff(awaited[len(awaited)-1], follow.OldBlocks)
			continue
		}
		awaited = slices.DeleteFunc(awaited, func(k ledger.Key) bool { return k == a.from })
		if !a.found {
			continue
		}
		v := new(T)
		if err = ledger.Unmarshal(a.body, P(v)); err == nil {
			err = check(a.from, v)
		}
		if err == nil {
			return v, nil
		} else if errors.Is(err, ledger.ErrUnknownCharter) {
			continue // more likely this node is behind than that the peer lies
		} else if errors.Is(err, errBare) || errors.Is(err, errAskOthers) {
			continue // the peer may have no better
		}
		h.config.Health.Distrust(a.from)
		h.config.Logger.Warn("a peer sent history that does not verify", "peer", h.config.Status().Membership.NameOf(a.from), "err", err)
	}
	return nil, errNoPeer
}

// A silentError is a search of the peers that failed, and that some did not answer.
type silentError struct {
	error
	peers []ledger.Key
}

func (e *silentError) Unwrap() error { return e.error }

var errLeaverSilent = fmt.Errorf("%w, and a leaver that may have it does not answer (bring it back, or see kestrel member waive)", errNoPeer)

// awaitedLeaver reports whether a node is leaving, and the operators have not given up what only it has.
func (h *History) awaitedLeaver(node ledger.Key) bool {
	membership := h.config.Status().Membership
	m := membership.Member(node)
	return m != nil && m.IsLeaver() && !membership.Waived(m)
}

// awaitAnswer returns an answer from one of the given peers, or nil when the timer fires.
func awaitAnswer(ctx context.Context, timer *time.Timer, answers <-chan answer, from []ledger.Key) (*answer, error) {
	for {
		select {
		case a := <-answers:
			if slices.Contains(from, a.from) {
				return &a, nil
			}
		case <-timer.C:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
