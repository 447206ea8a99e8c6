package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// A stale copy of an archive is a true archive of an earlier moment. Only the reader can know that the log went further.

// A knownEntry is one that a verified receipt shows the log to have had.
type knownEntry struct {
	path     string
	position ledger.Position
	block    ledger.Tip
}

// readKnownEntries adds the receipts' charters to the lineage.
func readKnownEntries(lineage *ledger.Lineage, paths []string) (known []knownEntry, _ error) {
	for _, path := range paths {
		data, err := textfile.Read(path)
		if err != nil {
			return nil, err
		}
		var receipt ledger.Receipt
		if err = json.Unmarshal(data, &receipt); err == nil {
			err = lineage.CheckReceipt(&receipt)
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not a receipt of this log: %w", path, err)
		}
		known = append(known, knownEntry{path, receipt.Position, receipt.Commit.Proposals[0].Tip()})
	}
	return known, nil
}

func describeEnd(last *ledger.Header) string {
	made := time.UnixMilli(int64(last.Time)).UTC() //nolint:gosec // a time
	return fmt.Sprintf("The archive ends before position %d, with a block of %s.", last.End(), made.Format(time.RFC3339))
}

// checkReach fails if a known entry is beyond the archive's last block. A later era is beyond it at any position.
// It fails too if the archive has another block in the entry's place, or a recovery has given the entry up.
func (r *archiveRead) checkReach(ctx context.Context, known []knownEntry) error {
	const cure = "the archive is stale, or lags the log: look for a later copy, or read again"
	last := r.top.Round.Generation.Era()
	for _, e := range known {
		switch era := e.block.Round.Generation.Era(); {
		case era < last && slices.ContainsFunc(r.lineage.Recoveries(), func(later *ledger.Recovery) bool { return later.Overrides(e.block) }):
			return fmt.Errorf("%s is for position %d of era %d, which a recovery has given up: give it to `kestrel orphans`", e.path, e.position, era)
		case era > last:
			return fmt.Errorf("%s is of era %d, and the archive ends in era %d; %s", e.path, era, last, cure)
		case e.position >= r.top.End():
			return fmt.Errorf("%s is for position %d, which is beyond the end; %s", e.path, e.position, cure)
		default:
			if err := r.checkHolds(ctx, e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *archiveRead) checkHolds(ctx context.Context, e knownEntry) error {
	if r.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.timeout)
		defer cancel()
	}
	if e.block.Height <= r.top.Height {
		segment, err := r.reader.Find(ctx, e.block.Height, archive.EvidenceOnly)
		if err != nil {
			return fmt.Errorf("the archive does not give the block of %s: %w", e.path, err)
		} else if segment.Proposal(e.block.Height).Tip() == e.block {
			return nil
		}
	}
	return fmt.Errorf("%s and the archive are of different branches at position %d: give both to `kestrel audit`", e.path, e.position)
}
