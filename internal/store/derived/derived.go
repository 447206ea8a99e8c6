// Package derived opens Pebble databases whose contents a node can make again from the log.
// Such a database has no write-ahead log, and a disk error or damage ends only the database, never the process.
package derived

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A DB is a database that may fail. A power loss takes it back to its last flush, which ends between two batches.
type DB struct {
	*pebble.DB
	Failed context.Context // ends, with its cause, at the first error; a later write may wait for ever
	Fail   context.CancelCauseFunc
}

// A quietLogger turns what would end the process into the database's failure.
type quietLogger struct{ db *DB }

func (l quietLogger) Fatalf(format string, args ...any) { l.db.Fail(fmt.Errorf(format, args...)) }
func (quietLogger) Errorf(string, ...any)               {}
func (quietLogger) Infof(string, ...any)                {}

// Open completes the options, of which the caller sets only the sizes.
func Open(fs vfs.FS, dir string, options *pebble.Options) (_ *DB, err error) {
	db := new(DB)
	db.Failed, db.Fail = context.WithCancelCause(context.Background())
	options.FS = shield{fs, db}
	options.Logger = quietLogger{db}
	options.DisableWAL = true
	options.DisableTableStats = true
	options.FormatMajorVersion = pebble.FormatFlushableIngestExcises
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { db.Fail(err) },
		DataCorruption:  func(info pebble.DataCorruptionInfo) { db.Fail(info.Details) },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // hashes do not compress

	// Pebble makes a folder that is open to all users, and one that it has made may be here.
	if fs == vfs.Default {
		if err := cmp.Or(os.MkdirAll(dir, 0o700), os.Chmod(dir, 0o700)); err != nil { //nolint:gosec // a folder
			return nil, err
		}
	}
	if db.DB, err = pebble.Open(dir, options); err != nil {
		return nil, cmp.Or(context.Cause(db.Failed), err)
	}
	if err := db.checkVisible(); err != nil || db.Failed.Err() != nil {
		_ = db.Close()
		return nil, cmp.Or(context.Cause(db.Failed), err)
	}
	return db, nil
}

// checkVisible refuses files that hold later writes than the manifest knows of. Pebble takes a rotten record for the manifest's end.
// It would then hide those writes, until they had been made a second time.
func (db *DB) checkVisible() error {
	snapshot := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	for _, file := range slices.Concat(levels...) {
		if file.LargestSeqNum >= next {
			err = errors.New("its manifest is damaged")
		}
	}
	return cmp.Or(err, snapshot.Close())
}
