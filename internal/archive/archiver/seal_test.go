package archiver

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

var firstTile = archive.TileOf(1)

const oldReplicas = 8

// oldLog has a whole tile, and a few blocks more.
var oldLog = sync.OnceValue(func() *ledgertest.Log {
	log := ledgertest.New(1, 3, oldReplicas)
	for log.Head().Height < firstTile.High+10 {
		log.Append()
	}
	return log
})

// simulateOld runs a test on three acceptors and a replica, whose log has discarded a whole tile before it had an archive. So only the nodes have those headers.
func simulateOld(t *testing.T, test func(c *cluster)) {
	log := oldLog().Fork()
	simulateAt(t, ledger.Protocol7, 3, oldReplicas, func(c *cluster) {
		for i := 4; i < len(c.nodes); i++ {
			c.member(i).HasArchive = false
		}
		c.log, c.nodes, c.trusted = log, c.nodes[:4], true
		marker := c.record()
		c.membership.ArchivedFrom = firstTile.High + 1
		_, err := c.open().Put(c.Context(), marker, log.Lineage, archive.Spans{*log.Span(firstTile.High+1, c.top())})
		c.must(err)
		test(c)
	})
}

func (c *cluster) awaitSealed() {
	c.Helper()
	c.await("EvidenceFrom passes the tile", func() bool { return c.custody().EvidenceFrom > firstTile.High })
}

// unsealed returns the headers of the first tile that no sealed object has just as the nodes do.
func (c *cluster) unsealed() disk.Ranges {
	holes := disk.Ranges{firstTile}
	for name, err := range c.open().SealedIn(c.Context(), firstTile) {
		c.must(err)
		e, err := c.open().GetSealed(c.Context(), name)
		c.locked(func() {
			if err == nil && !e.Bare() && !slices.ContainsFunc(e.Proposals, func(p ledger.Proposal) bool { return p != c.log.Block(p.Height).Proposal }) {
				holes = holes.Without(name.Range)
			}
		})
	}
	return holes
}

func TestATileIsSealedOnceAndMendedFromEvidence(t *testing.T) {
	simulateOld(t, func(c *cluster) {
		c.archiveQuietly(c.top())
		c.membership.ArchivedFrom = firstTile.High + 1 // which spares the scrub the segments
		c.start()
		replica := c.nodes[3]
		if below := replica.ReleaseEvidence(c.Context(), firstTile); below > 1 {
			c.Fatalf("with nothing sealed, it may drop the headers below %d", below)
		}
		c.awaitSealed()
		objects := c.objects(archive.Headers)
		if below := replica.ReleaseEvidence(c.Context(), disk.Range{Low: 1, High: c.top()}); below != firstTile.High+1 || len(objects) != 1 || len(c.unsealed()) > 0 {
			c.Fatalf("it may drop the headers below %d, and the archive has %v", below, objects)
		}

		c.locked(func() { c.evidenceFrom = firstTile.High + 1 })
		c.flipBit(objects[0])
		c.await("the scrub has mended the rot", func() bool { time.Sleep(choreEvery); return len(c.unsealed()) == 0 })

		c.removeAll(archive.Evidence)
		c.removeAll(archive.Outlines)
		want, err := c.proposal(700)
		c.must(err)
		got, err := archive.NewReader(c.open(), c.log.Lineage.Branch()).Proposals(c.Context(), want.Hash(), []ledger.Height{700, 5})
		if err != nil || len(got) != 2 || got[0] != *want || got[1].Height != 5 {
			c.Errorf("with only the sealed headers left, a reader gives %d: %v", len(got), err)
		}
	})
}

func TestNoHeaderIsDroppedWhileASealedObjectIsMissing(t *testing.T) {
	simulateOld(t, func(c *cluster) {
		c.start()
		c.awaitSealed()
		c.locked(func() { c.evidenceFrom = firstTile.High + 1 })
		object := c.objects(archive.Headers)[0]
		c.must(os.Rename(object, c.dir+"/backup"))
		if below := c.nodes[3].ReleaseEvidence(c.Context(), firstTile); below > 1 || !c.nodes[3].says("lost the sealed headers") {
			c.Fatalf("it may drop the headers below %d, and says %v", below, c.nodes[3].Problems())
		}
		c.await("the log has the damage", func() bool { return len(c.custody().Damaged) > 0 })
		if time.Sleep(5 * time.Second); c.nodes[1].Sound() || len(c.custody().Damaged) == 0 {
			c.Fatal("the archive passes for sound")
		}
		c.must(os.Rename(c.dir+"/backup", object))
		c.await("all is well", func() bool {
			return c.nodes[1].Sound() && c.nodes[3].ReleaseEvidence(c.Context(), firstTile) > firstTile.High
		})
	})
}

func TestHeadersAreNotLeftWhereALiarCouldEraseThem(t *testing.T) {
	for name, arrange := range map[string]func(*cluster){
		"the store allows deletes": func(c *cluster) { c.trusted = false },
		"entries are discarded":    func(c *cluster) { c.discard = true },
		"there are two hospitals": func(c *cluster) {
			c.member(2).Enrolment.Hospital, c.member(3).Enrolment.Hospital = c.member(0).Enrolment.Hospital, c.member(1).Enrolment.Hospital
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOld(t, func(c *cluster) {
				arrange(c)
				c.start()
				if time.Sleep(2 * blindTurn); c.custody().EvidenceFrom != 1 || len(c.objects(archive.Headers)) > 0 {
					c.Errorf("EvidenceFrom is %d, and the archive has %v", c.custody().EvidenceFrom, c.objects(archive.Headers))
				}
			})
		})
	}
}

