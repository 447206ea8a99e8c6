package packer_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// sendWithNoLinks vouches for the entries before the stream.
func (c *cluster) sendWithNoLinks(m *packer.Packer, entries ...*ledger.Entry) *batch {
	b := &batch{cluster: c, stream: m.Open("pharmacy"), keepsNoLinks: true}
	b.add(entries...)
	return b
}

// call is a plain call, which gives no link and vouches for nothing.
func (c *cluster) call(m *packer.Packer, entries ...*ledger.Entry) []packer.Answer {
	var encoded [][]byte
	for _, e := range entries {
		encoded = append(encoded, ledger.Marshal(e))
	}
	answers, err := m.Append(c.Context(), "pharmacy", encoded, nil)
	c.must(err)
	return answers
}

// The log has one life of a writer. The other life has a different second entry, and the same third.
func TestNoEntryLandsBehindAnotherLifeOfItsWriter(t *testing.T) {
	type life = []*ledger.Entry
	answered := func(b *batch) func() bool {
		return func() bool { return len(b.stream.Ready()) > 0 }
	}
	for name, send := range map[string]func(*cluster, *packer.Packer, life) *batch{
		"with links": func(c *cluster, m *packer.Packer, other life) *batch { return c.send(m, other...) },
		"with a link, on another stream": func(c *cluster, m *packer.Packer, other life) *batch {
			c.send(m, other[:3]...).answers()
			return c.send(m, other[3])
		},
		"in one request": func(c *cluster, m *packer.Packer, other life) *batch { return c.sendWithNoLinks(m, other[1:]...) },
		"with links that the packer fills in": func(c *cluster, m *packer.Packer, other life) *batch {
			b := c.sendWithNoLinks(m, other[:2]...)
			c.waitFor("an answer", answered(b))
			b.add(other[2:]...)
			return b
		},
		"out of order": func(c *cluster, m *packer.Packer, other life) *batch {
			return c.sendWithNoLinks(m, other[2], other[1], other[3])
		},
		"in a later pack": func(c *cluster, m *packer.Packer, other life) *batch {
			var signed int
			c.do(func() { c.stalled, signed = true, len(c.signed) })
			b := c.sendWithNoLinks(m, other[1:3]...)
			c.waitFor("a pack", func() bool { return len(c.signed) > signed })
			b.add(other[3])
			c.do(func() { c.stalled = false })
			return b
		},
		"after the refusal": func(c *cluster, m *packer.Packer, other life) *batch {
			b := c.sendWithNoLinks(m, other[1])
			c.waitFor("the refusal", answered(b))
			b.add(other[2:]...)
			return b
		},
		"behind an invalid entry": func(c *cluster, m *packer.Packer, other life) *batch {
			return c.sendWithNoLinks(m, c.entry("w", 3, ""), other[3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			m := c.newPacker()
			c.send(m, c.entry("w", 1, "admit"), c.entry("w", 2, "morphine"), c.entry("w", 3, "check the last order")).positions()
			answers := send(c, m, life{
				c.entry("w", 1, "admit"), c.entry("w", 2, "warfarin"), c.entry("w", 3, "check the last order"), c.entry("w", 4, "dispense it"),
			}).answers()
			if err := answers[len(answers)-1].Err; !errors.Is(err, packer.ErrUnlinked) || c.end() != 3 {
				t.Errorf("the last entry got %v, and the log has %d entries", err, c.end())
			}
		})
	}
}

// Entry 2 came early, and was sent again in another call. Only a resend of both can show whether that was the same entry.
func TestAnEntryBehindOneThatCameEarlyIsToBeSentAgain(t *testing.T) {
	for second, want := range map[string]error{"morphine": nil, "warfarin": packer.ErrUnlinked} {
		t.Run(second, func(t *testing.T) {
			c := newCluster(t, 1)
			m := c.newPacker()
			b := c.sendWithNoLinks(m, c.entry("w", 2, "morphine"))
			c.waitFor("the gap", func() bool { return len(b.stream.Ready()) > 0 })
			c.sendWithNoLinks(m, c.entry("w", 1, "admit"), c.entry("w", 2, second)).positions()
			b.add(c.entry("w", 3, "dispense it"))
			err := b.answers()[1].Err
			if gap, _ := errors.AsType[*packer.GapError](err); gap == nil || gap.Next != 2 || c.end() != 2 {
				t.Fatalf("entry 3 got %v, and the log has %d entries", err, c.end())
			}
			if err := c.sendWithNoLinks(m, c.entry("w", 2, "morphine"), c.entry("w", 3, "dispense it")).answers()[1].Err; !errors.Is(err, want) {
				t.Errorf("behind %s, the resend got %v, want %v", second, err, want)
			}
		})
	}
}

// The last call is the same, byte for byte, as the next one of the life that the log has.
func TestANewCallWithNoLinkIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	admit, morphine, warfarin := c.entry("w", 1, "admit"), c.entry("w", 2, "morphine"), c.entry("w", 2, "warfarin")
	c.must(c.call(m, admit, morphine)[1].Err)
	if err := c.call(m, warfarin)[0].Err; !errors.Is(err, packer.ErrConflict) {
		t.Fatalf("a second entry 2 got %v", err)
	}
	for name, before := range map[string][]*ledger.Entry{
		"alone": nil, "behind a conflict": {warfarin}, "behind a resend": {morphine}, "out of order": {warfarin, admit},
	} {
		err := c.call(m, append(before, c.entry("w", 3, "dispense it"))...)[len(before)].Err
		if !errors.Is(err, packer.ErrNoLink) || !strings.Contains(err.Error(), "has no link") || c.end() != 2 {
			t.Errorf("%s, it got %v, and the log has %d entries", name, err, c.end())
		}
	}
}

