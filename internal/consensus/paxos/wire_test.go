package paxos

import (
	"math"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// FuzzStep gives a core whatever an enrolled but corrupt node might send.
func FuzzStep(f *testing.F) {
	log := ledgertest.New(1, 3, 0)
	log.Append("order")
	charter := log.Charters[0]
	blocks := log.Blocks
	certificate := log.Span(1, 2).Certificate
	for _, m := range []Message{
		&Propose{Block: blocks[0], Charter: charter},
		&mempool.Copy{Pack: blocks[1].Packs[0].Pack},
		&mempool.Offer{Packs: []ledger.Pack{blocks[1].Packs[0].Pack}},
		&mempool.Held{Packs: []ledger.Hash{blocks[1].Packs[0].ID()}},
		&Blocks{Charters: log.Charters, Committed: blocks, Certificate: certificate},
		&Blocks{Charters: log.Charters, Snapshot: &state.Snapshot{Height: 2}, Committed: blocks[1:], Certificate: certificate},
		&Vote{Tip: certificate.Tip, Vote: certificate.Votes[0]},
		&Certify{certificate},
		&Heartbeat{NodeInfo: state.NodeInfo{Enrolment: log.Genesis.Founders[0].Enrolment}, Leading: &Leading{}},
		&Fetch{From: 1},
		&Barrier{state.Barrier{Gateway: log.Seat(0)}},
		&Request{*log.Request(log.Enrol(ledger.OperatorUntil(math.MaxUint64), "dated"), ledger.Replacing("n1=n2")).AdminRequest},
		&Petition{Round: charter.Round, Deed: state.Deed{Kind: state.Release, Clearance: true, Last: state.DeedBlocks}},
		&Witnessed{Round: charter.Round},
		&Transfer{},
		&PreVote{Round: charter.Round, Certified: log.Lineage.ID()},
		&Book{Round: charter.Round, Acceptors: charter.Acceptors},
		&Stop{Round: charter.Round},
		&Prepare{Booking: charter.Booking(), Matches: charter.Matches},
		&Answer{Round: charter.Round, Statement: charter.Matches.Statements[0]},
	} {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Decode(frame)
		if err != nil {
			return
		}
		if !ledgertest.SameMessage(Encode(m), frame) {
			t.Fatalf("%T has two encodings", m)
		}
		founder := log.Genesis.Founders[1]
		config := Config{Lineage: ledger.NewLineage(log.Genesis), Key: log.Nodes[1].Private, NodeInfo: state.NodeInfo{Enrolment: founder.Enrolment}, Incarnation: 9}
		now := time.UnixMilli(ledgertest.StartTime)
		c := New(config, &chain.Disk{HardState: safety.NewHardState(founder.Incarnation)}, now)
		for range 8 {
			_ = c.Step(charter.Round.Leader.Node, m)
			now = now.Add(maxClockStep)
			c.Tick(now)
			c.Effects()
		}
	})
}
