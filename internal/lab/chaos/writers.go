package chaos

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

const (
	// maxBurst bounds what a pipelined writer sends at a time, and maxBacklog what it has unanswered.
	maxBurst   = 100
	maxBacklog = 4000
	// maxRewind bounds how far before its last receipt a restarted writer begins to resend.
	maxRewind = 200

	maxShortBytes = 200
	largeBytes    = 20 << 10
	fetchedBytes  = 160 << 10
	motifBytes    = 8
)

// A script is what one writer has to say. Each entry follows from its number, so that it can be sent again.
type script struct {
	*traffic
	hospital, id string
	large        bool          // every entry is too long to ride in a block
	fetched      bool          // some entries are too long to ride in a proposal, so replicas must fetch them
	sent, acked  atomic.Uint64 // the highest sequence numbers
	receipt      atomic.Pointer[ledger.Receipt]
}

func (t *traffic) newScript(r *rand.Rand, hospital, role string) *script {
	return &script{traffic: t, hospital: hospital, id: fmt.Sprintf("%s-%08x@%d", role, r.Uint32(), t.known.Load())}
}

// entry is mostly short, to spare the disk, and now and then as long as may be.
func (s *script) entry(sequence uint64) *ledger.Entry {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%s %d", s.id, sequence)))
	r := rand.New(source)
	size := 1 + r.IntN(maxShortBytes)
	switch n := r.IntN(100_000); {
	case s.large:
		size = largeBytes
	case n == 0:
		size = ledger.MaxPayloadBytes
	case s.fetched && n < 60:
		size = fetchedBytes
	case n < 3000:
		size = 1 + r.IntN(4000)
	}
	payload := make([]byte, size)
	_, _ = source.Read(payload)
	// One hospital's short payloads repeat themselves, so that blocks mix compressed packs with plain ones.
	for i := motifBytes; s.hospital == hospitals[1] && size <= maxShortBytes && i < size; i++ {
		payload[i] = payload[i-motifBytes]
	}
	return &ledger.Entry{Origin: s.hospital, Writer: s.id, Sequence: sequence, Key: pick(r, []string{"", "ann", "bo"}), Payload: payload}
}

// send hands an entry to a writer that is at its number, and records the answer when it comes.
func (s *script) send(ctx context.Context, w *client.Writer, e *ledger.Entry, node string) error {
	return s.sendAfter(ctx, w, e, nil, node)
}

// sendAfter is send, and records too which entry was sent before this one, unless that is nil.
func (s *script) sendAfter(ctx context.Context, w *client.Writer, e *ledger.Entry, after *historyfile.Entry, node string) error {
	line := check.Line{Op: "append", Entry: historyfile.Name(e), After: after, Node: node, Start: s.history.Now()}
	first := e.Sequence > s.sent.Load() && node == ""
	raise(&s.sent, e.Sequence)
	return w.Send(ctx, e.Key, e.Payload, func(receipt *ledger.Receipt, err error) {
		line.End, line.Error = s.history.Now(), historyfile.Word(err)
		if err == nil {
			position := uint64(receipt.Position)
			line.Position = &position
			s.receipt.Store(receipt)
			raise(&s.acked, e.Sequence)
			raise(&s.known, position+1)
		} else if line.Error != "unknown" {
			line.Text = err.Error()
		}
		s.history.Write(line)
		if err == nil && first {
			raise(&s.appendedSince, line.Start)
		}
	})
}

// sendRun sends count entries from the given one on, and waits for their answers.
func (s *script) sendRun(c *client.Client, node string, from uint64, count int) {
	w, err := c.ResumeWriter(s.id, from)
	for i := 0; i < count && err == nil; i++ {
		err = s.send(s.ctx, w, s.entry(from+uint64(i)), node)
	}
	if w != nil {
		_ = w.Flush(s.ctx) // each answer is in the history
	}
}

// keepReceipt saves the latest receipt that c gave, with its lineage, for the audit.
func (s *script) keepReceipt(c *client.Client) {
	if receipt := s.receipt.Swap(nil); receipt != nil {
		if data, err := json.Marshal(c.WithLineage(receipt)); err == nil {
			_ = os.WriteFile(filepath.Join(s.dir, fmt.Sprintf("%s-%d.json", s.id, receipt.Position)), data, 0o600) // one of many
		}
	}
}

// pipeline is a writer that never gives up, and leaves all resending to its one client.
// When the load ends it waits for every receipt, as long as drain allows.
func (t *traffic) pipeline(drain context.Context, r *rand.Rand, hospital string) {
	c := t.dial(hospital, "", 0)
	if c == nil {
		return
	}
	defer c.Close()
	s := t.newScript(r, hospital, "pipeline")
	w, err := c.ResumeWriter(s.id, 1)
	for next := uint64(1); err == nil && t.rest(r, 1); {
		for burst := t.burst(r); burst > 0 && err == nil && next-s.acked.Load() < maxBacklog; burst-- {
			err = s.send(drain, w, s.entry(next), "")
			next++
		}
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(drain, ProgressLimit)
		defer cancel()
		err = w.Flush(ctx)
	}
	if err != nil && drain.Err() == nil {
		t.history.Write(check.Line{Op: "breach", Rule: check.Progress,
			Text: fmt.Sprintf("%s never gave up, but has receipts for only %d of %d entries: %v", s.id, s.acked.Load(), s.sent.Load(), err)})
	}
	s.keepReceipt(c)
}

