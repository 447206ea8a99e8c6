// Package forkdetector finds forks without being asked, and spreads the word.
//
// A node sends its neighbours head gossip with its committed head, twice a second.
// A neighbour that holds another block at that height, or a lineage that leaves that
// head out, answers with an exhibit: its own commits, with their certificates. Those
// prove the fork by themselves, so no node's word has to be taken. Whoever has the
// proof halts, and shows it to each neighbour whose head gossip lacks it.
//
// The fork detector reads the store and the core's status, and is on no path of an append.
package forkdetector

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	gossipEvery        = 500 * time.Millisecond // so that a fork is found within seconds of a partition healing
	replicaGossipEvery = 2 * time.Second        // while it knows of no fork

	// showEvery bounds how often one node can make another send it an exhibit.
	showEvery = time.Second

	// One sender's evidence may take one part in workShare of a processor, and maxCharge at once.
	// No frame is charged more, so a pause of this process silences no one.
	workShare = 10
	maxCharge = time.Second
)

// Config is what a Detector needs of its node.
type Config struct {
	Store   *blockstore.Store
	Log     Log
	Lineage *ledger.Lineage
	Status  func() *paxos.Status
	Wake    func() // makes an idle node follow the log for a while

	Enrolment ledger.Enrolment
	Key       ed25519.PrivateKey // signs heads, and nothing else

	Parents, Neighbours func() []ledger.Key // the relay's

	Send  func(to ledger.Key, frame []byte) // never blocks, and may lose the frame
	Learn func(node ledger.Key, address string)

	FS      vfs.FS
	DataDir string
	Logger  *slog.Logger
}

// A Detector is safe for concurrent use.
type Detector struct {
	config Config
	alarm  atomic.Pointer[Alarm]
	news   await.Signal // the alarm has changed

	judging sync.Mutex // held while verified evidence is judged and the alarm changed
	// lineage holds the charters of every branch. They must stay out of the node's own
	// lineage, because the core assumes that any charter in that one is on its disk.
	lineage *ledger.Lineage
	unsaved bool // the alarm has yet to reach the disk

	signed     signedHeads
	uncompared uncompared

	mu      sync.Mutex
	callers map[ledger.Key]*caller
}

// A caller is a node that has been heard from.
type caller struct {
	heardAt, shownAt time.Time
	paidAt           time.Time // when the work on its evidence so far will have been earned
}

// New raises again any alarm that the data folder holds.
func New(c Config) (*Detector, error) {
	w := &Detector{
		config: c, news: await.NewSignal(),
		lineage: c.Lineage.Branch(), callers: map[ledger.Key]*caller{},
		uncompared: uncompared{
			added: await.NewSignal(), gossip: map[ledger.Key]*Gossip{}, reported: map[ledger.Hash]*ledger.Commit{}, agreed: map[ledger.Hash]bool{},
		},
	}
	w.alarm.Store(new(Alarm))
	return w, w.load()
}

// Run sends head gossip until ctx ends. News goes out at once.
func (w *Detector) Run(ctx context.Context) {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	comparing.Go(func() { w.compareSealed(ctx) })
	timer := time.NewTimer(gossipEvery)
	defer timer.Stop()
	for turn := 0; ; turn++ {
		news := false
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-w.news:
			news = true
		}
		if w.config.Status().Relayed && w.Alarm().Fork == nil {
			timer.Reset(replicaGossipEvery)
		} else {
			timer.Reset(gossipEvery)
		}
		if contacts := w.contacts(turn, news); len(contacts) > 0 {
			frame := ledger.Marshal(&message{Gossip: w.gossip()})
			for _, node := range contacts {
				w.config.Send(node, frame)
			}
		}
		w.judging.Lock()
		w.save(w.Alarm()) // in case the disk was full
		w.judging.Unlock()
	}
}

func (w *Detector) gossip() *Gossip {
	alarm := w.Alarm()
	membership := w.config.Status().Membership
	era := max(w.era(), alarm.heardEra)
	if alarm.Fork != nil {
		era = alarm.Fork.Era() // so that recovered nodes answer until it can go on
	}
	return &Gossip{
		Heads: w.heads(), Signed: w.ownHead(), Era: era, Forked: alarm.Fork != nil,
		Convicted: alarm.convicted[:min(len(alarm.convicted), maxConvicted)], Revoked: uint64(len(membership.Revoked)),
	}
}

// era returns the node's own: 0 until it has followed a recovery.
func (w *Detector) era() uint64 { return w.config.Status().Membership.Generation.Era() }

// Receive handles a frame from another node's watch.
func (w *Detector) Receive(from ledger.Key, frame []byte) error {
	var m message
	if err := ledger.UnmarshalMessage(frame, &m); err != nil {
		return err
	}
	if m.Gossip == nil {
		if !w.charge(from, 0) {
			return nil // gossip will draw out again whatever it had to show
		}
		defer func(began time.Time) { w.charge(from, time.Since(began)) }(time.Now())
		if err := w.report(m.Exhibit, m.Proofs, m.Descent); !errors.Is(err, ErrBusy) {
			return err
		}
		return nil
	}
	if m.Gossip.Revoked > uint64(len(w.config.Status().Membership.Revoked)) {
		w.config.Wake() // an idle node must learn whom to refuse
	}
	w.hearHead(from, m.Gossip.Signed)
	if w.hear(from) {
		if answer := w.answer(m.Gossip); len(answer.Exhibit)+len(answer.Proofs) > 0 {
			w.show(from, answer)
		}
	}
	w.compareGossipLater(from, m.Gossip)
	if !m.Gossip.Reply {
		reply := w.gossip()
		reply.Reply = true
		w.config.Send(from, ledger.Marshal(&message{Gossip: reply}))
	}
	return nil
}

// answer returns what the sender of head gossip needs to be shown.
func (w *Detector) answer(b *Gossip) *message {
	alarm := w.Alarm()
	m := &message{Proofs: alarm.liesBeyond(b.Convicted)}
	switch recovered := w.config.Status().Committed.Round.Generation.Era() > b.Era; {
	case alarm.Fork != nil && !b.Forked && alarm.Fork.Era() >= b.Era:
		m.Exhibit = alarm.exhibit
	case recovered:
		head := w.headCommit()
		m.Exhibit = audit.Exhibit(w.config.Lineage, slices.Concat(w.rivals(b.Heads), head)...)
		m.Descent = w.confirmation(b, head)
	case alarm.Fork == nil && !b.Forked:
		m.Exhibit = w.Compare(b.Heads)
	}
	return m
}

// caller needs the lock. Only the root key makes nodes, which bounds the callers.
func (w *Detector) caller(node ledger.Key) *caller {
	if w.callers[node] == nil {
		w.callers[node] = new(caller)
	}
	return w.callers[node]
}

// charge counts work against a sender, and reports whether it may cause more.
func (w *Detector) charge(from ledger.Key, work time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.caller(from)
	now := time.Now()
	if c.paidAt.Before(now) {
		c.paidAt = now
	}
	c.paidAt = c.paidAt.Add(min(work, maxCharge) * workShare)
	return c.paidAt.Sub(now) <= maxCharge*workShare
}

// hear notes a caller, and reports whether it may be shown something.
func (w *Detector) hear(from ledger.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.caller(from)
	c.heardAt = time.Now()
	return time.Since(c.shownAt) >= showEvery
}

func (w *Detector) show(to ledger.Key, m *message) {
	w.mu.Lock()
	w.callers[to].shownAt = time.Now()
	w.mu.Unlock()
	w.config.Send(to, ledger.Marshal(m))
}
