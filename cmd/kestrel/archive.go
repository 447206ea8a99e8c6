package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const (
	// archiveReadBytes is how much is taken from the archive at a time.
	archiveReadBytes = 8 << 20
	// A running cluster uploads its last segments in any order, so a gap gets this long to close.
	gapTimeout = 3 * time.Second
)

func archiveCommand() *cobra.Command {
	return cli.Group("archive", "Change the archive's stores and keys, or use one with no cluster",
		archiveAddCommand(), archiveDropCommand(), archiveWaiveCommand(), archiveCopiesCommand(), archiveSealCommand(), archiveRotateCommand(),
		withKeys(archiveReadCommand()), withKeys(archiveDrillCommand()), archiveUnlockCommand(), archiveMarkCommand())
}

// withArchive makes a command of what is done to the archive that its one argument names.
func withArchive(cmd *cobra.Command, run func(*archive.Archive, *ledger.Lineage) error) *cobra.Command {
	genesisPath := cmd.Flags().String("genesis", "", "the log's genesis `FILE`")
	cli.Require(cmd, "genesis")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		genesis, err := config.ReadGenesis(*genesisPath)
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		a, err := archive.Open(args[0], genesis.ID())
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		return run(a, ledger.NewLineage(genesis))
	}
	return cmd
}

func archiveMarkCommand() *cobra.Command {
	var marker ledger.Hash
	cmd := &cobra.Command{
		Use:   "mark --genesis FILE --id MARKER URL",
		Short: "Make an empty place the log's archive, after the old one is lost",
		Long: "Make an empty place the log's archive, after the old one is lost for good. The status gives the marker.\n" +
			"The nodes then upload again whatever they still hold. Never mark the mount point of an archive that is only away.",
	}
	cmd.Flags().TextVar(&marker, "id", ledger.Hash{}, "the `MARKER` that the log has recorded")
	cmd.Flags().Lookup("id").DefValue = ""
	cli.Require(cmd, "id")
	return withArchive(cmd, func(a *archive.Archive, _ *ledger.Lineage) error {
		if marker == (ledger.Hash{}) {
			return cli.Exit(cli.ExitUsage, errors.New("no log has the marker 0"))
		}
		if err := cmp.Or(a.Mark(cmd.Context(), marker), a.CheckMarker(cmd.Context(), marker)); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]any{"marker": marker}, "The place has the marker %v.", marker)
	})
}

func archiveReadCommand() *cobra.Command {
	var r archiveRead
	var raw bool
	var receipts []string
	cmd := &cobra.Command{
		Use:   "read --genesis FILE URL",
		Short: "Print the verified entries of an archive, in order and with no gaps",
		Long: "Print the verified entries of an archive, in order and with no gaps. It needs no node, and trusts only genesis.\n" +
			"It fails at a gap, and says where the archive goes on.\n" +
			"A stale copy of an archive looks like a whole one. So it prints the last block's time, and with --receipt fails unless the archive reaches that entry.",
		Example: "  kestrel archive read --genesis genesis.json file:///mnt/archive --from 5000 --raw",
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if raw && cli.JSON(cmd) {
				return errors.New("choose one of --raw and --json")
			}
			return nil
		},
	}
	cmd.Flags().Uint64Var((*uint64)(&r.from), "from", 0, "the first `POSITION` to read")
	cmd.Flags().Uint64Var(&r.limit, "limit", 0, "stop after `N` entries; 0 is no limit")
	// Gives bare payloads, for a pipe. Off, since it drops positions and keys; turn it on when only the payloads matter. No gain was measured. No journal
	// entry names it.
	cmd.Flags().BoolVar(&raw, "raw", false, "print only payloads, one a line")
	// Reaches entries that a gap cuts off. Off, since they may be of an abandoned branch; turn it on to salvage a damaged archive. No gain was measured. See
	// journal/bugs/archive/bug-archive-gave-abandoned-branch.md.
	cmd.Flags().BoolVar(&r.unlinked, "unlinked", false, "also print entries that a gap cuts off from a later recovery, unless that knew of a fork, and go on past objects of an unknown era; they may be of a branch that it gave up")
	cmd.Flags().StringArrayVar(&receipts, "receipt", nil, "a receipt's `FILE`, the newer the better: fail if the archive ends before it, or is of another branch; may be repeated")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long the archive may take over one answer")
	return withArchive(cmd, func(a *archive.Archive, lineage *ledger.Lineage) error {
		known, err := readKnownEntries(lineage.Branch(), receipts)
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		out := newPromptWriter(cmd.OutOrStdout())
		show := shower(cmd, raw)
		r.reader, r.lineage, r.show = archive.NewReader(a, lineage), lineage, func(e *client.Entry) error { return show(out, e) }
		r.warn = func(err error) { cli.Progress(cmd, "these entries may not be the log's: %v", err) }
		err = r.run(cmd.Context())
		if err != nil && !r.unlinked && lineage.Latest() > 0 {
			err = fmt.Errorf("%w\nIf a gap cuts off entries from before a recovery, see --unlinked", err)
		}
		err = cmp.Or(err, out.Flush())
		if r.top == nil {
			return err
		}
		cli.Progress(cmd, "%s", describeEnd(r.top))
		return errors.Join(err, r.checkReach(cmd.Context(), known))
	})
}

