package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/ledger"
)

// filesAtOnce lets the file system join the files' syncs.
const filesAtOnce = 64

// A standAlone returns a copy of a receipt with its lineage.
type standAlone func(*ledger.Receipt) (*ledger.Receipt, error)

// A receiptFile is one receipt on its way to the disk.
type receiptFile struct {
	path string
	file *os.File // nil unless it is new
	err  error
}

// saveReceipts makes each receipt that is not nil durable as POSITION.json, and returns an error or nil for each.
// It writes nothing that could not be verified against genesis alone.
//
// It writes every file before it syncs any. Syncing a new file also writes blocks that the
// files share, such as the folder's, and does so again if another file has been made since.
func saveReceipts(dir string, receipts []*ledger.Receipt, complete standAlone) []error {
	files := writeReceipts(dir, receipts, complete)
	var syncs errgroup.Group
	syncs.SetLimit(filesAtOnce)
	for i := range files {
		if f := &files[i]; f.file != nil {
			syncs.Go(func() error {
				f.err = finishNew(f.file, f.err)
				return nil
			})
		}
	}
	_ = syncs.Wait() // each has a failure of its own
	unsynced := syncPath(dir)
	failures := make([]error, len(files))
	for i, f := range files {
		failures[i] = cmp.Or(f.err, unsynced)
	}
	return failures
}

// writeReceipts leaves the new files open. One goroutine creates them all, since a folder takes one new name at a time.
func writeReceipts(dir string, receipts []*ledger.Receipt, complete standAlone) []receiptFile {
	files := make([]receiptFile, len(receipts))
	var writes errgroup.Group
	writes.SetLimit(filesAtOnce)
	var latest *sharedLineage
	for i, receipt := range receipts {
		if receipt == nil {
			continue
		}
		f := &files[i]
		if !latest.fits(receipt) {
			latest, f.err = lineageOf(receipt, complete)
			if f.err != nil {
				continue
			}
		}
		lineage := latest
		f.path = filepath.Join(dir, fmt.Sprintf("%d.json", receipt.Position))
		f.file, f.err = createNew(f.path)
		if f.err == nil || errors.Is(f.err, fs.ErrExist) {
			writes.Go(func() error {
				f.err = f.write(receipt, lineage)
				return nil
			})
		}
	}
	_ = writes.Wait() // each has a failure of its own
	return files
}

func (f *receiptFile) write(receipt *ledger.Receipt, lineage *sharedLineage) error {
	data, err := lineage.document(receipt)
	if err != nil {
		return err
	}
	if f.file == nil {
		return writeDocument(f.path, data)
	}
	_, err = f.file.Write(data)
	startWriteback(f.file)
	return err
}
