package follow

import (
	"fmt"
	"sync"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

const (
	// A node may be sent this much of excerpts in a second, which is twice all the shared entries of the peak. Beyond it the node is told that they are lacking.
	excerptBytesPerSecond = 32 << 20
	// To open so many bytes of a pack counts as much as to send one.
	openedPerSentByte = 8
	// maxExcerptAsks bounds one node's frames that are being answered. The asker turns to another holder for any that is dropped.
	maxExcerptAsks = 32
)

// An excerptServer is the answering side. It gives a node nothing that the node could not have in a body.
type excerptServer struct {
	*BodyFetcher
	prover pack.Prover
	costs  *budget.Accounts

	mu      sync.Mutex
	closed  bool
	busy    map[ledger.Key]int // frames that are being answered
	workers sync.WaitGroup
}

func newExcerptServer(g *BodyFetcher) *excerptServer {
	return &excerptServer{BodyFetcher: g, costs: budget.New(excerptBytesPerSecond), busy: map[ledger.Key]int{}}
}

// ReceiveExcerpts takes a frame of the topic [peer.Excerpts], and keeps it. It holds back a node that sends too much.
func (g *BodyFetcher) ReceiveExcerpts(from ledger.Key, frame []byte) error {
	m, err := decodeFrameOf(frame, new(excerptReply), new(excerptAsk))
	if err != nil {
		return fmt.Errorf("a frame of excerpts: %w", err)
	}
	switch m := m.(type) {
	case *excerptAsk:
		g.server.holdBack(from, frameCost+len(m.Refs))
		g.excerptServer.onAsk(from, m)
	case *excerptReply:
		g.server.holdBack(from, frameCost)
		g.excerptAsker.onReply(from, m)
	}
	return nil
}

func (s *excerptServer) onAsk(from ledger.Key, m *excerptAsk) {
	view := s.config.View()
	asker := view.Membership.Member(from)
	if view.Released || asker == nil || asker.Scoped || asker.GatewayOnly || view.Membership.Released(from) || view.Membership.IsRevoked(from) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.busy[from] == maxExcerptAsks {
		return
	}
	s.busy[from]++
	s.workers.Go(func() {
		s.answer(from, m.Refs)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.busy[from]--
		if s.busy[from] == 0 {
			delete(s.busy, from)
		}
	})
}

func (s *excerptServer) stop() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.workers.Wait()
}

func (s *excerptServer) answer(to ledger.Key, refs []excerptRef) {
	reply, size := new(excerptReply), 0
	for i := range refs {
		answer := excerptAnswer{Number: refs[i].Number}
		if s.costs.Debt(to) <= 0 {
			var opened int
			answer.Entries, opened = s.lookUp(&refs[i])
			sent := ledger.Size(&answer)
			s.costs.Charge(to, lookupBytes+opened/openedPerSentByte+sent)
			size += sent
		}
		reply.Answers = append(reply.Answers, answer)
		if size >= replyBytes || i == len(refs)-1 {
			s.config.Send(to, peer.Excerpts, encodeBodyFrame(reply))
			reply, size = new(excerptReply), 0
		}
	}
}

// lookUp returns no entries if the body is not here, or is not that of the ref's root. It also says how many bytes it has had to open.
func (s *excerptServer) lookUp(r *excerptRef) (_ []excerptEntry, opened int) {
	entries, tree, err := s.prover.OpenFrom(&ledger.PackHeader{Root: r.Root, Count: r.Count, Bytes: r.Bytes}, func(*ledger.PackHeader) ([]byte, error) {
		body := s.heldBody(r.Key)
		if body == nil {
			return nil, ErrMissing
		}
		opened = max(len(body), int(min(r.Bytes, ledger.MaxPackBytes)))
		return body, nil
	})
	if err != nil {
		return nil, opened
	}
	return cutExcerpt(entries, tree, r.Indexes), opened
}

// cutExcerpt takes indexes that are within the pack. The entries share memory with the pack.
func cutExcerpt(entries [][]byte, tree ledger.Tree, indexes []uint64) []excerptEntry {
	cut := make([]excerptEntry, len(indexes))
	for i, index := range indexes {
		cut[i] = excerptEntry{entries[index], tree.Path(int(index))} //nolint:gosec // within the pack
	}
	return cut
}
