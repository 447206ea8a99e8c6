package packer_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A cluster is real gateways in front of a stand-in leader. The homes fail or lie as a test tells them to.
type cluster struct {
	*testing.T
	leader *holdertest.Leader
	signer *ledgertest.Member
	judge  packer.Judge               // set before any packer starts
	links  map[turn]ledger.WriterLink // that the writers keep: the one to send with each number

	mu      sync.Mutex // guards the rest, and the homes' fields
	homes   []*home
	stalled bool                 // there is no quorum
	signed  map[ledger.Hash]bool // the packs made
	checked ledger.Height        // the highest block that a packer has checked
	synced  ledger.Height        // and has then synced
	unsaved error                // what a sync returns

	holdBack func() bool          // whether a pack is to wait for a later block
	heldBack []holdertest.Sending // those that do
}

// A home is preferred by packers if it is the first.
type home struct {
	*cluster
	follower *holdertest.Follower

	roundTrip  time.Duration // set before any packer starts
	traceTakes time.Duration // likewise

	cutOff    bool // it neither reaches the leader nor hears of blocks
	ignoring  bool // it follows the log, and offers no pack
	connected bool
	unready   bool // it refuses streams
	dials     int
	packs     int
	bytes     int

	// A hook alters a response, or ends the call. It runs under the lock.
	onResponse func(*api.PackStreamResponse) error
	onTrace    func(*api.TraceResponse)
}

func newCluster(t *testing.T, homes int) *cluster {
	t.Parallel()
	c := &cluster{T: t, leader: holdertest.NewLeader(), signed: map[ledger.Hash]bool{}, links: map[turn]ledger.WriterLink{}}
	c.signer = c.leader.Nodes[0]
	for i := range homes {
		c.homes = append(c.homes, &home{cluster: c, follower: c.leader.Follow(t, i)})
		c.homes[i].follower.Hear()
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for t.Context().Err() == nil {
			c.do(c.order)
			time.Sleep(time.Millisecond)
		}
	})
	return c
}

// order commits a block of what the homes have sent. Like a real leader, it takes a packer's packs in number order.
func (c *cluster) order() {
	var sent []holdertest.Sending
	for _, h := range c.homes {
		if !c.stalled && !h.cutOff {
			sent = append(sent, slices.DeleteFunc(h.follower.Take(), func(s holdertest.Sending) bool { return h.ignoring && s.Pack != nil })...)
		}
	}
	if c.holdBack != nil {
		all := append(sent, c.heldBack...)
		sent, c.heldBack = nil, nil
		for _, s := range all {
			if s.Pack != nil && c.holdBack() {
				c.heldBack = append(c.heldBack, s)
			} else {
				sent = append(sent, s)
			}
		}
	}
	number := func(s holdertest.Sending) uint64 { return cmp.Or(s.Pack, new(ledger.Pack)).Number }
	if slices.SortStableFunc(sent, func(a, b holdertest.Sending) int { return cmp.Compare(number(a), number(b)) }); len(sent) > 0 {
		c.leader.Order(sent...)
	}
	for _, h := range c.homes {
		if !h.cutOff {
			h.follower.Hear()
		}
	}
}

