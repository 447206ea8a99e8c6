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

func (c *cluster) sendWithNoLinks(m *packer.Packer, entries ...*ledger.Entry) *batch {
	b := &batch{cluster: c, stream: m.Open("pharmacy"), keepsNoLinks: true}
	b.add(entries...)
	return b
}

// sendWithFirstLink leaves the packer to fill in all links but the first.
func (c *cluster) sendWithFirstLink(m *packer.Packer, entries ...*ledger.Entry) *batch {
	b := c.send(m, entries[0])
	b.keepsNoLinks = true
	b.add(entries[1:]...)
	return b
}

func lacksLink(err error) bool {
	return errors.Is(err, ledger.ErrEntry) && strings.Contains(err.Error(), "has no link")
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
		"in one request": func(c *cluster, m *packer.Packer, other life) *batch { return c.sendWithNoLinks(m, other...) },
		"in a later pack": func(c *cluster, m *packer.Packer, other life) *batch {
			var signed int
			c.do(func() { c.stalled, signed = true, len(c.signed) })
			b := c.sendWithFirstLink(m, other[1:3]...)
			c.waitFor("a pack", func() bool { return len(c.signed) > signed })
			b.add(other[3])
			c.do(func() { c.stalled = false })
			return b
		},
		"after the refusal": func(c *cluster, m *packer.Packer, other life) *batch {
			b := c.sendWithFirstLink(m, other[1])
			c.waitFor("the refusal", answered(b))
			b.add(other[2:]...)
			return b
		},
		"behind an invalid entry": func(c *cluster, m *packer.Packer, other life) *batch {
			return c.sendWithFirstLink(m, c.entry("w", 3, ""), other[3])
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

// Entry 2 came early, and was sent again in another call. The link of entry 3 shows whether that was the same entry.
func TestAnEntryBehindOneThatCameEarlyLandsOnlyBehindThatOne(t *testing.T) {
	for second, want := range map[string]error{"morphine": nil, "warfarin": packer.ErrUnlinked} {
		t.Run(second, func(t *testing.T) {
			c := newCluster(t, 1)
			m, admit := c.newPacker(), c.entry("w", 1, "admit")
			c.links[turn{"w", 2}] = ledger.WriterLink(0).Add(ledger.LeafHash(ledger.Marshal(admit)))
			b := c.sendWithFirstLink(m, c.entry("w", 2, "morphine"))
			c.waitFor("the gap", func() bool { return len(b.stream.Ready()) > 0 })
			c.sendWithNoLinks(m, admit, c.entry("w", 2, second)).positions()
			b.add(c.entry("w", 3, "dispense it"))
			if err := b.answers()[1].Err; !errors.Is(err, want) || (c.end() == 3) != (want == nil) {
				t.Errorf("entry 3 got %v, want %v, and the log has %d entries", err, want, c.end())
			}
		})
	}
}

// The last call is the same, byte for byte, as the next one of the life that the log has.
func TestANewCallWithNoLinkIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.sendWithNoLinks(m, c.entry("w", 1, "admit"), c.entry("w", 2, "morphine")).positions()
	if err := c.sendWithNoLinks(m, c.entry("w", 2, "warfarin")).answers()[0].Err; !errors.Is(err, packer.ErrConflict) {
		t.Fatalf("a second entry 2 got %v", err)
	}
	dispense := c.entry("w", 3, "dispense it")
	for name, entries := range map[string][]*ledger.Entry{
		"alone":             {dispense},
		"behind a conflict": {c.entry("w", 2, "warfarin"), dispense},
		"behind a resend":   {c.entry("w", 2, "morphine"), dispense},
		"out of order":      {c.entry("w", 2, "warfarin"), c.entry("w", 1, "admit"), dispense},
	} {
		if err := c.sendWithNoLinks(m, entries...).answers()[len(entries)-1].Err; !lacksLink(err) || c.end() != 2 {
			t.Errorf("%s, it got %v, and the log has %d entries", name, err, c.end())
		}
	}
}

func TestEachAnswerGivesTheNextLinkUnlessItsEntryHadNone(t *testing.T) {
	c := newCluster(t, 1)
	m, orders := c.newPacker(), c.orders("w", 1, 300, 10<<10)
	c.sendWithNoLinks(m, orders[:10]...).positions()
	for i, a := range c.sendWithNoLinks(m, orders[5:10]...).answers() {
		if position, _ := a.Position(); position != ledger.Position(5+i) || a.Link != 0 {
			t.Errorf("a resend of entry %d with no link got position %d and link %v", 6+i, position, a.Link)
		}
	}
	var link ledger.WriterLink
	for i, a := range c.sendWithNoLinks(m, orders...).answers() { // a resend with more behind it, in several packs
		if link = link.Add(ledger.LeafHash(ledger.Marshal(orders[i]))); a.Err != nil || a.Link != link {
			t.Fatalf("entry %d got %v and link %v, want %v", i+1, a.Err, a.Link, link)
		}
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

// The first writer is forgotten, so its next entry must bring a link.
func TestAStreamRemembersOnlySoManyWriters(t *testing.T) {
	c := newCluster(t, 1)
	b := c.sendWithNoLinks(c.newPacker(), c.entry("w", 1, "admit"))
	c.waitFor("the answer", func() bool { return len(b.stream.Ready()) > 0 })
	for i := range 10_000 {
		b.add(c.entry(fmt.Sprint(i), 1, ""))
	}
	b.add(c.entry("w", 2, "morphine"))
	if err := b.answers()[10_001].Err; !lacksLink(err) {
		t.Errorf("it got %v", err)
	}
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
