package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/longaudit"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func auditCommand() *cobra.Command {
	var genesisPath, out, pagePath string
	var follow followFlags
	var flags clientFlags
	var blocks ranges.Range
	var nodeTimeout time.Duration
	var quick, whole bool
	cmd := &cobra.Command{
		Use:   "audit --genesis FILE --out PROOF SOURCE...",
		Short: "Look for a fork in evidence, and prove who caused it",
		Long: "Look for a fork in evidence, and prove who caused it. No source has to be trusted.\n" +
			"The exit code is 3 if there is a fork or a proven lie. It is 1 if the evidence leaves that open, and the audit\n" +
			"then says what to add. With a profile, it first asks the cluster for the charters and headers that it lacks.\n\n" +
			"Receipts and other commits are checked first, against only the headers that they need. If that shows a fork\n" +
			"and a liar, the audit ends. Otherwise it reads every source whole.\n\n" +
			"With --follow it watches every node of the profile's cluster, keeps its own copy of the evidence, and exits with 3 at a fork.\n\n" + sourcesHelp,
		Example: "  kestrel audit --genesis genesis.json --out proof.json north/17.json south/17.json\n" +
			"  kestrel audit --genesis genesis.json --out proof.json ward.evidence /var/lib/kestrel node:n3\n" +
			"  kestrel audit --genesis genesis.json --report report.html north/data south/data\n" +
			"  kestrel audit --genesis genesis.json --profile auditor/profile.toml --follow --keep evidence",
		Args: follow.checkArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if follow.on {
				cli.Service(cmd)
			}
			if quick && blocks != (ranges.Range{}) {
				return cli.Usagef("--quick joins the given commits to each source's last block, and a range could leave out either: drop --from-block and --to-block")
			}
			genesis, err := config.ReadGenesis(genesisPath)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			if err := checkProofPath(out); err != nil {
				return err
			}
			lineage := ledger.NewLineage(genesis)
			auditor := audit.New(lineage)
			heights := ranges.Range{Low: blocks.Low, High: cmp.Or(blocks.High, blockstore.EveryHeight.High)}.Overlap(blockstore.EveryHeight)
			from := sources{cmd: cmd, flags: &flags, log: genesis.ID(), proofs: auditor.AddProofs, stores: &stores{genesis: genesis, nodeTimeout: nodeTimeout}}
			if follow.on {
				return follow.run(&from, args)
			} else if cmd.Flags().Changed("report") {
				if err := checkPagePath(pagePath); err != nil {
					return err
				}
				from.orders = new(orderSources)
			}
			from.each = auditor.AddRecord
			if blocks != (ranges.Range{}) {
				from.each = func(r audit.Record) { auditor.AddRecord(longaudit.Cut(r, ranges.Ranges{heights})) }
			}
			from.read(liveLast(args))

			extent := longaudit.UntilProved
			switch {
			case quick && !from.given:
				return cmp.Or(from.failed, cli.Usagef("--quick needs a receipt, a refusal, a short bundle or a kept folder to check"))
			case quick:
				extent = longaudit.Quick
			case whole || !from.given:
				extent = longaudit.Whole
			}
			run := longaudit.Audit{Auditor: auditor, Stores: from.stores.all, Heights: heights, BeforeWhole: func(r *audit.Report) { announceWhole(cmd, r) }}
			report, readWhole, err := run.Run(extent)
			for _, store := range run.Stores {
				from.note(store.Name, store.Err)
			}
			report = from.complete(report, run.Report)
			unread := cmp.Or(from.failed, from.damaged, err)
			err = conclude(cmd, report, readWhole, out, unread)
			if from.orders != nil {
				err = errors.Join(err, from.writePage(pagePath, args, auditor, lineage, report, readWhole, unread))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&genesisPath, "genesis", "", "the log's genesis `FILE`")
	cmd.Flags().StringVar(&out, "out", "", "write the proof, if there is one, to the file `PROOF`")
	cmd.Flags().StringVar(&pagePath, "report", "", "write the findings, with any orders that differ, as a web page to `FILE.html`")
	cmd.Flags().Uint64Var((*uint64)(&blocks.Low), "from-block", 0, "leave out blocks below this `HEIGHT`")
	cmd.Flags().Uint64Var((*uint64)(&blocks.High), "to-block", 0, "leave out blocks above this `HEIGHT`; 0 is no limit")
	cmd.Flags().DurationVar(&nodeTimeout, "source-timeout", 10*time.Minute, "how long one live node may take over all its evidence; 0 is no limit")
	// Took 2 s in place of 96 at three million blocks. Off, since it misses a fork that lies wholly inside a source; turn it on to check
	// given receipts against an old log. See journal/design/audit-at-any-age.md.
	cmd.Flags().BoolVar(&quick, "quick", false, "read only what shows whether the given receipts and commits are in the log")
	// May name more liars than the first. Off, since it reads the whole log where a proof took 0.4 s; turn it on for the inquiry after a fork.
	// See journal/design/audit-at-any-age.md.
	cmd.Flags().BoolVar(&whole, "whole", false, "read every source whole, even once a fork is proved")
	cmd.MarkFlagsMutuallyExclusive("quick", "whole")
	flags.add(cmd)
	follow.add(cmd)
	cli.Require(cmd, "genesis")
	return cmd
}