// Every node reads each run of a pack, though it takes none of them.
func TestEntriesWithNoLinkAreRefusedInOneRun(t *testing.T) {
	c := newCluster(t, 1)
	m, orders := c.newPacker(), c.orders("w", 1, 100, 10)
	c.must(c.call(m, orders[0])[0].Err)
	for i, a := range c.call(m, orders[1:]...) {
		if !errors.Is(a.Err, packer.ErrNoLink) || c.end() != 1 {
			t.Fatalf("entry %d got %v, and the log has %d entries", i+2, a.Err, c.end())
		}
	}
	c.leader.Lock()
	defer c.leader.Unlock()
	for _, block := range c.leader.Blocks {
		for _, summary := range block.Summaries {
			if len(summary.Runs) > 1 {
				t.Fatalf("a pack has %d runs", len(summary.Runs))
			}
		}
	}
}

func TestEachAnswerGivesTheNextLinkUnlessItsEntryHadNone(t *testing.T) {
	c := newCluster(t, 1)
	m, orders := c.newPacker(), c.orders("w", 1, 300, 10<<10)
	c.call(m, orders[:10]...)
	for i, a := range c.call(m, orders[5:10]...) {
		c.must(a.Err)
		if position, _ := a.Position(); position != ledger.Position(5+i) || a.Link != 0 {
			t.Errorf("a resend of entry %d with no link got position %d and link %v", 6+i, position, a.Link)
		}
	}
	var link ledger.WriterLink
	for i, a := range c.call(m, orders...) { // a resend with more behind it, in several packs
		if link = link.Add(ledger.LeafHash(ledger.Marshal(orders[i]))); a.Err != nil || a.Link != link {
			t.Fatalf("entry %d got %v and link %v, want %v", i+1, a.Err, a.Link, link)
		}
	}
}

func TestAWriterMayKeepItsLinkOnlyAtTimes(t *testing.T) {
	c := newCluster(t, 1)
	m, orders := c.newPacker(), c.orders("w", 1, 300, 10<<10)
	c.sendWithNoLinks(m, orders[:10]...).positions()
	c.sendWithNoLinks(m, orders[5:200]...).positions() // a resend with more behind it, in several packs
	if positions := c.send(m, orders...).positions(); positions[299] != 299 {
		t.Errorf("the last entry is at %d", positions[299])
	}
}

func TestALinkThatTheLogIsKnownToHaveIsLeftOut(t *testing.T) {
	c := newCluster(t, 1)
	b := c.send(c.newPacker(), c.entry("w", 1, "one"))
	c.waitFor("the answer", func() bool { return len(b.stream.Ready()) > 0 })
	b.add(c.entry("w", 2, "two"))
	b.wantPositions(0, 1)
	c.leader.Lock()
	defer c.leader.Unlock()
	for _, block := range c.leader.Blocks {
		for _, summary := range block.Summaries {
			if run := summary.Runs[0]; run.Writer == pack.HashWriter("w") && run.Before != 0 {
				t.Errorf("the run from %d gives a link", run.First)
			}
		}
	}
}

func TestAStreamRemembersOnlySoManyFailedWriters(t *testing.T) {
	c := newCluster(t, 1)
	stream := c.newPacker().Open("pharmacy")
	defer stream.Close()
	for i := range 10_000 {
		if stream.Send(t.Context(), [][]byte{ledger.Marshal(c.entry(fmt.Sprint(i), 1, ""))}, nil) != nil {
			return
		}
	}
	t.Error("the stream goes on")
}

// Each pack here is a round trip to the log.
func TestTwoCopiesOfABacklogWithNoLinksDoNotGoOneEntryAtATime(t *testing.T) {
	for name, closes := range map[string]bool{"the first stream is closed": true, "both are open": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			m, orders := c.newPacker(), c.orders("w", 1, 64, 100)
			c.send(m, orders[0]).positions()

			// Both packs begin with a resend, so the rest of each comes back.
			var before int
			c.do(func() { c.stalled, before = true, len(c.signed) })
			first := c.sendWithNoLinks(m, orders...)
			c.waitFor("a pack", func() bool { return len(c.signed) > before })
			second := c.sendWithNoLinks(m, orders...)
			c.waitFor("another", func() bool { return len(c.signed) > before+1 })
			if closes {
				first.stream.Close()
			}
			c.do(func() { c.stalled = false })

			for i, position := range second.positions() {
				if position != ledger.Position(i) {
					t.Fatalf("entry %d is at %d", i+1, position)
				}
			}
			if !closes {
				first.positions()
			}
			c.do(func() {
				if packs := len(c.signed) - before; packs > 8 {
					t.Errorf("%d entries took %d packs", len(orders), packs)
				}
			})
		})
	}
}
