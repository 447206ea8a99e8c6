package verify

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// markerTimeout bounds one reading of the marker, which other work waits for.
	markerTimeout = 10 * time.Second
	// probeEvery bounds how long a loosened policy goes unseen.
	probeEvery = time.Minute
	// probeTimeout allows for a slow store, since a probe is about a dozen requests in a row.
	probeTimeout = 40 * time.Second
)

var errNotProbed = errors.New("the place has another marker than the log records, and has not been probed")

// A Sighting is the outcome of one look at a store's place.
type Sighting struct {
	// Marker is the one that is there. It is zero if the place answers and has none, or if Err is set.
	Marker ledger.Hash
	// Err says that the place does not answer, or that a probe whose verdict is needed got none.
	Err error
	// Flaw says why one node's keys could destroy the store. It is nil if the store has passed the probe.
	Flaw error
	// Volume is the file system at a folder's address.
	Volume uint64
}

// Look reads the marker, and probes the store if that is due. recorded is the marker that the log has for the store, or zero.
func (s *Store) Look(ctx context.Context, recorded ledger.Hash) Sighting {
	reading, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	marker, err := s.archive.FindMarker(reading, recorded)
	if ctx.Err() == nil {
		s.archive.SetAway(err != nil || recorded != ledger.Hash{} && marker != recorded)
	}
	if err != nil && !errors.Is(err, archive.ErrNoMarker) {
		return Sighting{Err: err}
	}
	volume, err := s.archive.Volume(reading)
	if err != nil || marker == (ledger.Hash{}) {
		return Sighting{Err: err, Volume: volume}
	} else if recorded != (ledger.Hash{}) && marker != recorded { // a probe writes, and tries to delete
		return Sighting{Marker: marker, Flaw: errNotProbed, Volume: volume}
	}
	verdict, err := s.probe(ctx, marker)
	if err != nil {
		return Sighting{Err: fmt.Errorf("its probe: %w", err)}
	}
	return Sighting{Marker: marker, Flaw: verdict.flaw, Volume: volume}
}

// Mark writes a new marker, unless the place has one. It returns the one that is there afterwards.
func (s *Store) Mark(ctx context.Context) (ledger.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	if err := s.archive.Mark(ctx, ledger.Hash{}); err != nil {
		return ledger.Hash{}, err
	}
	return s.archive.Marker(ctx)
}

// checkMarker requires that the place has the given marker. Its error says nothing of any block.
func (s *Store) checkMarker(ctx context.Context, marker ledger.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	err := s.archive.CheckMarker(ctx, marker)
	if archive.Unusable(err) {
		return errors.New(err.Error())
	}
	return err
}

// protection is the verdict of the last probe, or nil.
type protection = atomic.Pointer[verdict]

type verdict struct {
	marker ledger.Hash // of the place that was probed
	flaw   error
	until  time.Time
}

// probe returns the last verdict on the place with a marker, or else gets a new one.
func (s *Store) probe(ctx context.Context, marker ledger.Hash) (*verdict, error) {
	last := s.protection.Load()
	if last != nil && last.marker == marker && time.Now().Before(last.until) {
		return last, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := s.archive.Probe(ctx)
	flawed := errors.Is(err, archive.ErrDeletable) || errors.Is(err, archive.ErrIgnoresConditions)
	found := &verdict{marker: marker, flaw: err, until: time.Now().Add(probeEvery)}
	switch {
	case err == nil:
	case !flawed && !s.config.Deletable:
		return nil, err
	case !flawed: // the operator accepts any verdict, so the store stays in use. But it has not passed
		found.flaw = fmt.Errorf("the archive's store may allow deletes (its probe: %w)", err)
	case s.config.Deletable: // in a versioned bucket each delete leaves a marker
		found.until = time.Now().Add(disk.LongestScrubPause)
	case last == nil || last.flaw == nil:
		s.config.Logger.Warn("no entry will leave this disk: give the store the runbook's policy, or set history.deletable_archive", "store", s.name, "why", err)
	}
	s.protection.Store(found)
	return found, nil
}