// announceWhole says what the given commits have shown, since the rest may take long.
func announceWhole(cmd *cobra.Command, r *audit.Report) {
	shown := "Fetching by height has not settled the given commits."
	if r.Fork == nil && r.Decided() {
		shown = "The given commits show no fork so far."
	}
	cli.Progress(cmd, "%s Reading every source whole, up to block %d; --quick stops here.", shown, r.Head.Height)
}

// conclude prints the report, saves any proof, and picks the exit code. A fork outranks a
// source that could not be read, but with such a source the audit is never clean.
func conclude(cmd *cobra.Command, r *audit.Report, whole bool, out string, unread error) error {
	named := audit.Findings(r.Verdict)
	decided := isDecided(r, unread)
	result := map[string]any{
		"fork": nil, "whole": whole && unread == nil, "unjudged": len(r.Unjudged), "breaks": len(r.Breaks), "named": named, "recoveries": len(r.Recoveries),
		"blocks": r.Committed, "next_position": r.Head.End(), "unproven": r.Unproven, "orphans": r.Orphans, "rejected": r.Rejected, "gaps": len(r.Gaps),
	}
	if len(r.Disowned) > 0 {
		result["disowned_eras"] = r.Disowned
	}
	if decided { // null otherwise, since false would say that there is none
		result["fork"] = r.Fork != nil
	}
	if r.Fork != nil {
		result["position"], result["height"], result["recovered"] = r.Fork.Position, r.Fork.Height, r.Fork.Recovered
		result["era"] = r.Fork.Era
	}
	unsaid := errors.Join(cli.Print(cmd, result, "%s", describeReport(r, named, decided, whole)), saveProof(cmd, out, r.Verdict))
	switch {
	case r.Fork != nil:
		return cli.Exit(cli.ExitFork, errors.Join(errors.New("the log has forked"), unsaid))
	case len(named) > 0:
		return cli.Exit(cli.ExitFork, errors.Join(errors.New("there is proof of an offence, though this evidence shows no fork"), unsaid))
	case unsaid != nil:
		return unsaid
	case unread == nil && r.Committed == 0:
		return cli.Usagef("the sources show no committed block of this log: are they and the genesis the right ones?")
	case len(r.Gaps)+len(r.Unjudged) > 0:
		return errors.New("the evidence lacks charters or headers, so it cannot show that there is no fork")
	case len(r.Breaks) > 0:
		return errors.New("the evidence lacks headers, so it cannot show that there is no fork: add a node, its data folder or the archive")
	}
	return unread
}

// checkProofPath keeps a slip from writing the proof over a key, or over other evidence.
func checkProofPath(path string) error {
	if !hasContent(path) {
		return nil
	}
	data, err := textfile.Read(path)
	if err == nil && formatOf(data) != ledger.ProofFormat {
		err = fmt.Errorf("--out would overwrite %s, which is no proof: choose another name", path)
	}
	return cli.Exit(cli.ExitUsage, err)
}

func saveProof(cmd *cobra.Command, path string, v ledger.Verdict) error {
	if len(v) == 0 || path == "" {
		return nil
	}
	proof, err := encodeProof(v)
	if err = cmp.Or(err, saveFile(path, proof, 0o644)); err != nil { // a proof is for all to see
		return fmt.Errorf("the proof was not saved: %w", err)
	}
	cli.Progress(cmd, "The proof is in %s. Anyone with genesis can check it with kestrel verify.", path)
	return nil
}

func isDecided(r *audit.Report, unread error) bool {
	return r.Fork != nil || r.Decided() && unread == nil && r.Committed > 0
}

