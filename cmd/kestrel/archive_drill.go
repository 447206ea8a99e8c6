package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func archiveDrillCommand() *cobra.Command {
	d := recovery.Drill{Settle: gapTimeout}
	var genesisPath string
	var receipts []string
	cmd := &cobra.Command{
		Use:   "drill --genesis FILE URL",
		Short: "Rehearse a restore from one store, and say how long it took and what it would lose",
		Long: `Do the work of a restore from one store's archive alone: find the last block to go
on from, replay the log's state, and write a node's data folder, which is then
removed. Then read and verify every entry. It takes no recovery key, begins no era,
asks no node and writes nothing to the archive, so it is safe while the log runs.
For a sealed archive give --shares, so that the drill tries those too.

A stale archive looks like a whole one, so give the newest receipts. It exits with 1
if a restore would lose entries or could not be sure, and with 3 at a fork.`,
		Example: "  kestrel archive drill --genesis genesis.json s3://archive/log --receipt receipts/",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if d.Genesis, err = config.ReadGenesis(genesisPath); err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			d.Archive = args[0]
			d.Search.Slow = func(left ledger.Height) {
				cli.Progress(cmd, "Searching the archive for a second branch: %d blocks are left.", left)
			}
			if err := readDrillReceipts(cmd, &d, receipts); err != nil {
				return err
			}
			drilled, err := d.Run(cmd.Context())
			if err != nil {
				return fmt.Errorf("the log could not be restored from this archive: %w", err)
			}
			return reportDrill(cmd, newDrillReport(drilled, d.Receipts))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&genesisPath, "genesis", "", "the log's genesis `FILE`")
	flags.StringArrayVar(&receipts, "receipt", nil, "a receipt's `FILE`, a folder of them, or a PROFILE.kept folder, which the restore must reach; may be repeated")
	flags.StringVar(&d.Scratch, "dir", "", "the `DIR` in which to write the data folder, which holds patient data until it is removed (default: the one for temporary files)")
	cli.Require(cmd, "genesis")
	return cmd
}

// readDrillReceipts fails at a receipt that is not valid, or at damage, since either may hide a loss.
func readDrillReceipts(cmd *cobra.Command, d *recovery.Drill, names []string) error {
	lineage := ledger.NewLineage(d.Genesis)
	s := &sources{cmd: cmd, flags: flagsOf(cmd), log: lineage.ID(), each: d.Evidence.Add, needsRecords: true}
	s.receipts = func(path string, r *ledger.Receipt) error {
		if err := lineage.CheckReceipt(r); err != nil {
			return fmt.Errorf("it is not a receipt of this log: %w", err)
		}
		d.Receipts = append(d.Receipts, recovery.NamedReceipt{Name: path, Position: r.Position, Block: r.Commit.Proposals[0].Header})
		return nil
	}
	s.read(names)
	return errors.Join(s.failed, s.damaged)
}

// A drillReport is the answer of `kestrel archive drill`.
type drillReport struct {
	Whole         bool            `json:"whole"` // a restore would lose nothing that is known of
	NextPosition  ledger.Position `json:"next_position"`
	Height        ledger.Height   `json:"height"`
	Era           uint64          `json:"era"`
	LastBlockTime time.Time       `json:"last_block_time"`
	Entries       uint64          `json:"verified_entries"`
	Bytes         uint64          `json:"verified_bytes"`

	Lost       uint64      `json:"lost_entries"`
	LostAtEnd  uint64      `json:"lost_at_end"`
	Holes      []drillHole `json:"holes"`
	Forked     bool        `json:"forked"`
	Doubts     []string    `json:"doubts"`
	Receipts   int         `json:"receipts"`
	Unrestored []drillMiss `json:"unrestored_receipts"`

	Seconds struct {
		Find  float64 `json:"find_base"`
		Write float64 `json:"write_folder"`
		Read  float64 `json:"read_all"`
	} `json:"seconds"`
}

type drillHole struct {
	Heights    [2]ledger.Height `json:"heights"`
	From       ledger.Position  `json:"from_position"`
	Entries    uint64           `json:"entries"`
	WrittenOff bool             `json:"written_off"`
}

