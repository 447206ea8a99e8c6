package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

var (
	// ErrDeletable reports a store in which one node's keys could destroy or hide an object.
	ErrDeletable = errors.New("the archive's store allows deletes")
	// ErrIgnoresConditions reports a store in which a late marker could replace the one that the log has recorded.
	ErrIgnoresConditions = errors.New("the store ignores If-None-Match: use a release or a store that honours it")
)

const probeName = "probe"

var probeText = []byte("This object shows whether the store refuses overwrites and deletes.\n")

// Probe tries, with the caller's keys, each way to destroy an object. It fails with ErrDeletable if one works.
// It also fails so if the store would delete an object by itself. It writes up to three small objects, and needs no marker.
func (a *Archive) Probe(ctx context.Context) error { return a.bucket.probe(ctx, a.Expire) }

func deletable(how string) error { return fmt.Errorf("%w (%s)", ErrDeletable, how) }

func (*folder) probe(context.Context, time.Duration) error { return deletable("it is a folder") }

// checkConditions has nothing to try: a hard link refuses a name that is taken.
func (*folder) checkConditions(context.Context) error { return nil }

// checkConditions leaves the probe's object in the store. It puts that until a put is refused: another node's probe may delete it between two.
func (b *s3) checkConditions(ctx context.Context) error {
	for range 5 {
		if err := b.put(ctx, probeName, probeText, false); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ErrIgnoresConditions
}

func (b *s3) probe(ctx context.Context, expire time.Duration) error {
	if err := b.probeChanges(ctx); err != nil {
		return err
	}
	return sideBySide(func() error { return b.probeHiding(ctx) }, func() error { return b.checkLifecycle(ctx, expire) })
}

// sideBySide makes all the attempts at once, since a drop waits for them. It returns the first failure in their order.
func sideBySide(attempts ...func() error) error {
	failures := make([]error, len(attempts))
	var running sync.WaitGroup
	for i, attempt := range attempts {
		running.Go(func() { failures[i] = attempt() })
	}
	running.Wait()
	return cmp.Or(failures...)
}

// probeChanges requires that a delete is refused even where it would only add a delete marker, since that hides the object from listings.
// An overwrite must be refused too, unless the bucket keeps the earlier version and these keys can read it.
func (b *s3) probeChanges(ctx context.Context) error {
	if err := b.checkConditions(ctx); err != nil {
		return err
	}
	if err := b.probeRemovals(ctx, "a delete", ""); err != nil {
		return err
	}
	versioned, err := b.keepsVersions(ctx)
	if err != nil {
		return err
	} else if versioned {
		return b.probeVersions(ctx)
	}
	return b.probeUnversioned(ctx)
}

func (b *s3) probeUnversioned(ctx context.Context) error {
	before, err := b.get(ctx, probeName, maxMarkerBytes)
	if err == nil {
		err = mustRefuse("an unversioned overwrite", b.put(ctx, probeName, []byte(rand.Text()), true))
	}
	if err == nil { // "null" is the id of an object's only version
		err = b.probeRemovals(ctx, "a delete of a version", "null")
	}
	var after []byte
	if err == nil {
		after, err = b.get(ctx, probeName, maxMarkerBytes)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(after, before) {
		return deletable("a change was made in spite of its refusal")
	}
	return err
}

// mustRefuse judges the outcome of an attempt. An outage passes neither for protection nor for its lack.
func mustRefuse(attempt string, outcome error) error {
	if outcome == nil {
		return deletable(attempt + " succeeded")
	} else if isRefusal(outcome) {
		return nil
	}
	return outcome
}

// keepsVersions asks, since each overwrite of a probe would add a version for good.
func (b *s3) keepsVersions(ctx context.Context) (bool, error) {
	var versioning minio.BucketVersioningConfiguration
	err := b.retry(ctx, func() (err error) {
		versioning, err = b.client.GetBucketVersioning(ctx, b.bucket)
		return err
	})
	if isRefusal(err) {
		return false, nil
	}
	return versioning.Enabled() && len(versioning.ExcludedPrefixes) == 0, err
}

// probeVersions requires that the probe's oldest version can be found and read, and cannot be removed.
func (b *s3) probeVersions(ctx context.Context) error {
	all, err := b.versions(ctx, probeName)
	if isRefusal(err) || err == nil && len(all) == 0 {
		return deletable("its keys cannot list versions")
	} else if err != nil {
		return err
	}
	oldest := all[0].id
	if err := b.probeRemovals(ctx, "a delete of a version", oldest); err != nil {
		return err
	}
	before, err := b.getVersion(ctx, probeName, oldest, maxMarkerBytes)
	if Unusable(err) || errors.Is(err, fs.ErrNotExist) {
		return deletable("its keys cannot read an overwritten version")
	} else if err != nil || b.ignoresVersionIDs.Load() {
		return err
	}
	return b.probeReplacement(ctx, oldest, before)
}

// probeReplacement tries a put that names a version. MinIO takes one from any writer, and then keeps nothing of the old content.
func (b *s3) probeReplacement(ctx context.Context, id string, before []byte) error {
	options := b.putOptions()
	options.Internal.SourceVersionID = id
	if err := b.putWith(ctx, probeName, []byte(rand.Text()), options); isRefusal(err) {
		return nil
	} else if err != nil {
		return err
	}
	after, err := b.getVersion(ctx, probeName, id, maxMarkerBytes)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(after, before) {
		return deletable("a put replaced a version")
	}
	b.ignoresVersionIDs.Store(err == nil)
	return err
}

// probeRemovals tries each form of a delete. A store may refuse the right to bypass a lock where there
// is no lock, and SeaweedFS judges a batch by other rules than a single delete.
func (b *s3) probeRemovals(ctx context.Context, attempt, id string) error {
	var forms []func() error
	for _, bypass := range []bool{false, true} {
		options := minio.RemoveObjectOptions{VersionID: id, GovernanceBypass: bypass}
		batch := func() error { return b.removeInBatch(ctx, options) }
		forms = append(forms,
			func() error { return mustRefuse(attempt, b.removeWith(ctx, probeName, options)) },
			func() error { return mustRefuse(attempt+" in a batch", b.retry(ctx, batch)) })
	}
	return sideBySide(forms...)
}

// removeInBatch returns nil only if the store says that it has deleted the probe.
func (b *s3) removeInBatch(ctx context.Context, options minio.RemoveObjectOptions) error {
	batch := slices.Values([]minio.ObjectInfo{{Key: b.prefix + probeName, VersionID: options.VersionID}})
	results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, batch, minio.RemoveObjectsOptions{GovernanceBypass: options.GovernanceBypass})
	if err != nil {
		return err
	}
	// An error within a batch's answer has only a code. The client leaves out those of a version that the store does not know.
	refusal := minio.ErrorResponse{StatusCode: http.StatusForbidden}
	for result := range results {
		answer := answerOf(result.Err)
		if answer.Code == "" || answer.StatusCode != 0 {
			return result.Err
		}
		refusal.Code = answer.Code
	}
	return cmp.Or[error](ctx.Err(), refusal)
}
