package state

import (
	"iter"
	"slices"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// This file says which pairs of entries become records of the table in links.go.

// pairOf returns the link or undo that a run asks for, with no place yet. Keys is the run's.
// The odd sequence number keeps the halves of two pairs that a packer has split from passing for one.
func pairOf(run *pack.Run, keys []pack.Key) (link Link, isPair bool) {
	if run.Count != 2 || run.First%2 == 0 || keys[0].Kind < pack.Conditional || keys[1].Kind < pack.Conditional {
		return link, false
	}
	flags := keys[0].Mark.Flags()
	link = Link{Keys: [2]pack.KeyHash{keys[0].Hash, keys[1].Hash}, Undo: flags == ledger.WholeChart|ledger.Parts}
	return link, flags == keys[1].Mark.Flags() && (link.Undo || flags == ledger.WholeChart|ledger.Joins)
}

const blockTimeOfADay = uint64(24 * time.Hour / time.Millisecond)

func dayOf(blockTime uint64) uint64 { return blockTime / blockTimeOfADay }

// placePair gives positions to both entries of a link or an undo, or to neither.
func (l *lister) placePair(index uint64, keys []pack.Key, link Link, linker string) {
	reason, detail := l.judgePair(index, keys, link, linker)
	if reason != 0 {
		l.skip(index, 2, reason, detail)
		return
	}
	if !l.settling {
		link.Position, link.Height = l.next, l.height
		l.Links = l.Links.with(link, linker, dayOf(l.time))
	}
	for _, key := range link.Keys {
		l.Keys.add(key, l.next)
		l.next++
	}
}

func (l *lister) judgePair(index uint64, keys []pack.Key, link Link, linker string) (ledger.Reason, uint64) {
	if l.asListed != nil {
		return l.asListed(index)
	}
	allowed := l.Membership.Linker(linker)
	if l.Membership.Protocol < ledger.Protocol9 {
		return ledger.BadMark, uint64(ledger.OutsideTheLog)
	} else if allowed == nil {
		return ledger.BadMark, uint64(ledger.NoLinker)
	}
	for i := range keys {
		if reason, detail := l.judgeChart(&keys[i]); reason != 0 {
			return reason, detail
		}
	}
	fault, fits := l.Links.fits(link)
	switch {
	case !fits:
	case link.Undo: // no limit keeps a wrong link in force
		return 0, 0
	case l.Links.madeBy(linker, dayOf(l.time)) >= allowed.PerDay:
		fault = ledger.LinksUsedUp
	case l.Links.joins >= MaxLinks:
		fault = ledger.LinksFull
	default:
		return 0, 0
	}
	return ledger.BadMark, uint64(fault)
}

// fits reports whether a record would leave the table's invariant whole: an undo has its link, and the links form trees of bounded size.
func (t *Links) fits(link Link) (ledger.MarkFault, bool) {
	switch a, b := link.Keys[0], link.Keys[1]; {
	case link.Undo:
		return ledger.NoSuchLink, slices.Contains(t.Neighbours(nil, a, Latest), b)
	case slices.Contains(t.Chart(nil, a, Latest), b):
		return ledger.OneChart, false
	default:
		return ledger.ChartTooLarge, len(t.Chart(t.Chart(nil, a, Latest), b, Latest)) <= ledger.MaxChartKeys
	}
}

// Links returns the links and undos that took positions in the block, in order, each with its linker's name.
func (b *Block) Links() iter.Seq2[Link, string] {
	return func(yield func(Link, string) bool) {
		first := b.First
		for i := range b.Packs {
			listing, summary := &b.Packs[i], b.Summaries[i]
			var index uint64
			for j := range summary.Runs {
				run := &summary.Runs[j]
				if link, isPair := pairOf(run, summary.Keys[index:]); isPair {
					offset, skip := listing.Skips.Find(index)
					link.Position, link.Height = first+ledger.Position(offset), b.Height
					if skip == nil && !yield(link, LinkerName(listing.Signer.Hospital, summary.Systems[run.System])) {
						return
					}
				}
				index += run.Count
			}
			first += ledger.Position(listing.Taken())
		}
	}
}
