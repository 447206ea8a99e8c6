package e2e

import (
	"crypto/rand"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/ledger"
)

// The acceptors vote for a block in which an order rides. The leader then has them commit it by way of
// a snapshot, from a larger copy that carries a pack of the leader's own in the order's place.
func TestALeaderCannotTakeBackABodyThatRodeInItsBlock(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3}, 5)
	s.load.Stop()
	s.must(s.load.Wait().Err())
	path, err := s.cluster.ProfileFor("hospital-09") // it has no node to keep its packs
	s.must(err)
	profile, err := client.LoadProfile(path)
	s.must(err)
	s.kill("n3")
	corrupt, err := config.Load(s.node("n3").Config)
	s.must(err)
	rogue, err := liar.NewRogue(corrupt)
	s.must(err)
	defer rogue.Close()
	var proposed ledger.Height // by the rogue's own core
	note := func(e *paxos.Envelope) bool {
		if m, ok := e.Message.(*paxos.Propose); ok {
			proposed = m.Height
		}
		return true
	}
	rogue.Play(liar.Tricks{Say: note})
	s.must(rogue.Lead(s.ctx))

	c, err := client.Dial(s.ctx, profile, client.Options{})
	s.must(err)
	defer c.Close()
	writer, err := c.NewWriter(s.ctx)
	s.must(err)
	_, err = writer.Append(s.ctx, "", []byte("opens the stream"))
	s.must(err)

	offers, votes := make(chan ledger.Pack, 1024), make(chan paxos.Vote, 1024)
	rogue.Play(liar.Tricks{Say: note, Hear: func(_ ledger.Key, m paxos.Message) bool {
		switch m := m.(type) {
		case *mempool.Offer:
			offers <- m.Packs[len(m.Packs)-1]
		case *paxos.Vote:
			votes <- *m
			return true
		}
		_, heartbeat := m.(*paxos.Heartbeat)
		return heartbeat
	}})
	s.must(writer.Send(s.ctx, "ann", []byte("warfarin"), func(*ledger.Receipt, error) {}))
	order := <-offers
	s.must(rogue.Await(s.ctx, "its core has finished", func(status *paxos.Status) bool { return status.Committed.Height >= proposed }))

	st, last, err := rogue.State()
	s.must(err)
	honest := rogue.Status().Charter.Acceptors.Nodes()
	decoy := s.decoy(corrupt, last.Height)
	rogue.Send(&mempool.Copy{Pack: decoy}, honest...)
	propose := func(checkpoint *ledger.Hash, packs ...ledger.Pack) *state.Block {
		b := &state.Block{Block: new(ledger.Block), Controls: state.Controls{Checkpoint: checkpoint}}
		b.Header = ledger.Header{Round: last.Round, Charter: last.Charter, Height: last.Height + 1, Parent: last.Hash(), First: last.End(), Time: last.Time}
		for _, p := range packs {
			summary, err := pack.ParseSummary(&p)
			s.must(err)
			s.must(st.List(b, &p, summary))
		}
		s.must(st.Seal(b))
		b.Signature, last = rogue.Sign(b.Statement()).Signature, b.Header
		rogue.Send(&paxos.Propose{Block: b}, honest...)
		return b
	}
	propose(nil)
	snapshot, outline := st.Snapshot(last.Height+1), decoy
	outline.Body = nil
	b := propose(new(snapshot.Hash()), order, outline)
	certificate := ledger.Certificate{Tip: b.Tip()}
	for len(certificate.Votes) < 2 {
		select {
		case vote := <-votes:
			if vote.Tip == b.Tip() && !slices.Contains(certificate.Votes, vote.Vote) {
				certificate.Votes = append(certificate.Votes, vote.Vote)
			}
		case <-s.ctx.Done():
			t.Fatal("the block got no votes")
		}
	}
	swapped := b.Outline()
	swapped.Packs[1].Body = decoy.Body
	rogue.Send(&paxos.Blocks{Snapshot: snapshot, Committed: []*state.Block{{Block: swapped}}, Certificate: certificate}, honest...)
	s.must(writer.Flush(s.ctx)) // the order is acknowledged
	rogue.Close()

	for e, err := range c.Read(s.ctx, client.Query{From: b.First, Limit: 1}) {
		if s.must(err); string(e.Payload) != "warfarin" {
			t.Errorf("position %d holds %q", e.Position, e.Payload)
		}
	}
}

// decoy returns a pack that is larger than an order, signed by the given node.
func (s *story) decoy(c *config.Node, height ledger.Height) ledger.Pack {
	e := ledger.Entry{Origin: c.Credentials.Hospital, System: "decoy", Writer: "w", Sequence: 1, Payload: make([]byte, 4<<10)}
	rand.Read(e.Payload)
	header := ledger.PackHeader{Signer: *c.Credentials.Signer(), Run: 1, Number: 1, Last: height + 100}
	p, _, err := pack.Make(c.Genesis.ID(), c.Credentials.PrivateKey, header, [][]byte{ledger.Marshal(&e)}, nil)
	s.must(err)
	return *p
}
