package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// lossFlags are those by which the operator says what a recovery must keep, and what it may give up.
type lossFlags struct {
	r        *setup.Restoration
	evidence []string
}

func addLossFlags(cmd *cobra.Command, r *setup.Restoration) *lossFlags {
	f := &lossFlags{r: r}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.evidence, "evidence", nil, "`SOURCE`s that prove blocks committed: receipts, clients' PROFILE.kept folders, evidence bundles, or folders of those; operators' kept folders also show revocations")
	flags.DurationVar(&r.GiveUp, "give-up", 0, "give up at most this much of the log that is known to have been committed")
	// Keeps what follows a hole. Off, since the log then answers for nothing before the hole; turn it on when no survivor can fill it. No gain was measured.
	// See journal/design/last-resort.md.
	flags.BoolVar(&r.DeclareLost, "declare-lost", false, "go on from the last block known, and declare lost the entries before it that do not survive")
	// Lets an era begin where a plain start is stuck. Off, since that start keeps entries which a recovery gives up; turn it on once the start has failed.
	// See journal/design/kept-or-listed.md.
	flags.BoolVar(&r.GiveUpPending, "give-up-pending", false, "give up pending entries that have no certificate, though the folders are those of most acceptors, or their kept certificates are damaged")
	flags.UintSliceVar(&r.Unused, "unused", nil, "the `ERA`s that were signed and never given to any node or client, so that what they gave up may be kept")
	flags.Uint64Var(&r.BackTo, "back-to", 0, "go on from the base of this `ERA`, if nothing of it is left and the survivors go beyond that base")
	// Saves the hours that a very large archive takes to list. Off, since every reader must then doubt the whole log; turn it on if the log cannot wait.
	// See journal/bugs/recovery/bug-unfinished-search-for-a-fork.md.
	flags.DurationVar(&r.Search.For, "search-for", 0, "search the archive for a second branch for only this long, and tell readers that the log may have forked if that is too short (default: search all of it)")
	r.Search.Slow = func(left ledger.Height) {
		cli.Progress(cmd, "Searching the archive for a second branch: %d blocks are left. If the log cannot wait, see --search-for.", left)
	}
	return f
}

// readEvidence fills in the restoration's evidence. Damage may hide how far the log went, so only the operator may pass over it.
func (f *lossFlags) readEvidence(cmd *cobra.Command, log ledger.Hash) error {
	if f.r.GiveUp < 0 || f.r.Search.For < 0 {
		return cli.Usagef("--search-for and --give-up must not be negative")
	}
	s := &sources{cmd: cmd, flags: flagsOf(cmd), log: log, each: f.r.Evidence.Add, needsRecords: true}
	s.revocations = func(note *kept.Revocation) { f.r.Revocations = append(f.r.Revocations, note) }
	s.read(f.evidence)
	if s.failed == nil && s.damaged != nil && !f.r.DeclareLost {
		return fmt.Errorf("%w. To count its sound records, and give up whatever the rest proved, add --declare-lost", s.damaged)
	}
	return s.failed
}
