package history

import (
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// longLog is more blocks than may go without a certificate, even as evidence.
const longLog = 700

// strip makes a node give true history with no certificates, and at most so many blocks at a time.
func (n *historyNode) strip(atOnce int) *historyNode {
	n.tamperWith(func(frame []byte) []byte {
		head, body := frame[:envelopeBytes], frame[envelopeBytes:]
		var c blockstore.Chain
		var e blockstore.Evidence
		switch {
		case frameKind(frame[0]) != found:
		case ledger.Unmarshal(body, new(ledger.Span)) == nil:
			frame[0] = byte(notFound)
		case ledger.Unmarshal(body, &c) == nil && len(c.Blocks) > 0:
			return ledger.Append(head, &blockstore.Chain{Blocks: c.Blocks[max(0, len(c.Blocks)-atOnce):]})
		case ledger.Unmarshal(body, &e) == nil && len(e.Certificates) > 0:
			return ledger.Append(head, &blockstore.Evidence{Proposals: e.Proposals[max(0, len(e.Proposals)-atOnce):]})
		}
		return frame
	})
	return n
}

// takeAsOneSpan commits blocks with one certificate, as the core does with whatever span a peer gives it.
func (n *historyNode) takeAsOneSpan(low, high ledger.Height) *historyNode {
	n.vote(low, high)
	n.write(chain.Write{Commit: n.cluster.log.Span(low, high)})
	n.committed.Store(&n.cluster.log.Block(high).Header)
	return n
}

// wantCertificates requires a certificate near every block that the node should hold, and in the evidence.
func (n *historyNode) wantCertificates() {
	c := n.cluster
	c.Helper()
	n.store.Forget()
	for h := ledger.Height(c.keepFrom.Load()); h <= longLog; h += 10 {
		span, err := n.store.Read(h, 1)
		if c.must(err); len(span.Blocks) > 256 {
			c.Fatalf("from block %d it takes %d blocks to reach a certificate", h, len(span.Blocks))
		}
	}
	e, err := n.store.Evidence(blockstore.Range{Low: 1, High: longLog})
	c.must(err)
	var last ledger.Height
	for _, certificate := range e.Certificates {
		if certificate.Tip.Height > last+512 {
			c.Fatalf("the evidence has no certificate between blocks %d and %d", last, certificate.Tip.Height)
		}
		last = certificate.Tip.Height
	}
}

func TestHistoryWithoutCertificatesIsNotCountedAsHeld(t *testing.T) {
	for name, given := range map[string]struct {
		atOnce   int
		keepFrom uint64
		replica  bool
	}{
		"blocks":                    {longLog, 1, false},
		"blocks, a few at a time":   {50, 1, false},
		"blocks, to a replica":      {50, 1, true},
		"evidence":                  {longLog, longLog - 1, false},
		"evidence, a few at a time": {50, longLog - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, longLog, func(c *historyCluster) {
				c.keepFrom.Store(given.keepFrom)
				c.replica.Store(given.replica)
				index := 2
				if given.replica {
					index = 4
				}
				for i := range c.nodes {
					c.start(i, Config{})
				}
				c.nodes[0].follow(1, longLog).strip(given.atOnce)
				newcomer := c.nodes[index].follow(longLog-1, longLog)
				c.await("it says what it lacks", func() bool { return newcomer.hasProblem("too few certificates") })
				if newcomer.covers(longLog) {
					c.Fatal("it claims to hold it all")
				}
				c.nodes[1].follow(1, longLog)
				newcomer.awaitCovers(longLog)
				newcomer.wantCertificates()
			})
		})
	}
}

func TestALongSpanIsFetchedAgainWithItsCertificates(t *testing.T) {
	simulate(t, longLog, func(c *historyCluster) {
		n := c.start(0, Config{}).follow(1, 20).takeAsOneSpan(21, longLog)
		if time.Sleep(time.Second); n.covers(longLog) {
			c.Fatal("it claims evidence that has no certificates")
		}
		c.start(1, Config{}).follow(1, longLog)
		n.awaitCovers(longLog)
		n.wantCertificates()
	})
}

// A leader that keeps the certificates to itself must not stop the copying for good.
func TestCertificatesThatNoOneHasAreDoneWithout(t *testing.T) {
	simulate(t, longLog, func(c *historyCluster) {
		var nodes []*historyNode
		for i := range 3 {
			nodes = append(nodes, c.start(i, Config{}).follow(1, 20).takeAsOneSpan(21, longLog))
		}
		c.replica.Store(true)
		for _, n := range append(nodes, c.start(4, Config{}).follow(longLog, longLog)) {
			n.awaitCovers(longLog)
		}
	})
}

func TestABareSegmentHidesNoBetterOne(t *testing.T) {
	simulate(t, longLog, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 0)
		var spans archive.Spans
		for h := ledger.Height(10); h <= longLog; h += 10 {
			spans = append(spans, *c.log.Span(h-9, h))
		}
		for _, segment := range []archive.Spans{spans, {*c.log.Span(1, longLog-2)}} {
			_, err := config.Archive.Store("main").Put(c.Context(), ledger.Hash{1}, c.log.Lineage, segment)
			c.must(err)
		}
		c.keepFrom.Store(longLog - 1)
		n := c.start(0, config).follow(longLog-1, longLog)
		n.awaitCovers(longLog)
		n.wantCertificates()
	})
}
