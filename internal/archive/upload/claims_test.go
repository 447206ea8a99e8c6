package upload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// The honest nodes cannot read the blocks, so only the claims that are made up here could count.
func TestOnlyAnUnbrokenRunOfTwoHospitalsOnTheOwnChainCounts(t *testing.T) {
	simulateWith(t, 1, 3, 4, func(c *cluster) {
		c.member(4).Enrolment.Hospital = c.member(3).Enrolment.Hospital
		c.member(6).GatewayOnly = true
		other := c.log.Fork()
		c.grow(3)
		for range 9 {
			other.Append("another branch")
		}
		c.dropped, c.frozen = 100, true
		c.start(0)
		s := c.stores[0]
		marker := s.marker
		attested := func() ranges.Ranges { return c.nodes[0].Progress(s.name).Attested }
		time.Sleep(time.Second)
		claim := func(log *ledgertest.Log, first, last ledger.Height) ledger.Attestation {
			return ledger.Attestation{Marker: marker, First: first, Tip: log.Block(last).Tip(), Through: last, Object: ledger.Hash{byte(time.Now().Unix())}}
		}
		elsewhere, forged := claim(c.log, 1, 4), c.signedBy(claim(c.log, 1, 3), 3, 4)
		elsewhere.Marker[0]++
		forged.Signatures[1].By = c.key(5)
		for name, claim := range map[string]signed{
			"one signature":     c.signedBy(claim(c.log, 1, 4), 3),
			"one node twice":    c.signedBy(claim(c.log, 1, 5), 3, 3),
			"one hospital":      c.signedBy(claim(c.log, 1, 6), 3, 4),
			"not an archiver":   c.signedBy(claim(c.log, 1, 7), 3, 6),
			"a forgery":         forged,
			"another archive":   c.signedBy(elsewhere, 3, 5),
			"another branch":    c.signedBy(claim(other, 1, 4), 3, 5),
			"beyond a gap":      c.signedBy(claim(c.log, 3, 8), 3, 5),
			"not yet committed": c.signedBy(ledger.Attestation{Marker: marker, First: 1, Tip: ledger.Tip{Height: 50}, Through: 50}, 3, 5),
		} {
			c.tell(s, claim)
			if time.Sleep(time.Second); attested().Has(1) {
				c.Fatalf("%s: the acceptor finds %v attested", name, attested())
			}
		}
		c.tell(s, c.signedBy(claim(c.log, 1, 2), 3, 5))
		c.await("the gap is closed", func() bool { return slices.Equal(attested(), ranges.Ranges{{Low: 1, High: 8}}) })
	})
}

