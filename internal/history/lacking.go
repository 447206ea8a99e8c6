package history

import (
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The packs of a round are on a majority of its seats. So an acceptor with a limit on retention makes do with its
// share of the rounds in which it has had its seat: any majority of those seats has every pack, and the stores have them too.

// A share is the rounds of which an acceptor has its part.
type share struct {
	after   ledger.Height // the base of the first
	through ledger.Round
}

// sharesAfter returns the height above which this node has had an acceptor's seat in every round. It is cheap.
func (h *History) sharesAfter(status *paxos.Status) (after ledger.Height, seated bool) {
	if !status.Membership.HasArchive() || !status.Charter.Acceptors.Has(status.Seat) {
		h.stock.share.Store(nil)
		return 0, false
	}
	known, c := h.stock.share.Load(), status.Charter
	if known != nil && known.through == c.Round {
		return known.after, true
	}
	for known != nil && c.Base.Height > known.after {
		// A majority of a smaller group may have none of the seats that held a pack.
		earlier := h.config.Lineage.Charter(c.Base.Charter)
		if earlier == nil || !earlier.Acceptors.Has(status.Seat) || len(earlier.Acceptors)-earlier.Acceptors.Majority() >= status.Charter.Acceptors.Majority() {
			break
		}
		c = earlier
	}
	h.stock.share.Store(&share{c.Base.Height, status.Charter.Round})
	return c.Base.Height, true
}

// wanted returns the blocks below KeepFrom that an acceptor should hold whole, even if its disk is sound.
func (h *History) wanted(status *paxos.Status) disk.Range {
	wanted := h.retained(status)
	if after, seated := h.sharesAfter(status); seated && h.limited() {
		wanted.High = min(wanted.High, after)
	}
	return wanted
}

// rotten returns the retained blocks that may have lost a body to damage here. The node cannot tell what its share of them was.
func (h *History) rotten(status *paxos.Status) (blocks disk.Ranges) {
	for _, run := range h.packs.Damaged() {
		blocks = blocks.With(run.Overlap(h.retained(status)))
	}
	return blocks
}

// missing returns those of some blocks that are not whole here, and have not been given up.
func (h *History) missing(blocks disk.Ranges) disk.Ranges {
	if len(blocks) == 0 {
		return nil
	}
	if membership := h.config.Status().Membership; !membership.HasArchive() { // only a recovery writes blocks off then, and it has looked for them
		blocks = blocks.Minus(membership.Custody.Lost)
	}
	return blocks.Minus(*h.stock.forgone.Load()).Minus(h.whole())
}

// Lacks reports whether any of some blocks is not whole here. It is cheap.
func (h *History) Lacks(blocks disk.Ranges) bool { return len(h.missing(blocks)) > 0 }

// Lacking counts the blocks below KeepFrom that an acceptor must copy before the cluster is healthy. It is cheap.
func (h *History) Lacking() uint64 { return h.lacking(h.config.Status()).Count() }

// lacking returns the blocks that damage has cost. Unless the node keeps only a cache, it adds those of the earlier rounds.
func (h *History) lacking(status *paxos.Status) disk.Ranges {
	owed := h.rotten(status)
	if earlier := h.retained(status); !h.keepsCache(status) {
		earlier.High = min(earlier.High, status.Charter.Base.Height)
		owed = owed.With(earlier)
	}
	return h.missing(owed)
}

// keepsCache reports whether the node's copies below KeepFrom are a cache. The operator of a node with no limit wants every entry on it.
func (h *History) keepsCache(status *paxos.Status) bool {
	return h.limited() && status.Membership.HasArchive()
}

// LacksOnlyCopies reports whether the log has no archive, and this node lacks blocks that a write-off has passed. It is cheap.
func (h *History) LacksOnlyCopies() bool {
	status := h.config.Status()
	return !status.Membership.HasArchive() && (h.Lacks(disk.Ranges{}.With(h.retained(status))) || h.seeksLostOutlines())
}

// Restocking counts the blocks within an acceptor's retention of which it has not even a share. It is cheap.
// It counts those from KeepFrom up too, since KeepFrom may pass them before the count is used.
func (h *History) Restocking() uint64 {
	status := h.config.Status()
	if self := status.Membership.Member(h.config.Self); self == nil || !self.Acceptor || !status.Membership.HasArchive() {
		return 0
	}
	after, seated := h.sharesAfter(status)
	if !seated {
		after = status.Committed.Height
	}
	return h.missing(h.rotten(status).With(disk.Range{Low: h.retained(status).Low, High: after})).Count()
}

// HasEntries reports whether a block has packs, and whether all their bodies are on this disk.
func (h *History) HasEntries(height ledger.Height) (some, all bool) {
	b, err := h.store.ReadBlock(height)
	if err != nil {
		return false, false
	}
	return len(b.Packs) > 0, !slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return l.Body == nil && !h.packs.Has(&l.PackHeader) })
}
