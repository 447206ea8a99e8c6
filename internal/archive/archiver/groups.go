package archiver

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/ledger"
)

// Reading returns what the stores have shown this process of its disk's age.
func (a *Archiver) Reading() paxos.Reading {
	verdict := a.outcome.Load().verdict
	return paxos.Reading{Pending: !verdict.MayRecall, Later: verdict.Later}
}

// performOnGroups does one of the machine's tasks on groups/.
func (s *store) performOnGroups(ctx context.Context, task custody.Task) (custody.Groups, error) {
	if task.Kind == custody.FindLater {
		marker, search, err := s.work.FindLaterRound(ctx, task.Marker, task.Round, task.Era, task.Blocks.Low)
		return custody.Groups{Marker: marker, Found: search.Found, Later: search.Later, Unproven: errors.Is(err, archive.ErrUnproven)}, err
	}
	has, err := s.work.HasRound(ctx, task.Marker, task.Round, task.Blocks.Low)
	if err == nil && !has && task.Kind == custody.KeepRound {
		if err = s.putRound(ctx, task.Marker); err == nil {
			has, err = s.work.HasRound(ctx, task.Marker, task.Round, task.Blocks.Low)
		}
	}
	return custody.Groups{Found: has}, err
}

// putRound stores the round of this node's last committed block.
func (s *store) putRound(ctx context.Context, marker ledger.Hash) error {
	status := s.archiver.config.Status()
	if status.Certificate == nil {
		return fmt.Errorf("this node has no certificate of block %d", status.Committed.Height)
	}
	return s.work.PutRound(ctx, marker, &ledger.Proposal{Header: status.Committed, Signature: status.Signature}, status.Certificate)
}

// eraBegan returns the first block of a round's era.
func (a *Archiver) eraBegan(round ledger.Round) ledger.Height {
	if recovery := a.config.Lineage.Recovery(round.Generation.Era()); recovery != nil {
		return recovery.Base.Height + 1
	}
	return 1
}