func (c *cluster) do(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// waitFor calls done under the lock.
func (c *cluster) waitFor(what string, done func() bool) {
	c.Helper()
	for began, ok := time.Now(), false; !ok; time.Sleep(time.Millisecond) {
		if c.do(func() { ok = done() }); time.Since(began) > time.Minute {
			c.Fatalf("waited in vain for %s", what)
		}
	}
}

func (c *cluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

// newPacker returns a running packer that has heard from every home.
func (c *cluster) newPacker() *packer.Packer {
	m := packer.New(packer.Config{
		Log: c.leader.ID, Signer: c.signer.Enrolment, Key: c.signer.Private, Judge: c.judge,
		Made: func(p *ledger.Pack) { c.do(func() { c.signed[p.ID()] = true }) },
		Sync: func() (err error) {
			c.do(func() { c.synced, err = c.checked, c.unsaved })
			return err
		},
		Acceptors: func() (contacts []packer.Contact) {
			for i := range c.homes {
				contacts = append(contacts, packer.Contact{Address: strconv.Itoa(i), Local: i == 0})
			}
			return contacts
		},
		Dial: func(_ context.Context, contact packer.Contact) packer.Conn {
			i, _ := strconv.Atoi(contact.Address)
			h := c.homes[i]
			return conn{h.follower.Local(h.follower.Barrier, c.signer.Enrolment.Hospital), h}
		},
	})
	c.do(func() {
		for _, h := range c.homes {
			h.connected = false
		}
	})
	var running sync.WaitGroup
	c.Cleanup(running.Wait)
	running.Go(func() { m.Run(c.Context()) })
	m.Open("warm").Close()
	c.waitFor("the homes", func() bool { return !slices.ContainsFunc(c.homes, func(h *home) bool { return !h.connected }) })
	return m
}

type conn struct {
	packer.Conn
	home *home
}

// Hospital makes each home another hospital's than the packer's.
func (c conn) Hospital() string { return "other-" + strconv.Itoa(slices.Index(c.home.homes, c.home)) }

func (c conn) Check(_ context.Context, commit *ledger.Commit) error {
	c.home.do(func() { c.home.checked = max(c.home.checked, commit.Certificate.Tip.Height) })
	return c.home.leader.Lineage.CheckCommit(commit)
}

func (c conn) Trace(ctx context.Context, request *api.TraceRequest) (*api.TraceResponse, error) {
	if c.home.traceTakes > 0 && !await.Sleep(ctx, c.home.traceTakes) {
		return nil, ctx.Err()
	}
	response, err := c.Conn.Trace(ctx, request)
	c.home.do(func() {
		if err == nil && c.home.onTrace != nil {
			c.home.onTrace(response)
		}
	})
	return response, err
}

func (c conn) Open(ctx context.Context) (packer.PackStream, error) {
	var unready bool
	if c.home.do(func() { c.home.dials, unready = c.home.dials+1, c.home.unready }); unready {
		return nil, errors.New("not yet")
	}
	s, err := c.Conn.Open(ctx)
	return &packStream{PackStream: s, home: c.home}, err
}

type packStream struct {
	packer.PackStream
	home     *home
	answered bool
}

func (s *packStream) Send(request *api.PackStreamRequest) error {
	if len(request.GetHeader()) > 0 {
		s.home.do(func() { s.home.packs, s.home.bytes = s.home.packs+1, s.home.bytes+len(request.GetBody()) })
	}
	return s.PackStream.Send(request)
}

func (s *packStream) Receive() (*api.PackStreamResponse, error) {
	s.home.do(func() { s.home.connected = s.home.connected || s.answered }) // the packer has dealt with the last response
	response, err := s.PackStream.Receive()
	s.answered = true
	s.home.do(func() {
		if err == nil && s.home.onResponse != nil {
			response = proto.CloneOf(response)
			err = s.home.onResponse(response)
		}
	})
	return response, err
}

// entry returns an entry of the system "pharmacy".
func (c *cluster) entry(writer string, sequence uint64, payload string) *ledger.Entry {
	return &ledger.Entry{Origin: c.signer.Enrolment.Hospital, System: "pharmacy", Writer: writer, Sequence: sequence, Payload: []byte(payload)}
}

// A batch is entries that were sent on a stream of their own.
type batch struct {
	*cluster
	stream  *packer.Stream
	entries []*ledger.Entry

	keepsNoLinks bool
}

// A turn is a sequence number of one writer.
type turn struct {
	writer   string
	sequence uint64
}

func (c *cluster) send(m *packer.Packer, entries ...*ledger.Entry) *batch {
	c.Helper()
	b := &batch{cluster: c, stream: m.Open("pharmacy")}
	b.add(entries...)
	return b
}

func (b *batch) add(entries ...*ledger.Entry) {
	b.Helper()
	var encoded [][]byte
	links := make([]ledger.WriterLink, len(entries))
	for i, e := range entries {
		encoded = append(encoded, ledger.Marshal(e))
		link, known := b.links[turn{e.Writer, e.Sequence}]
		if (known || e.Sequence == 1) && !b.keepsNoLinks {
			links[i] = link
			b.links[turn{e.Writer, e.Sequence + 1}] = link.Add(ledger.LeafHash(encoded[i]))
		}
	}
	b.entries = append(b.entries, entries...)
	b.must(b.stream.Send(b.Context(), encoded, links))
}

// answers waits for exactly one answer to each entry, and closes the stream.
func (b *batch) answers() []packer.Answer {
	b.Helper()
	defer b.stream.Close()
	answers, count := make([]packer.Answer, len(b.entries)), 0
	for giveUp := time.After(time.Minute); count < len(answers); {
		select {
		case <-b.stream.Ready():
		case <-giveUp:
			b.Fatalf("only %d of %d entries were answered", count, len(answers))
		}
		for _, a := range b.stream.Take() {
			if old := answers[a.Index]; old.Listed != nil || old.Err != nil {
				b.Fatalf("entry %d was answered twice", a.Index)
			}
			answers[a.Index], count = a, count+1
		}
	}
	return answers
}

// positions requires for each entry a receipt that verifies.
func (b *batch) positions() (positions []ledger.Position) {
	b.Helper()
	answers := b.answers()
	for i, a := range answers {
		b.must(a.Err)
		receipt, refusal := a.Outcome(b.entries[i])
		if refusal != nil || !a.Proves(ledger.LeafHash(ledger.Marshal(b.entries[i]))) {
			b.Fatalf("entry %d has no receipt", i)
		}
		if i == 0 || a.Listed != answers[i-1].Listed {
			b.must(b.leader.Lineage.CheckReceipt(receipt))
		}
		positions = append(positions, receipt.Position)
	}
	return positions
}

func (b *batch) wantPositions(want ...ledger.Position) {
	if b.Helper(); !slices.Equal(b.positions(), want) {
		b.Fatalf("the entries are not at %v", want)
	}
}

func (b *batch) wantError(want error) {
	if b.Helper(); !errors.Is(b.answers()[0].Err, want) {
		b.Fatalf("the answer is not %q", want)
	}
}

func (c *cluster) end() ledger.Position {
	c.leader.Lock()
	defer c.leader.Unlock()
	return c.leader.End()
}