type drillMiss struct {
	File     string               `json:"file"`
	Position ledger.Position      `json:"position"`
	Fate     recovery.ReceiptFate `json:"fate"`
}

func newDrillReport(d *recovery.Drilled, receipts []recovery.NamedReceipt) *drillReport {
	r := &drillReport{
		NextPosition: d.Base.End(), Height: d.Base.Height, Era: d.Base.Round.Generation.Era(), LastBlockTime: recovery.TimeOf(&d.Base),
		Entries: d.Entries, Bytes: d.Bytes, Lost: d.Lost(), LostAtEnd: uint64(d.KnownEnd - d.Base.End()), Forked: d.Forked, Receipts: len(receipts),
		Holes: []drillHole{}, Doubts: []string{}, Unrestored: []drillMiss{},
	}
	r.Seconds.Find, r.Seconds.Write, r.Seconds.Read = d.Finding.Seconds(), d.Writing.Seconds(), d.Reading.Seconds()
	if d.Refusal != nil {
		r.Doubts = append(r.Doubts, fmt.Sprintf("a restore would need --declare-lost: %v", d.Refusal))
	}
	for _, run := range d.Damage.Unlinked {
		r.Doubts = append(r.Doubts, fmt.Sprintf("a gap cuts blocks %d to %d off from the rest, so no node would serve them", run.Low, run.High))
	}
	r.Whole = !r.Forked && len(r.Doubts) == 0 && r.LostAtEnd == 0
	for _, h := range d.Holes {
		r.Holes = append(r.Holes, drillHole{[2]ledger.Height{h.Blocks.Low, h.Blocks.High}, h.From, uint64(h.Until - h.From), h.WrittenOff})
		r.Whole = r.Whole && h.WrittenOff
	}
	for i, fate := range d.Receipts {
		if fate != recovery.Restored {
			r.Unrestored = append(r.Unrestored, drillMiss{receipts[i].Name, receipts[i].Position, fate})
		}
		r.Whole = r.Whole && !fate.IsLoss()
	}
	return r
}

func reportDrill(cmd *cobra.Command, r *drillReport) error {
	switch err := cli.Print(cmd, r, "%s", r.describe()); {
	case err != nil:
		return err
	case r.Forked:
		return cli.Exit(cli.ExitFork, errors.New("the archive, or what was given with it, shows a second branch: give both to `kestrel audit`"))
	case !r.Whole:
		return errors.New("a restore from this archive would not be whole")
	}
	return nil
}

func (r *drillReport) describe() string {
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	say("A restore would go on from position %d, after block %d of %s.", r.NextPosition, r.Height, r.LastBlockTime.Format(time.RFC3339))
	say("Verified %d entries, with %d bytes of payload.", r.Entries, r.Bytes)
	say("It took %.1f s to find that block, %.1f s to write a node's folder, and %.1f s to read every entry.", r.Seconds.Find, r.Seconds.Write, r.Seconds.Read)
	if r.LostAtEnd > 0 {
		say("LOST: at least %d entries from position %d on were committed, and would not be restored. The archive is stale, lags the log, or has a gap there.",
			r.LostAtEnd, r.NextPosition)
	}
	for _, h := range r.Holes {
		verdict := "LOST"
		if h.WrittenOff {
			verdict = "Written off or expired"
		}
		say("%s: blocks %d to %d, with %d entries from position %d.", verdict, h.Heights[0], h.Heights[1], h.Entries, h.From)
	}
	for _, doubt := range r.Doubts {
		say("IN DOUBT: %s.", doubt)
	}
	if r.Receipts > 0 {
		say("%d of %d receipts would be restored.", r.Receipts-len(r.Unrestored), r.Receipts)
	}
	for _, miss := range r.Unrestored[:min(len(r.Unrestored), maxNamed)] {
		say("  %s, for position %d: %s", miss.File, miss.Position, strings.ReplaceAll(string(miss.Fate), "_", " "))
	}
	if more := len(r.Unrestored) - maxNamed; more > 0 {
		say("  and %d more, which --json lists", more)
	}
	if r.Whole && r.Receipts == 0 {
		say("No loss was found. No receipt was given, so only that block's time shows whether the archive is stale.")
	} else if r.Whole {
		say("No loss was found.")
	}
	return strings.TrimSuffix(text.String(), "\n")
}