func encodeProof(v ledger.Verdict) ([]byte, error) {
	proof, err := json.Marshal(v)
	return append(proof, '\n'), err
}

func describeReport(r *audit.Report, named []audit.Finding, decided, whole bool) string {
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format, args...) }
	switch {
	case r.Fork == nil && len(r.Gaps) > 0:
		say("NOT DECIDED: the evidence lacks charters that would join its %d committed blocks.", r.Committed)
	case r.Fork == nil && len(r.Breaks) > 0:
		say("NOT DECIDED: the evidence lacks headers that would join its %d committed blocks.", r.Committed)
	case !decided:
		say("NOT DECIDED: %d committed blocks fit one history, but some evidence could not be read or judged, or there is none.", r.Committed)
	case r.Fork == nil && !whole:
		say("No fork in what was read: the given commits and the sources' last blocks fit one history.")
	case r.Fork == nil:
		say("No fork: the %d committed blocks in the evidence fit one history, of %d entries.", r.Committed, r.Head.End())
		if unread := (ranges.Range{Low: 1, High: r.Head.Height}).Len() - r.Committed; unread > 0 {
			say("\nThe evidence does not hold the log's other %d blocks.", unread)
		}
	default:
		say("FORK: two committed histories part at position %d, in block %d.", r.Fork.Position, r.Fork.Height)
		if r.Fork.Recovered {
			say(" The log has since been recovered.")
		}
	}
	say("%s", describeBlame(r))
	for _, gap := range r.Gaps {
		say("\nMissing: the charters after round %v, through round %v (%v). Add the published lineage, the archive or a node.",
			gap.After, gap.Through, gap.Charter)
	}
	if n := len(r.Breaks); n > 0 && len(named) == 0 {
		say("\nMissing: the headers between blocks %d and %d", r.Breaks[0].Low.Height, r.Breaks[0].High.Height)
		if n > 1 {
			say(", and in %d more places up to block %d", n-1, r.Breaks[n-1].High.Height)
		}
		say(". Add a node, its data folder or the archive.")
	}
	if n := len(r.Unjudged); n > 0 {
		say("\nMissing: the lineage or the header of %d commits, from %v to %v. Add the published lineage, the archive or a node.", n, r.Unjudged[0], r.Unjudged[n-1])
	}
	for _, c := range r.Recoveries {
		if slices.Contains(r.Disowned, c.Recovery.Era()) {
			say("\nThe recovery key began era %d at position %d, and has since disowned it. That era gave up nothing, and its entries are not in the log.", c.Recovery.Era(), c.Base.End())
		} else {
			say("\nThe recovery key began era %d at position %d, and gave up whatever else was committed from there.", c.Recovery.Era(), c.Base.End())
		}
	}
	if r.Unproven+r.Orphans+r.Rejected > 0 {
		say("\nLeft aside: %d blocks not shown to be committed, %d charters that lack their lineage, and %d forged or foreign items.",
			r.Unproven, r.Orphans, r.Rejected)
	}
	if !whole {
		say("\nNot read: all of the log that the given commits did not need. --whole looks for forks there too.")
	}
	return text.String()
}

// describeBlame puts each finding under the fork that it bears on, if there is one.
func describeBlame(r *audit.Report) (text string) {
	if r.Fork == nil {
		return describeFindings(audit.Findings(r.Verdict))
	}
	text = cmp.Or(describeFindings(audit.Findings(r.VerdictOn(r.Fork.Era))),
		"\nThis evidence convicts no one of it. Add whole receipts from both sides, or the nodes' data folders.")
	others := slices.Clone(r.Verdict)
	for _, fork := range r.Forks {
		others = slices.DeleteFunc(others, func(p *ledger.Proof) bool { return p.Era() == fork.Era })
		if fork != *r.Fork {
			text += fmt.Sprintf("\nTwo histories part in era %d too, at position %d, in block %d.", fork.Era, fork.Position, fork.Height)
			text += describeFindings(audit.Findings(r.VerdictOn(fork.Era)))
		}
	}
	if len(others) > 0 {
		text += "\nThese offences are of other eras, and had no part in that:" + describeFindings(audit.Findings(others))
	}
	return text
}

func describeFindings(named []audit.Finding) (text string) {
	for _, f := range named {
		text += fmt.Sprintf("\n  %s: %s\n    %s %s, key %x", f.Offence, f.Sentence, f.Role, f.Node, f.Key[:])
	}
	return text
}