// An archiveRead is one run of `kestrel archive read`.
type archiveRead struct {
	reader  *archive.Reader
	lineage *ledger.Lineage
	show    func(*client.Entry) error
	warn    func(error)
	timeout time.Duration

	unlinked bool // see [archive.Reader.KeepToEras]

	from         ledger.Position // the next to show
	limit, shown uint64
	last         *ledger.Header

	top    *ledger.Header // the archive's highest block, which all that is shown must lead to
	above  archive.Overhang
	linker archive.Linker
}

func (r *archiveRead) run(ctx context.Context) error {
	next, top, err := r.begin(ctx)
	for err == nil && next <= top && !r.done() {
		var span *ledger.Span
		if span, err = r.span(ctx, next); err == nil {
			whole := span.Blocks
			if lost := slices.IndexFunc(whole, func(b *ledger.Block) bool { return !b.Whole() }); lost >= 0 {
				whole = whole[:lost]
			}
			next = whole[len(whole)-1].Height + 1
			err = r.print(whole)
		}
	}
	if err != nil || r.done() {
		return err
	}
	return r.checkEnd(ctx)
}

// checkEnd fails if the archive showed, when the read began, that the log goes on beyond its last sound block.
// An upload that was under way looks the same, so the archive gets time to take that.
func (r *archiveRead) checkEnd(ctx context.Context) error {
	missing := r.above.Err(r.top.Height)
	if missing == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	for began := time.Now(); r.above.Doubt == nil; time.Sleep(gapTimeout / 10) {
		_, err := r.reader.Find(ctx, r.above.Committed.Height, archive.EvidenceOnly)
		if !archive.Unusable(err) {
			return err
		} else if !errors.Is(err, archive.ErrNotArchived) || time.Since(began) > gapTimeout {
			break
		}
	}
	return fmt.Errorf("block %d, at position %d, is not the end: %w", r.top.Height+1, r.top.End(), missing)
}

func (r *archiveRead) done() bool { return r.limit > 0 && r.shown == r.limit }

// findTop finds the archive's last sound block, and what lies above it.
func (r *archiveRead) findTop(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	r.reader.KeepToEras(r.unlinked)
	switch _, err := r.reader.FindEras(ctx); {
	case errors.Is(err, archive.ErrUnknownEra) && r.unlinked:
		r.warn(err)
	case errors.Is(err, archive.ErrUnknownEra):
		return fmt.Errorf("%w. Restore that era's objects, or else see --unlinked", err)
	case err != nil:
		return err
	}
	if r.top, err = r.reader.Last(ctx); err != nil {
		return err
	}
	highest, err := r.reader.Top(ctx) // a branch that the log went on without may reach higher
	if err == nil {
		r.above, err = r.reader.Above(ctx, highest)
	}
	if err == nil && r.top == nil {
		return errors.Join(errors.New("the archive holds nothing of this log that can be verified"), r.above.Err(0))
	}
	if err == nil && r.above.Doubt == nil {
		r.above.Doubt = r.reader.WithheldAbove(r.top.Height)
	}
	return err
}