// oneAtATime is a writer that waits for each receipt, and tries again after an error.
func (t *traffic) oneAtATime(r *rand.Rand) {
	s := t.newScript(r, pick(r, hospitals), "single")
	for t.rest(r, 1) {
		if c := t.dial(s.hospital, "", timeout); c != nil {
			for range 100 {
				if t.rest(r, 1) {
					s.sendRun(c, "", s.acked.Load()+1, 1)
				}
			}
			c.Close()
			s.keepReceipt(c)
		}
	}
}

// restarting is a writer whose program keeps dying with entries in flight. It comes
// back at any node, having forgotten some of its receipts, and sends those entries again.
func (t *traffic) restarting(r *rand.Rand) {
	s := t.newScript(r, pick(r, hospitals), "restarting")
	for t.rest(r, 1) {
		node := t.anyNode(r)
		c := t.dial(s.hospital, node, timeout)
		if c == nil {
			continue
		}
		next := 1 + s.acked.Load() - r.Uint64N(1+min(s.acked.Load(), maxRewind))
		w, err := c.ResumeWriter(s.id, next)
		for range 1 + r.IntN(20) {
			t.rest(r, 1)
			for burst := t.burst(r); burst > 0 && err == nil; burst-- {
				err = s.send(t.ctx, w, s.entry(next), node)
				next++
			}
		}
		sleep(t.ctx, upTo(r, rushRest))
		c.Close()
		s.keepReceipt(c)
	}
}

// storm sends the same entries to several nodes at once, over and over, with a short timeout.
func (t *traffic) storm(r *rand.Rand) {
	s := t.newScript(r, pick(r, hospitals), "storm")
	for sleep(t.ctx, upTo(r, 3*time.Second)) {
		from, rounds := s.acked.Load()+1, 1+r.IntN(8)
		var senders sync.WaitGroup
		for range 5 {
			node, timeout := t.anyNode(r), rushRest+upTo(r, 300*time.Millisecond)
			senders.Go(func() {
				if c := t.dial(s.hospital, node, timeout); c != nil {
					defer c.Close()
					for round := range rounds {
						s.sendRun(c, node, from, 10*(round+1))
					}
				}
			})
		}
		senders.Wait()
	}
}

// twoLives is a writer that is started again while its old self lives on. Both go on from where the log has got to, with different entries.
func (t *traffic) twoLives(r *rand.Rand) {
	s := t.newScript(r, pick(r, hospitals), "twice")
	for life := 0; sleep(t.ctx, upTo(r, time.Second)); life += 2 {
		var lives sync.WaitGroup
		for i := range 2 {
			node := t.anyNode(r)
			count := 1 + r.IntN(10)
			lives.Go(func() { s.live(life+i, node, count) })
		}
		lives.Wait()
	}
}

// live sends one life's entries at once. Each has a client.Writer to itself, so that only its link holds it back.
func (s *script) live(life int, node string, count int) {
	c := s.dial(s.hospital, node, timeout)
	if c == nil {
		return
	}
	defer c.Close()
	at, err := c.LastSequence(s.ctx, s.id)
	if err != nil {
		return
	}
	var after *historyfile.Entry
	for range count {
		e := &ledger.Entry{
			Origin: s.hospital, System: s.profiles[s.hospital].Certificate.Subject.CommonName, Writer: s.id, Sequence: at.Sequence + 1,
			Payload: fmt.Appendf(nil, "life %d", life),
		}
		w, err := c.ResumeWriterAt(s.id, at)
		if err != nil || s.sendAfter(s.ctx, w, e, after, node) != nil {
			return
		}
		defer w.Flush(s.ctx) //nolint:errcheck // the answer is in the history
		at = at.After(e)
		after = new(historyfile.Name(e))
	}
}

// careless sends what the log must refuse: other bytes under a used number, and a number that is not next.
func (t *traffic) careless(r *rand.Rand) {
	s := t.newScript(r, pick(r, hospitals), "careless")
	early := t.newScript(r, s.hospital, "early")
	for sleep(t.ctx, upTo(r, 2*time.Second)) {
		node := t.anyNode(r)
		c := t.dial(s.hospital, node, timeout)
		if c == nil {
			continue
		}
		s.sendRun(c, node, s.acked.Load()+1, 3)
		if acked := s.acked.Load(); acked > 0 {
			other := s.entry(1 + r.Uint64N(acked))
			other.Payload[0]++
			if w, err := c.ResumeWriter(s.id, other.Sequence); err == nil && s.send(t.ctx, w, other, node) == nil {
				_ = w.Flush(t.ctx) // the answer is in the history
			}
		}
		early.sendRun(c, node, 2, 1)
		c.Close()
	}
}
