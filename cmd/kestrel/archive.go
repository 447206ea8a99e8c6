package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	return cli.Group("archive", "Use an archive, with no cluster", archiveReadCommand(), archiveMarkCommand())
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
	cmd := &cobra.Command{
		Use:   "read --genesis FILE URL",
		Short: "Print the verified entries of an archive, in order and with no gaps",
		Long: "Print the verified entries of an archive, in order and with no gaps. It needs no node, and trusts only genesis.\n" +
			"It fails at a gap, and says where the archive goes on. Nothing proves that the log ends where the archive does.",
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
	cmd.Flags().BoolVar(&raw, "raw", false, "print only payloads, one a line")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long the archive may take over one answer")
	return withArchive(cmd, func(a *archive.Archive, lineage *ledger.Lineage) error {
		out := newPromptWriter(cmd.OutOrStdout())
		show := shower(cmd, raw)
		r.reader, r.lineage, r.show = archive.NewReader(a, lineage), lineage, func(e *client.Entry) error { return show(out, e) }
		return cmp.Or(r.run(cmd.Context()), out.Flush())
	})
}

// An archiveRead is one run of `kestrel archive read`.
type archiveRead struct {
	reader  *archive.Reader
	lineage *ledger.Lineage
	show    func(*client.Entry) error
	timeout time.Duration

	from         ledger.Position // the next to show
	limit, shown uint64
	last         *ledger.Header

	top    *ledger.Header // the archive's highest block, which all that is shown must lead to
	linker archive.Linker
}

func (r *archiveRead) run(ctx context.Context) error {
	next, top, err := r.begin(ctx)
	for err == nil && next <= top && !r.done() {
		var span *ledger.Span
		if span, err = r.span(ctx, next); err == nil {
			next = span.Certificate.Tip.Height + 1
			err = r.print(span)
		}
	}
	return err
}

func (r *archiveRead) done() bool { return r.limit > 0 && r.shown == r.limit }

// begin returns the first and the last block to read.
func (r *archiveRead) begin(ctx context.Context) (first, top ledger.Height, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if _, err := r.reader.FindEras(ctx); err != nil {
		return 0, 0, err
	}
	if r.top, err = r.reader.Last(ctx); err != nil {
		return 0, 0, err
	} else if r.top == nil {
		return 0, 0, errors.New("the archive holds nothing of this log that can be verified")
	}
	top = r.top.Height
	r.linker.Reader = r.reader
	// A segment beyond the top cannot be verified. It is read all the same, so that its damage does not pass for the end.
	first = top + 1
	if r.from < r.top.End() {
		if first, err = r.reader.Locate(ctx, r.from, top); err != nil {
			return 0, 0, fmt.Errorf("position %d: %w%s", r.from, err, r.sequel(ctx, 0))
		}
	}
	if _, err := r.reader.Find(ctx, top+1, archive.EvidenceOnly); errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrWithheld) {
		top++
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

// sequel says where the archive goes on beyond the position that could not be read, which is above the given height.
func (r *archiveRead) sequel(ctx context.Context, height ledger.Height) string {
	for {
		next, err := r.reader.After(ctx, height)
		if err != nil {
			return ""
		}
		if p, err := r.reader.Find(ctx, next, archive.EvidenceOnly); err == nil && p.Proposal(next).First > r.from {
			return fmt.Sprintf("; the archive goes on from position %d", p.Proposal(next).First)
		}
		height = next
	}
}

func (r *archiveRead) print(span *ledger.Span) error {
	for _, b := range span.Blocks {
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
