package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"example.com/kestrel/ledger"
)

// ErrNoMarker reports a place that is not, or not yet, the log's archive. An empty mount point is one.
var ErrNoMarker = errors.New("it has no marker")

// ErrOldLayout reports an archive that an earlier version wrote.
var ErrOldLayout = errors.New("it has an earlier layout, which this version neither reads nor writes: read it with the version that wrote it")

const (
	layoutWords    = "layout 2 " // begin the marker's object; the first layout had none
	markerName     = "marker"
	probeName      = "probe"
	maxMarkerBytes = 256
)

// Marker returns the random id that tells this archive from any other place. The log records it once.
func (a *Archive) Marker(ctx context.Context) (marker ledger.Hash, err error) {
	data, err := a.bucket.get(ctx, markerName, maxMarkerBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return marker, ErrNoMarker
	} else if err != nil {
		return marker, fmt.Errorf("its marker: %w", err)
	}
	digits, present := bytes.CutPrefix(bytes.TrimSpace(data), []byte(layoutWords))
	if marker.UnmarshalText(digits) != nil || marker == (ledger.Hash{}) {
		return ledger.Hash{}, fmt.Errorf("its marker: %w", ErrDamaged)
	} else if !present {
		return ledger.Hash{}, ErrOldLayout
	}
	return marker, nil
}

// checkLayout refuses an archive whose later eras' segments would not be seen. A reader needs the marker for nothing else, and may have no right to it.
func (a *Archive) checkLayout(ctx context.Context) error {
	if _, err := a.Marker(ctx); errors.Is(err, ErrOldLayout) {
		return fmt.Errorf("the archive: %w", err)
	}
	return nil
}

// Mark makes the place an archive, unless it has a marker already. The zero marker stands for a new one.
// Nothing else creates the log's folder.
func (a *Archive) Mark(ctx context.Context, marker ledger.Hash) error {
	if marker == (ledger.Hash{}) {
		rand.Read(marker[:])
	}
	err := a.bucket.put(ctx, markerName, fmt.Appendf(nil, "%s%x\n", layoutWords, marker[:]), false)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// CheckMarker requires that this is the archive with the given marker.
func (a *Archive) CheckMarker(ctx context.Context, want ledger.Hash) error {
	marker, err := a.Marker(ctx)
	if err == nil && marker != want {
		return fmt.Errorf("it is another archive: its marker is %v, and not %v", marker, want)
	}
	return err
}

// Protected reports whether the store kept an object that this node tried to overwrite and to delete.
// If it did not, any node's credentials can destroy the archive.
func (a *Archive) Protected(ctx context.Context, marker ledger.Hash) (bool, error) {
	if err := a.CheckMarker(ctx, marker); err != nil {
		return false, err
	}
	kept := []byte("This object shows whether the store refuses overwrites and deletes.\n")
	if err := a.bucket.put(ctx, probeName, kept, false); err != nil && !errors.Is(err, fs.ErrExist) {
		return false, err
	}
	overwriteErr := a.bucket.put(ctx, probeName, []byte("It does not.\n"), true)
	removeErr := a.bucket.remove(ctx, probeName)
	switch {
	case overwriteErr == nil, removeErr == nil:
		return false, nil
	case isOutage(overwriteErr), isOutage(removeErr):
		return false, errors.Join(overwriteErr, removeErr)
	}
	// A change may have been made in spite of its error, so the object itself is the answer.
	data, err := a.bucket.get(ctx, probeName, maxMarkerBytes)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return bytes.Equal(data, kept), err
}
