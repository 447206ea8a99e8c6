package blockstore

import (
	"errors"
	"io"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// ErrNoData reports a folder in which no node has kept anything.
var ErrNoData = errors.New("not a node's data folder")

// Records returns the evidence in the form that auditors take.
func (e *Evidence) Records() (records []audit.Record) {
	for _, c := range e.Charters {
		records = append(records, audit.Record{Charter: c})
	}
	if len(e.Proposals) > 0 {
		records = append(records, audit.Record{Commit: &ledger.Commit{Proposals: e.Proposals}})
	}
	for _, c := range e.Certificates {
		records = append(records, audit.Record{Commit: &ledger.Commit{Certificate: c}})
	}
	return records
}

// ExportEvidence writes what ReadEvidence finds as a bundle.
func ExportEvidence(dir string, log ledger.Hash, w io.Writer) error {
	return ExportSelection(dir, log, nil, w)
}

// ExportSelection writes what ReadSelection finds as a bundle.
func ExportSelection(dir string, log ledger.Hash, part *Selection, w io.Writer) error {
	var record []byte
	return ReadSelection(dir, log, part, func(e *Evidence) error {
		for _, r := range e.Records() {
			record = audit.AppendRecord(record[:0], r)
			if _, err := w.Write(record); err != nil {
				return err
			}
		}
		return nil
	})
}
