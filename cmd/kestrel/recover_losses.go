package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// lossFlags are those by which the operator says what a recovery must keep, and what it may give up.
type lossFlags struct {
	r        *setup.Restoration
	evidence []string
}

func addLossFlags(cmd *cobra.Command, r *setup.Restoration, giveUp time.Duration) *lossFlags {
	f := &lossFlags{r: r}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.evidence, "evidence", nil, "`SOURCE`s that prove blocks committed: receipts, clients' PROFILE.kept folders, evidence bundles, or folders of those")
	flags.DurationVar(&r.GiveUp, "give-up", giveUp, "give up at most this much of the log that is known to have been committed")
	// Keeps what follows a hole. Off, since the log then answers for nothing before the hole; turn it on when no survivor can fill it. No gain was measured.
	// See journal/design/last-resort.md.
	flags.BoolVar(&r.DeclareLost, "declare-lost", false, "go on from the last block known, and declare lost the entries before it that do not survive")
	return f
}

// readEvidence fills in the restoration's evidence. Damage may hide how far the log went, so only the operator may pass over it.
func (f *lossFlags) readEvidence(cmd *cobra.Command, log ledger.Hash) error {
	if f.r.GiveUp < 0 {
		return cli.Usagef("--give-up must not be negative")
	}
	s := &sources{cmd: cmd, flags: new(clientFlags), log: log, each: f.r.Evidence.Add, needsRecords: true}
	s.read(f.evidence)
	if s.failed == nil && s.damaged != nil && !f.r.DeclareLost {
		return fmt.Errorf("%w. To count its sound records, and give up whatever the rest proved, add --declare-lost", s.damaged)
	}
	return s.failed
}