func TestAFalseSealedObjectDoesNotCount(t *testing.T) {
	for name, falsify := range map[string]func(*cluster, *blockstore.Evidence){
		"a signature is spoilt":     func(_ *cluster, e *blockstore.Evidence) { e.Proposals[5].Signature[0] ^= 1 },
		"certificates are left out": func(_ *cluster, e *blockstore.Evidence) { e.Certificates = nil },
		"it ends on another branch": func(c *cluster, e *blockstore.Evidence) {
			last := &e.Proposals[len(e.Proposals)-1]
			last.Time++
			*last = c.log.Propose(last.Header)
			e.Certificates = e.Certificates[:len(e.Certificates)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOld(t, func(c *cluster) {
				e, err := c.evidence(firstTile)
				c.must(err)
				claimed := e.Proposals[len(e.Proposals)-1].Hash()
				falsify(c, e)
				name, err := c.open().PutSealed(c.Context(), c.membership.Archive, e)
				c.must(err)
				c.start(0, 1, 2)
				c.lie(liar, func() []word {
					asked := state.Finding{Fact: state.Sealed, Blocks: firstTile}
					return []word{{Finding: asked, Object: name, Last: claimed, Wrote: true}, {Finding: asked}}
				})
				if c.awaitSealed(); len(c.unsealed()) > 0 {
					c.Errorf("EvidenceFrom has passed %v, which are not sealed", c.unsealed())
				}
			})
		})
	}
}

func TestASealNeedsTheWordOfThreeHospitals(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 2, func(c *cluster) {
		c.member(4).Enrolment.Hospital = c.member(0).Enrolment.Hospital
		hash := c.log.Block(1).Hash()
		wrote, read := word{Last: hash, Wrote: true}, word{Last: hash}
		other := word{Last: ledger.Hash{1}}
		for name, story := range map[string]struct {
			words     map[int]word
			confirmed bool
		}{
			"a writer and two readers":         {map[int]word{0: wrote, 1: read, 3: read}, true},
			"a writer and one reader":          {map[int]word{0: wrote, 1: read}, false},
			"a writer that calls itself none":  {map[int]word{0: read, 1: read}, false},
			"a reader of the writer's own":     {map[int]word{0: wrote, 1: read, 4: read}, false},
			"a reader that refuses":            {map[int]word{0: wrote, 1: read, 3: {}}, false},
			"a reader that saw another header": {map[int]word{0: wrote, 1: read, 3: other}, false},
			"three of another branch":          {map[int]word{0: other, 1: other, 3: other}, false},
		} {
			o := &sealed{words: map[ledger.Key]word{}}
			for i, w := range story.words {
				o.words[c.key(i)] = w
			}
			if got := c.keeper(2).confirmed(archive.Name{Range: disk.Range{Low: 1, High: 1}}, o); got != story.confirmed {
				c.Errorf("%s: confirmed is %v", name, got)
			}
		}
	})
}

func TestAGapsHeadersAreSealedIfAnyNodeHasThem(t *testing.T) {
	gap := disk.Range{Low: 100, High: 120}
	for name, story := range map[string]struct{ has, away bool }{
		"no node has them": {}, "a replica has them": {has: true}, "a replica that is away has them": {has: true, away: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOld(t, func(c *cluster) {
				c.prepare = func(k *Keeper) {
					if !story.has || k.self != c.key(3) {
						k.config.Proven = func() disk.Ranges { return c.proven().Without(gap) }
					}
				}
				c.start(0, 1, 2)
				if !story.has {
					c.await("the leader says why nothing is sealed", func() bool { return c.nodes[0].says("no node can seal the headers of " + gap.String()) })
				}
				if !story.away {
					c.start(3)
					c.marker()
				}
				if c.custody().EvidenceFrom != 1 && len(c.unsealed()) > 0 {
					c.Fatal("EvidenceFrom has passed a gap that is not declared")
				}
				c.locked(func() { c.commit(state.Finding{Fact: state.Lost, Blocks: gap}) })
				c.awaitSealed()
				if story.away { // and a false object claims them
					e, err := c.evidence(gap)
					c.must(err)
					e.Proposals[0].Signature[0] ^= 1
					_, err = c.open().PutSealed(c.Context(), c.marker(), e)
					c.must(err)
					c.start(3)
				}
				if holes := c.unsealed(); (len(holes) == 0) != (story.has && !story.away) {
					c.Fatalf("EvidenceFrom has passed, and %v are not sealed", holes)
				}
				c.await("the replica may drop its headers", func() bool { return c.nodes[3].ReleaseEvidence(c.Context(), firstTile) > firstTile.High })
				if holes := c.unsealed(); story.has && len(holes) > 0 || !story.has && !slices.Equal(holes, disk.Ranges{gap}) {
					c.Errorf("%v are not sealed", holes)
				}
			})
		})
	}
}
