package whole

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	sampleEvery = 64 // of so many entries in small packs, one is looked for on the disks
	markBytes   = 16
)

// A hospital has a replica, and beside it a client that writes and follows the whole log.
type hospital struct {
	*member
	client *client.Client

	mu         sync.Mutex
	offered    int
	receipts   []span            // from when each entry was due to be sent
	positions  []ledger.Position // of the receipts that noteReceipt has had
	deliveries []span            // from when each entry's block was made
	copies     []int             // of some entries, how many acceptors had synced each when its receipt came
}

// A span is counted from the cluster's start.
type span struct{ from, to time.Duration }

// write offers entries at random moments until ctx ends. An entry's wait counts from its moment, however late it is sent.
func (c *cluster) write(ctx context.Context, h *hospital, bytesPerSecond int, seed uint64) {
	w, err := h.client.NewWriter(c.ctx)
	if err != nil {
		c.t.Errorf("%s%s: %s has no writer: %v", broken, progress, h.Name, err)
		return
	}
	source := rand.NewChaCha8([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), seed)))
	rng := rand.New(source)
	meanGap := float64(time.Second) * entryBytes / float64(bytesPerSecond)
	for due := c.now(); ; {
		due += time.Duration(rng.ExpFloat64() * meanGap)
		time.Sleep(due - c.now())
		if ctx.Err() != nil {
			return
		}
		from := due
		payload := make([]byte, entryBytes)
		sampled := rng.IntN(sampleEvery) == 0
		_, _ = source.Read(payload) // it never fails; packs are compressed, and these bytes cannot be
		h.note(func() { h.offered++ })
		// An entry that fails has no receipt, and the judge counts those.
		_ = w.Send(c.ctx, "", payload, func(r *ledger.Receipt, err error) {
			if err == nil {
				c.noteReceipt(h, r, from, sampled)
			}
		})
	}
}

// noteReceipt records a wait, and counts the entry's copies. A pack that may have ridden in its block has no record
// of its own on a disk. Its entries must be searched for, so only the sampled ones are.
func (c *cluster) noteReceipt(h *hospital, r *ledger.Receipt, from time.Duration, sampled bool) {
	h.note(func() {
		h.receipts = append(h.receipts, span{from, c.now()})
		h.positions = append(h.positions, r.Position)
		if r.Pack.Bytes > pack.MaxInlineBytes {
			h.copies = append(h.copies, c.copiesOfPack(&r.Pack.PackHeader))
		} else if sampled {
			h.copies = append(h.copies, c.copiesOf(r.Entry.Payload))
		}
	})
}

// copiesOfPack counts the seats that have synced this very pack, however long ago. A resent entry's earlier pack does not count.
func (c *cluster) copiesOfPack(header *ledger.PackHeader) (copies int) {
	body := Body{header.ID(), header.BodyHash}
	for _, m := range c.seats {
		if m.HasSynced(body) {
			copies++
		}
	}
	return copies
}

// copiesOf counts the seats whose disks have an entry. It looks for either end, since a write may end between them.
func (c *cluster) copiesOf(payload []byte) (copies int) {
	for _, m := range c.seats {
		if m.LatelySynced(payload[:markBytes], payload[entryBytes-markBytes:]) {
			copies++
		}
	}
	return copies
}

func (c *cluster) follow(h *hospital) {
	for entry, err := range h.client.Read(c.ctx, client.Query{Follow: true}) {
		if err != nil {
			if c.ctx.Err() == nil {
				c.t.Errorf("%s%s: the read at %s ended: %v", broken, delivery, h.Name, err)
			}
			return
		}
		h.note(func() { h.deliveries = append(h.deliveries, span{entry.Time.Sub(c.began), c.now()}) })
	}
}

func (h *hospital) note(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

// counts are of entries.
type counts struct {
	offered, committed int
	delivered          int // to the hospital that has had fewest
}

func (c *cluster) counts() counts {
	n := counts{delivered: math.MaxInt}
	for _, h := range c.hospitals {
		h.note(func() {
			n.offered += h.offered
			n.committed += len(h.receipts)
			n.delivered = min(n.delivered, len(h.deliveries))
		})
	}
	return n
}