// begin returns the first and the last block to read.
func (r *archiveRead) begin(ctx context.Context) (first, top ledger.Height, err error) {
	if err := r.findTop(ctx); err != nil {
		return 0, 0, err
	}
	top = r.top.Height
	r.linker.Reader = r.reader
	if r.from >= r.top.End() {
		return top + 1, top, nil
	}
	if len(r.lineage.Recoveries()) > 0 { // the line tells which blocks below a recovery's base it gave up
		if err := r.reader.LearnLine(ctx, r.top, 1); err != nil {
			return 0, 0, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if first, err = r.reader.Locate(ctx, r.from, top); err != nil {
		return 0, 0, fmt.Errorf("position %d: %w%s", r.from, err, r.sequelOfPosition(ctx))
	}
	return first, top, nil
}

func (r *archiveRead) span(ctx context.Context, from ledger.Height) (*ledger.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	for began := time.Now(); ; time.Sleep(gapTimeout / 10) {
		span, err := r.reader.Read(ctx, from, archiveReadBytes)
		if err == nil {
			return span, r.checkBranch(ctx, &span.Blocks[len(span.Blocks)-1].Header)
		} else if !errors.Is(err, archive.ErrNotArchived) || time.Since(began) > gapTimeout {
			return nil, fmt.Errorf("block %d, at position %d: %w%s", from, r.from, err, r.sequel(ctx, from))
		}
	}
}

// checkBranch stops the read before it shows a block that was certified, and that the log went on without.
func (r *archiveRead) checkBranch(ctx context.Context, block *ledger.Header) error {
	apart, err := r.linker.LeftOut(ctx, block, r.top)
	if apart {
		return cli.Exit(cli.ExitFork, fmt.Errorf("the log has forked: the archive's certified blocks %d and %d are not of one chain; run an audit",
			block.Height, r.top.Height))
	}
	return err
}

// sequel says where the archive goes on beyond a block that could not be read. If the gap has no entries, that is the same position.
func (r *archiveRead) sequel(ctx context.Context, lost ledger.Height) string {
	next, err := r.reader.Resume(ctx, lost, r.top.Height+1)
	if err != nil || next > r.top.Height {
		return ""
	}
	p, err := r.reader.Find(ctx, next, archive.EvidenceOnly)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("; the archive goes on from position %d", p.Proposal(next).First)
}

// sequelOfPosition is sequel for a position whose block is not known.
func (r *archiveRead) sequelOfPosition(ctx context.Context) string {
	for height := ledger.Height(1); ; {
		next, err := r.reader.Next(ctx, height)
		if err != nil {
			return ""
		}
		p, err := r.reader.Find(ctx, next, archive.EvidenceOnly)
		if err != nil {
			return ""
		} else if p.Proposal(next).First > r.from {
			return fmt.Sprintf("; the archive goes on from position %d", p.Proposal(next).First)
		}
		height = p.Name.High + 1
	}
}

func (r *archiveRead) print(blocks []*ledger.Block) error {
	for _, b := range blocks {
		if r.last != nil && r.lineage.CheckLink(r.last, &b.Header) != nil {
			return cli.Exit(cli.ExitFork, fmt.Errorf("the log has forked: the archive's certified block %d does not follow the one before it; run an audit",
				b.Height))
		}
		r.last = &b.Header
		entries, err := pack.Entries(b)
		if err != nil {
			return err
		}
		for position, encoded := range entries {
			if position < r.from || r.done() {
				continue
			}
			e := client.Entry{Position: position, Time: time.UnixMilli(int64(b.Time)).UTC()} //nolint:gosec // a time
			if listing, _ := b.Find(position); e.Decode(encoded) != nil || !b.Packs[listing].SpeaksFor(&e.Entry) {
				return fmt.Errorf("the entry at position %d is malformed, or is not its signer's to send", position)
			}
			if err := r.show(&e); err != nil {
				return err
			}
			r.from = position + 1
			r.shown++
		}
	}
	return nil
}
