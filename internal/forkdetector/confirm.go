package forkdetector

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A client keeps each commit until nodes of two hospitals have it on their disks. This file gives it
// the proof: this node's signed head, one that another hospital's node has gossiped, and the headers
// that lead down from those to the client's commits.

const (
	confirmTimeout = 500 * time.Millisecond // for signed heads to reach a client's commit; it asks again for the rest
	prodEvery      = 10 * time.Millisecond  // however many clients wait

	maxAhead = 8
	// maxDescentHeaders bounds one answer. A client asks again about the commits that it leaves out.
	maxDescentHeaders = 2048
)

// signedHeads is the heads that the node can pass on.
type signedHeads struct {
	mu        sync.Mutex
	own       *ledger.Head
	other     *ledger.Head   // the highest of another hospital's that is known to be in this node's log
	second    *ledger.Head   // the same, of a third hospital
	ahead     []*ledger.Head // unchecked, and one for each sender at most
	proddedAt time.Time
	prods     int
}

// ownHead signs for the highest committed block that is synced here. It returns nil if there is none.
func (w *Detector) ownHead() *ledger.Head {
	top := w.config.Store.Inventory().Top
	s := &w.signed
	s.mu.Lock()
	defer s.mu.Unlock()
	if top.Height > 0 && (s.own == nil || s.own.Tip != top) {
		s.own = ledger.Head{Node: w.config.Enrolment, Tip: top}.Sign(w.config.Lineage.ID(), w.config.Key)
	}
	return s.own
}

// hearHead takes the head in another node's gossip.
func (w *Detector) hearHead(from ledger.Key, head *ledger.Head) {
	if head == nil || head.Node.Key != from || head.Node.Hospital == w.config.Enrolment.Hospital {
		return
	}
	s := &w.signed
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.ahead, func(h *ledger.Head) bool { return h.Node.Key == from }); i >= 0 {
		if head.Tip.Height > w.config.Status().Committed.Height {
			w.checkHeads() // a node that lags would otherwise never reach any
		}
		s.ahead = slices.DeleteFunc(s.ahead, func(h *ledger.Head) bool { return h.Node.Key == from })
	}
	s.ahead = append(s.ahead[max(0, len(s.ahead)+1-maxAhead):], head)
}

// checkHeads judges the gossiped heads that this node's log has reached. It needs the lock.
func (w *Detector) checkHeads() {
	s := &w.signed
	committed := w.config.Status().Committed.Height
	if s.other != nil && w.Barred(s.other.Node.Key) {
		s.other = nil
	}
	higher := func(h, than *ledger.Head) bool { return than == nil || h.Tip.Height > than.Tip.Height }
	s.ahead = slices.DeleteFunc(s.ahead, func(h *ledger.Head) bool {
		if h.Tip.Height > committed {
			return false
		}
		sameHospital := s.other != nil && h.Node.Hospital == s.other.Node.Hospital
		if !higher(h, s.other) && (sameHospital || !higher(h, s.second)) {
			return true
		}
		switch own := w.header(h.Tip.Height); {
		case own == nil || own.Tip() != h.Tip || w.config.Lineage.CheckHead(h) != nil:
		case !higher(h, s.other):
			s.second = h
		case sameHospital:
			s.other = h
		default:
			s.second, s.other = s.other, h
		}
		return true
	})
}

func (w *Detector) otherHead() *ledger.Head {
	w.signed.mu.Lock()
	defer w.signed.mu.Unlock()
	w.checkHeads()
	return w.signed.other
}

// Gossiped returns the highest signed heads of up to two other hospitals that are in this node's log. It does not wait.
func (w *Detector) Gossiped() []*ledger.Head {
	w.signed.mu.Lock()
	defer w.signed.mu.Unlock()
	w.checkHeads()
	era := w.era()
	return slices.DeleteFunc([]*ledger.Head{w.signed.other, w.signed.second}, func(h *ledger.Head) bool {
		return h == nil || h.Tip.Round.Generation.Era() != era || w.Barred(h.Node.Key)
	})
}

// Heads returns up to two signed heads, of different hospitals, that are in this node's log.
// It waits a moment for both to reach atLeast.
func (w *Detector) Heads(ctx context.Context, atLeast ledger.Height) []*ledger.Head {
	reached := func(h *ledger.Head) bool { return atLeast == 0 || h != nil && h.Tip.Height >= atLeast }
	for giveUp := time.Now().Add(confirmTimeout); ; time.Sleep(await.PollEvery) {
		own, other := w.ownHead(), w.otherHead()
		bothReached := reached(own) && (reached(other) || len(w.otherAcceptors()) == 0)
		if bothReached || ctx.Err() != nil || time.Now().After(giveUp) {
			return slices.DeleteFunc([]*ledger.Head{own, other}, func(h *ledger.Head) bool { return h == nil })
		}
		w.prod(!reached(own), !reached(other))
	}
}

// otherAcceptors lists those of other hospitals.
func (w *Detector) otherAcceptors() []ledger.Key {
	status := w.config.Status()
	return slices.DeleteFunc(status.Charter.Acceptors.Nodes(), func(node ledger.Key) bool {
		m := status.Membership.Member(node)
		return m == nil || m.Enrolment.Hospital == w.config.Enrolment.Hospital
	})
}

// prod hurries this node's disk, and draws gossip from the acceptors in turn, as needed.
func (w *Detector) prod(disk, acceptor bool) {
	s := &w.signed
	s.mu.Lock()
	due := time.Since(s.proddedAt) >= prodEvery
	if due {
		s.proddedAt = time.Now()
		s.prods++
	}
	turn := s.prods
	s.mu.Unlock()
	if due && disk {
		w.config.Store.Write(nil, func() {})
	}
	if others := w.otherAcceptors(); due && acceptor && len(others) > 0 {
		w.config.Send(others[turn%len(others)], ledger.Marshal(&message{Gossip: w.gossip()}))
	}
}

// header returns the committed header at a height, or nil if the node lacks it.
func (w *Detector) header(height ledger.Height) *ledger.Header {
	h, err := w.config.Store.Header(height)
	if err != nil {
		return nil
	}
	return h
}

// Descent returns the headers that link the given committed heights, from the highest down. It leaves
// out those at the heights in known. It reports false if it stopped at a header that the node lacks.
func (w *Detector) Descent(heights, known []ledger.Height) (headers []*ledger.Header, whole bool) {
	for _, height := range Way(heights) {
		if slices.Contains(known, height) {
			continue
		}
		h := w.header(height)
		if h == nil {
			return headers, false
		}
		headers = append(headers, h)
	}
	return headers, true
}

// Way lists some heights from the highest down, with those that link each to the next. It ends where one answer would be full.
func Way(stops []ledger.Height) (way []ledger.Height) {
	stops = slices.Compact(slices.Sorted(slices.Values(stops)))
	for i, stop := range slices.Backward(stops) {
		leg := []ledger.Height{stop}
		if i+1 < len(stops) {
			leg = ledger.Descent(stops[i+1], stop)
		}
		if len(way)+len(leg) > maxDescentHeaders {
			break
		}
		way = append(way, leg...)
	}
	return way
}
