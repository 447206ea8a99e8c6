package main

import (
	"encoding/json"
	"fmt"
	"time"

	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// A stale copy of an archive is a true archive of an earlier moment. Only the reader can know that the log went further.

// A knownEntry is one that a verified receipt shows the log to have had.
type knownEntry struct {
	path     string
	position ledger.Position
	era      uint64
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
		known = append(known, knownEntry{path, receipt.Position, receipt.Commit.Proposals[0].Round.Generation.Era()})
	}
	return known, nil
}

func describeEnd(last *ledger.Header) string {
	made := time.UnixMilli(int64(last.Time)).UTC() //nolint:gosec // a time
	return fmt.Sprintf("The archive ends before position %d, with a block of %s.", last.End(), made.Format(time.RFC3339))
}

// checkReach fails if a known entry is beyond the archive's last block. A later era is beyond it at any position.
func checkReach(last *ledger.Header, known []knownEntry) error {
	const cure = "the archive is stale, or lags the log: look for a later copy, or read again"
	era := last.Round.Generation.Era()
	for _, e := range known {
		if e.era > era {
			return fmt.Errorf("%s is of era %d, and the archive ends in era %d; %s", e.path, e.era, era, cure)
		} else if e.era == era && e.position >= last.End() {
			return fmt.Errorf("%s is for position %d, which is beyond the end; %s", e.path, e.position, cure)
		}
	}
	return nil
}
