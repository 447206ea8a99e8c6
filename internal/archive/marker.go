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
	maxMarkerBytes = 256
)

// Marker returns the random id that tells this archive from any other place. The log records it once.
func (a *Archive) Marker(ctx context.Context) (ledger.Hash, error) {
	return a.FindMarker(ctx, ledger.Hash{})
}

// FindMarker is Marker, but returns the wanted one if an overwrite only hides that. The zero marker stands for any.
func (a *Archive) FindMarker(ctx context.Context, want ledger.Hash) (marker ledger.Hash, err error) {
	err = a.getSound(ctx, markerName, maxMarkerBytes, func(data []byte) (err error) {
		found, err := parseMarker(data)
		if err != nil {
			return err
		} else if found == want || marker == (ledger.Hash{}) {
			marker = found
		}
		if want != (ledger.Hash{}) && found != want {
			return errOtherMarker
		}
		return nil
	})
	switch {
	case err == nil, errors.Is(err, errOtherMarker):
		return marker, nil
	case errors.Is(err, fs.ErrNotExist):
		return ledger.Hash{}, ErrNoMarker
	case errors.Is(err, ErrOldLayout):
		return ledger.Hash{}, err
	}
	return ledger.Hash{}, fmt.Errorf("its marker: %w", err)
}

var errOtherMarker = errors.New("it is another marker")

func parseMarker(data []byte) (marker ledger.Hash, err error) {
	digits, present := bytes.CutPrefix(bytes.TrimSpace(data), []byte(layoutWords))
	if marker.UnmarshalText(digits) != nil || marker == (ledger.Hash{}) {
		return marker, ErrDamaged
	} else if !present {
		return marker, ErrOldLayout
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
	// Each first acceptor puts a marker of its own, and only the store can keep a late one out.
	if err := a.bucket.checkConditions(ctx); err != nil {
		return err
	}
	err := a.bucket.put(ctx, markerName, fmt.Appendf(nil, "%s%x\n", layoutWords, marker[:]), false)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// CheckMarker requires that this is the archive with the given marker.
func (a *Archive) CheckMarker(ctx context.Context, want ledger.Hash) error {
	marker, err := a.FindMarker(ctx, want)
	if err == nil && marker != want {
		return fmt.Errorf("it is another archive: its marker is %v, and not %v", marker, want)
	}
	return err
}
