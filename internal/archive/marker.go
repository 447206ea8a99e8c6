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

const (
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
	if marker.UnmarshalText(bytes.TrimSpace(data)) != nil || marker == (ledger.Hash{}) {
		return ledger.Hash{}, fmt.Errorf("its marker: %w", ErrDamaged)
	}
	return marker, nil
}

// Mark makes the place an archive, unless it has a marker already. The zero marker stands for a new one.
// Nothing else creates the log's folder.
func (a *Archive) Mark(ctx context.Context, marker ledger.Hash) error {
	if marker == (ledger.Hash{}) {
		rand.Read(marker[:])
	}
	err := a.bucket.put(ctx, markerName, fmt.Appendf(nil, "%x\n", marker[:]), false)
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
	// A refusal cannot be told from an outage by its error, so the object itself is the answer.
	overwritten := a.bucket.put(ctx, probeName, []byte("It does not.\n"), true) == nil
	if a.bucket.remove(ctx, probeName) == nil || overwritten {
		return false, nil
	}
	data, err := a.bucket.get(ctx, probeName, maxMarkerBytes)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return bytes.Equal(data, kept), err
}
