package chaos

import (
	"context"
	"errors"
	"strings"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults"
)

// hasArchived reports whether the log has left any block to the archive, and so has recorded its marker.
func (r *run) hasArchived() bool {
	s := r.status.Load()
	return s != nil && s.Archive != nil && s.Archive.KeepFrom > 1
}

func (r *run) takeArchiveAway(f *fault, outage faults.Outage) error {
	f.at, f.undo = []string{string(outage)}, func() error { return r.cluster.SetArchiveDown(false) }
	return r.cluster.TakeArchiveAway(outage)
}

// awaitArchive waits until the log has left some segments with entries to the archive.
func (r *run) awaitArchive(ctx context.Context, segments int) error {
	ready, err := r.await(ctx, r.history.Now(), HealthLimit, func() bool { return r.hasArchived() && len(r.cluster.ArchivedBodies()) >= segments })
	if err == nil && !ready {
		err = r.breach(check.Heals, "the archive takes nothing")
	}
	return err
}

// away is a story in which the archive is away while many times the retention is written.
type away faults.Outage

func (outage away) tell(r *run, ctx context.Context) error {
	f := &fault{kind: "archive"}
	err := inOrder(
		func() error { return r.awaitArchive(ctx, 1) },
		func() error { return errors.Join(r.takeArchiveAway(f, faults.Outage(outage)), r.inflict(f)) },
		func() error { return r.hurry(ctx, 12*time.Second) },
		func() error { return r.demandProgress(ctx, r.history.Now()) },
	)
	if err != nil {
		return err
	}
	if s := r.status.Load(); s.Healthy || !strings.Contains(strings.Join(s.Problems, " "), "marker") {
		_ = r.breach(check.Heals, "the archive is %s, and the status says only %q", outage, s.Problems)
	}
	return errors.Join(r.end(ctx, f), r.readAll(ctx))
}

// archiveDamaged spoils every object with entries while the nodes still hold those, and then writes more than the nodes retain.
func (r *run) archiveDamaged(ctx context.Context) error {
	return inOrder(
		func() error { return r.awaitArchive(ctx, 4) },
		func() error {
			return errors.Join(faults.DamageObjects(r.cluster.ArchivedBodies()), r.inflict(&fault{kind: "archive", at: []string{"damaged"}}))
		},
		func() error { return errors.Join(r.addBallast(ctx), r.addBallast(ctx)) },
		func() error { return r.hurry(ctx, 5*time.Second) },
		func() error { return r.readAll(ctx) },
	)
}

// readAll reads the log back before the ending asks for health, so that a loss is reported as one.
func (r *run) readAll(ctx context.Context) error {
	_, err := r.readBack(ctx, r.budget.members()[0])
	return err
}
