package node

import (
	"context"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/custody"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/ledger"
)

// openArchive makes the keeper, if the log has an archive, and gives the history both.
func (n *node) openArchive(c *history.Config) (err error) {
	if n.config.Archive == "" {
		return nil
	}
	if c.Archive, err = archive.Open(n.config.Archive, n.lineage.ID()); err != nil {
		return err
	}
	n.keeper = custody.New(custody.Config{
		Archive: c.Archive, Lineage: n.lineage, Key: n.config.Credentials.PrivateKey, Discard: n.config.Discard, Logger: n.log,
		Status: n.status.Load, Outline: n.store.ReadBlock, Proposal: n.store.Proposal, SpareIn: n.gather.SpareIn, SpareOut: n.gather.SpareOut,
		Send: func(to ledger.Key, frame []byte) { n.network.Send(to, peer.Custody, frame) },
		Read: func(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
			return n.history.ReadFromNodes(ctx, from, maxBytes)
		},
	})
	c.Custody = n.keeper
	return nil
}

// withCustody adds to a holding what the archive lets this node do without.
func (n *node) withCustody(h paxos.Holding) paxos.Holding {
	if n.keeper != nil {
		standing := n.keeper.Standing()
		h.Dispensable, h.Archive, h.ArchiveFault = max(h.Dispensable, standing.Below), standing.Marker, standing.Faulty
	}
	return h
}

// archiveStatus returns nil unless this node takes part in archiving.
func (n *node) archiveStatus() *api.ArchiveStatus {
	if n.keeper == nil || !n.keeper.Standing().InCrew {
		return nil
	}
	lag := uint64(n.keeper.Standing().Lag.Milliseconds()) //nolint:gosec // not negative
	return &api.ArchiveStatus{LagMs: lag, KeepFromHeight: uint64(n.Status().Membership.KeepFrom), Caveats: n.keeper.Caveats()}
}

func (n *node) archiveProblems() (problems []string) {
	if n.keeper != nil {
		for _, problem := range n.keeper.Problems() {
			problems = append(problems, n.config.Name+": "+problem)
		}
	}
	return problems
}