func TestNoOneKeyStopsTheArchiveOrGetsAFalseClaimChecked(t *testing.T) {
	// Each lie is told again and again, by a node that always says that it is ready.
	lies := map[string]func(c *cluster, s *store){
		"does nothing": func(c *cluster, s *store) { c.tell(s) },
		"signs for nothing": func(c *cluster, s *store) {
			var claims []signed
			for h := c.keptFrom(); h <= c.top(); h++ {
				p, _ := chain{cluster: c}.Proposal(h)
				claims = append(claims, c.signedBy(ledger.Attestation{Marker: s.marker, First: c.keptFrom(), Tip: p.Tip(), Through: h, Bytes: uint64(time.Now().UnixMilli())}, liar))
			}
			c.tell(s, claims...)
		},
		"uploads fewer blocks than it signs for": func(c *cluster, s *store) {
			span, _ := c.read(1)
			name, err := c.open(s).Put(c.Context(), s.marker, c.log.Lineage, archive.Spans{*span})
			c.must(err)
			p, _ := chain{cluster: c}.Proposal(c.top())
			c.tell(s, c.signedBy(ledger.Attestation{Marker: s.marker, First: 1, Tip: p.Tip(), Through: p.Height, Bytes: name.Bytes, Object: name.Hash}, liar))
		},
		"uploads no bodies": func(c *cluster, s *store) {
			var span *ledger.Span
			c.locked(func() { span = c.log.Span(1, c.log.Head().Height) })
			for i, b := range span.Blocks {
				span.Blocks[i] = b.Outline()
			}
			name, err := c.open(s).Put(c.Context(), s.marker, c.log.Lineage, archive.Spans{*span})
			c.must(err)
			c.tell(s, c.signedBy(ledger.Attestation{Marker: s.marker, First: 1, Tip: span.Certificate.Tip, Through: name.High, Bytes: name.Bytes, Object: name.Hash}, liar))
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 4, func(c *cluster) {
				c.start(0, 1, 2, 4, 5, 6)
				time.Sleep(time.Second)
				c.grow(8)
				took := c.await("KeepFrom passes the last block", func() bool {
					for _, s := range c.stores {
						lie(c, s)
					}
					time.Sleep(tellEvery / 2)
					return c.keptFrom() > c.top()
				})
				if c.awaitArchived(); took > 8*time.Second {
					c.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestACheckerRefusesSoundBlocksThatAreNotThoseSignedFor(t *testing.T) {
	c := newCluster(t, t.TempDir(), 1, 3, 0)
	u := c.uploads(0).stores[state.MainStore]
	attestation, err := u.upload(c.Context(), c.stores[0].marker, ranges.Range{Low: 1, High: 1})
	c.must(errors.Join(err, u.check(c.Context(), &attestation)))
	if attestation.Tip.Hash[0]++; !archive.Lacks(u.check(c.Context(), &attestation)) {
		c.Error("it vouches for a block that the segment does not have")
	}
}

// Those who see the pair do not do the segment again, so they must pass the pair on.
func TestAPairThatIsKeptFromTheAcceptorsReachesThem(t *testing.T) {
	simulate(t, 3, 12, func(c *cluster) {
		c.route = func(from, to int, n *notice) bool {
			n.Claims = slices.DeleteFunc(n.Claims, func(s signed) bool {
				return from == liar && len(s.Signatures) == 2 && (to < c.acceptors || s.Signatures[0].By == c.key(to))
			})
			return to >= c.acceptors || slices.ContainsFunc(n.Claims, func(s signed) bool { return len(s.Signatures) == 2 }) || from != liar
		}
		c.start()
		c.grow(24)
		if took := c.awaitArchived(); took > 6*time.Second || c.mostUploads() > 25 {
			c.Errorf("it took %v, and %d uploads", took, c.mostUploads())
		}
	})
}

// No signature can make a pair with that of a node that has gone, so its segment would wait for a check for ever.
func TestASegmentIsUploadedAgainIfItsUploaderIsReleasedBeforeTheCheck(t *testing.T) {
	simulateWith(t, 1, 3, 4, func(c *cluster) {
		c.grow(2)
		allowChecks := func(u *Uploader, room int) {
			u.mu.Lock()
			defer u.mu.Unlock()
			for i := range c.nodes {
				u.colleague(c.log.Seat(i).Node).checks = maxChecksOfUploader - room
			}
		}
		c.prepare = func(u *Uploader) { allowChecks(u, 0) }
		c.start()
		first := c.nodes[0].main()
		time.Sleep(time.Second)
		first.mu.Lock()
		gone := c.membership.Index(first.cut.segments[0].offer.uploader())
		first.mu.Unlock()
		c.nodes[gone].stop()
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.Members = slices.Clone(c.membership.Members)
			c.member(gone).Standing = state.Released
		})
		time.Sleep(2 * idleTick)
		for _, n := range slices.Delete(slices.Clone(c.nodes), gone, gone+1) {
			allowChecks(n.main(), maxChecksOfUploader)
		}
		c.awaitArchived()
	})
}

// A change of members deals the pairs of a few hospitals anew.
func TestAPairThatNoLongerCountsIsCheckedAgainAndNotUploadedAgain(t *testing.T) {
	const segments = 12
	simulateWith(t, 2, 3, 4, func(c *cluster) {
		c.frozen = true
		c.start()
		c.grow(segments)
		time.Sleep(5 * time.Second)
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.Members = slices.Clone(c.membership.Members)
			a, b := &c.member(3).Enrolment, &c.member(4).Enrolment
			a.Hospital, b.Hospital = b.Hospital, a.Hospital
		})
		time.Sleep(time.Second)
		c.locked(func() { c.frozen = false })
		if c.awaitArchived(); c.mostUploads() != segments+1 {
			c.Errorf("%d segments took %d uploads", segments+1, c.mostUploads())
		}
	})
}
