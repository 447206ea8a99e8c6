package holder

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/internal/quota"
	"example.com/kestrel/ledger"
)

const (
	// maxStreamPacks bounds a stream's packs whose answers have not been taken. An answer may
	// have a skip for each entry, so a pack counts once more for each entriesPerWeight.
	maxStreamPacks   = 1 << 10
	entriesPerWeight = 128
	// packOverheadBytes stands for a pack's header and bookkeeping.
	packOverheadBytes = 4 << 10
)

// An answer says what became of a pack. Without a commit, the pack has expired.
type answer struct {
	Number    uint64
	Commit    *ledger.Commit // its first block lists the pack
	Placement *ledger.Placement
	Holders   []ledger.Key

	weight int64
}

func answerWeight(p *ledger.Pack) int64 { return 1 + int64(p.Count/entriesPerWeight) }

// A stream carries one packer's packs in, and an answer to each back out. One
// goroutine may send while another takes answers. Answers that are not taken
// hold up this stream alone.
type stream struct {
	holder    *Holder
	sender    *account
	overLimit func(limit string)
	share     quota.Share
	inFlight  *semaphore.Weighted
	ready     await.Signal // there may be something to tell the packer
	unheld    atomic.Bool  // a body has not been stored, for lack of room

	// These are guarded by the holder's lock.
	answers []answer
	late    []*api.Late
}

// open starts a stream, whose packs count against its sender's key and hospital.
func (h *Holder) open(from Sender) *stream {
	s := &stream{
		holder: h, sender: h.accountOf(from), overLimit: from.OverLimit, share: h.quota.Share(from.Hospital),
		inFlight: semaphore.NewWeighted(maxStreamPacks), ready: await.NewSignal(),
	}
	if s.overLimit == nil {
		s.overLimit = func(string) {}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams[s] = struct{}{}
	return s
}

// submit takes a pack that has been checked. It waits while too many bodies wait for the disk or to be forwarded,
// or the stream has too many answers owing. If the sender has too many unlisted offers, the pack is only stored.
func (s *stream) submit(ctx context.Context, p *ledger.Pack, task mempool.Task) error {
	if task.Tells() && s.inFlight.Acquire(ctx, answerWeight(p)) != nil {
		return context.Cause(ctx)
	}
	freeForwarded, freeQuota, err := s.takeQuota(ctx, p, task.Forward)
	if err != nil {
		return err
	}
	h := s.holder
	if p.Body != nil {
		h.noteArrival(p)
	}
	if p.Body != nil && !h.config.Room.TakeNew(len(p.Body)) {
		task.NoRoom = true
		s.unheld.Store(true)
	}
	id := p.ID()
	if !task.Tells() && !task.Forward {
		h.config.Submit(p, task, freeQuota)
		return nil
	}

	h.mu.Lock()
	w := s.await(p, id, task.Tells())
	if w != nil && task.Forward && w.freeBody == nil {
		w.freeBody = freeForwarded
	} else {
		freeForwarded()
	}
	height := max(h.recent[0][id], h.recent[1][id])
	h.mu.Unlock()

	var a answer
	switch head := h.Head(); {
	case w == nil: // the packer offers it again when none of its packs is listed
		s.overLimit("packs that no block lists")
		h.config.Submit(p, mempool.Task{NoRoom: task.NoRoom}, freeQuota)
		return nil
	case height > 0:
		freeQuota()
		a = s.listedAt(ctx, height, p)
	case p.Last <= head.Height+ledger.PackWindow && p.Era <= head.Round.Generation.Era():
		h.config.Submit(p, task, freeQuota)
		return nil
	default: // it is too far ahead of this node, and would keep its quota for as long as its signer chose
		freeQuota()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle(id, a)
	return nil
}

// takeQuota waits for quota for a pack's body, if it has one: in the sender's account if it is to be forwarded, and then for the disk.
func (s *stream) takeQuota(ctx context.Context, p *ledger.Pack, forward bool) (freeForwarded, freeQuota func(), _ error) {
	bodyBytes := 0
	if p.Body != nil {
		bodyBytes = len(p.Body) + len(p.Summary) + packOverheadBytes
	}
	freeForwarded = func() {}
	if forward {
		if !s.sender.forwarded.TryAcquire(int64(bodyBytes)) {
			s.overLimit("packs that wait to be forwarded")
			if s.sender.forwarded.Acquire(ctx, int64(bodyBytes)) != nil {
				return nil, nil, context.Cause(ctx)
			}
		}
		freeForwarded = func() { s.sender.forwarded.Release(int64(bodyBytes)) }
	}
	if bodyBytes > 0 {
		if err := s.share.Take(ctx, bodyBytes); err != nil {
			freeForwarded()
			return nil, nil, err
		}
	}
	return freeForwarded, func() { s.share.Free(bodyBytes) }, nil
}

// await notes a pack whose fate this node must learn, and with tell, that the stream is to be told of it.
// It returns nil if the sender has too many such packs. The caller holds the holder's lock.
func (s *stream) await(p *ledger.Pack, id ledger.Hash, tell bool) *waiting {
	h := s.holder
	w := h.waiting[id]
	if w == nil && s.sender.offered < maxOfferedBytes {
		w = &waiting{number: p.Number, last: p.Last, sender: s.sender, cost: offerCost(p), weight: answerWeight(p)}
		h.waiting[id] = w
		s.sender.offered += w.cost
	}
	switch {
	case !tell:
	case w == nil || slices.Contains(w.streams, s):
		s.inFlight.Release(answerWeight(p))
	default:
		// A packer that comes back leaves its old streams behind, so a pack has only a few.
		const keep = 3
		w.streams = append(w.streams[max(0, len(w.streams)-keep):], s)
	}
	return w
}

// listedAt proves that the block at height lists a pack. If the block cannot be read, the pack is as good as expired.
func (s *stream) listedAt(ctx context.Context, height ledger.Height, p *ledger.Pack) answer {
	if s.sender.turn.Acquire(ctx, 1) != nil {
		return answer{}
	}
	defer s.sender.turn.Release(1)
	span, err := s.holder.config.Log.Outlines(ctx, height, 1)
	if err != nil {
		return answer{}
	}
	packs := span.Blocks[0].Packs
	i := slices.IndexFunc(packs, func(l ledger.Listing) bool { return l.PackHeader == p.PackHeader })
	if i < 0 {
		return answer{}
	}
	return answer{Commit: new(span.Commit(0)), Placement: ledger.NewPackTree(packs).Place(i)}
}

func (s *stream) deliver(a answer) {
	s.answers = append(s.answers, a)
	s.ready.Raise()
}

// take returns the answers that have come, the packs that are late, and the node's standing. The answers of one block are together.
func (s *stream) take() ([]answer, []*api.Late, route.Standing) {
	s.holder.mu.Lock()
	defer s.holder.mu.Unlock()
	answers := s.answers
	late := s.late
	s.answers = nil
	s.late = nil
	for _, a := range answers {
		s.inFlight.Release(a.weight)
	}
	return answers, late, s.holder.standing
}

// close ends the stream. Its unanswered packs may still be listed.
func (s *stream) close() {
	s.holder.mu.Lock()
	defer s.holder.mu.Unlock()
	delete(s.holder.streams, s)
	if len(s.holder.streams) == 0 {
		clear(s.holder.recent[:])
	}
}
