package node

import (
	"math"

	"example.com/kestrel/internal/consensus/paxos"
)

// holding says what this node can be counted on for: the history knows of its outlines, and the body fetcher of its bodies.
func (n *node) holding() paxos.Holding {
	progress := n.replicator.BodyFetcher.Progress()
	h := n.withRoom(n.withArchive(n.replicator.History.Holding()))
	h.Restocking = n.replicator.History.Restocking()
	h.Inheriting = n.inheriting() || n.replicator.History.LacksOnlyCopies()
	outlines := h.Through
	h.Reach = n.replicator.BodyFetcher.Reach()
	if outlines == 0 {
		return h
	}
	h.From, h.Through = n.replicator.BodyFetcher.Whole()
	h.Through = min(h.Through, outlines)
	h.Synced = outlines
	// A former acceptor keeps its old bodies, and fetches no new ones.
	membership := n.Status().Membership
	self := membership.Member(n.seat.Node)
	if !n.config.HasStores() && h.Through >= membership.KeepFrom && (self == nil || self.Acceptor || !self.Matchmaker) {
		h.Synced = h.Through
	}
	h.Due = min(progress.Due, outlines)
	h.Behind = progress.Behind
	h.CopyTime = progress.Left
	if h.Lacking > 0 {
		h.CopyTime += n.replicator.History.RestockTime() // they share the background rate
	}
	return h
}

// withArchive adds to a holding what the archive lets this node do without.
func (n *node) withArchive(h paxos.Holding) paxos.Holding {
	history := n.replicator.History
	if n.archiver != nil {
		standing := n.archiver.Standing()
		h.Dispensable = max(h.Dispensable, standing.Below)
		h.Archive = standing.Marker
		h.ArchiveFault = standing.Faulty
		h.CutOff = standing.CutOff
	} else {
		h.ArchiveFault = n.Status().Membership.HasArchive() && !n.scoped()
	}
	h.ArchiveFault = h.ArchiveFault || history.CutsOff() // which no copying can mend
	h.Unsure = history.LacksLastCopies() || n.archiver != nil && n.archiver.LacksKeys()
	h.Lacking = history.Lacking()
	h.Oldest = history.Oldest()
	return h
}

// withReading has a leaver that has lost its seat say how far it has read back what it holds, until the log lists its stores.
func (n *node) withReading(h paxos.Holding) paxos.Holding {
	switch status := n.Status(); {
	case !status.Membership.ReadsBack() || !status.Membership.HasArchive():
		return h
	case !status.IsLeaver() || status.Charter.Acceptors.Has(status.Seat):
		return h
	case n.archiver == nil && (n.config.GatewayOnly || n.scoped()): // nobody counts on its copy
		return h.WithReadBelow(math.MaxUint64)
	case n.archiver == nil: // it has dropped nothing, and its status says that it needs an address
		return h.WithReadBelow(0)
	}
	return h.WithReadBelow(n.archiver.ReadBelow())
}
