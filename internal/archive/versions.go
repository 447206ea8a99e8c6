package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/minio/minio-go/v7"
)

// Some stores cannot be told to refuse an overwrite, but keep the earlier version. So where the
// latest version of an object is not sound, a reader looks among the others.

// A version is one of the contents that have been put under a name.
type version struct {
	id     string
	bytes  int64
	latest bool
}

// getSound gets an object that sound accepts. It returns what was wrong with the latest version if no other will do.
func (a *Archive) getSound(ctx context.Context, name string, maxBytes uint64, sound func([]byte) error) error {
	data, failure := a.bucket.get(ctx, name, maxBytes)
	if failure == nil {
		failure = sound(data)
	} else if !Unusable(failure) {
		return failure
	}
	if failure == nil {
		return nil
	}
	earlier, err := a.bucket.earlier(ctx, name)
	if err != nil {
		return err
	}
	for _, v := range earlier {
		data, err := a.bucket.getVersion(ctx, name, v.id, maxBytes)
		switch {
		case err == nil && sound(data) == nil:
			return nil
		case errors.Is(err, ErrWithheld): // it may be the sound one
			failure = err
		case err != nil && !Lacks(err) && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return failure
}

// storedBytes returns the size of a listed object: the one that its name says, if any of its versions has that.
func storedBytes(ctx context.Context, b bucket, object listed, n Name) (int64, error) {
	want := int64(n.Bytes) //nolint:gosec // bounded
	if object.bytes == want {
		return want, nil
	}
	earlier, err := b.earlier(ctx, object.name)
	if slices.ContainsFunc(earlier, func(v version) bool { return v.bytes == want }) {
		return want, nil
	}
	return object.bytes, err
}

func (*folder) earlier(context.Context, string) ([]version, error) { return nil, nil }

func (*folder) getVersion(context.Context, string, string, uint64) ([]byte, error) {
	return nil, fs.ErrNotExist
}

// keptVersions bounds the versions of one name that are remembered. The true one is the oldest, unless it has rotted and been restored.
const keptVersions = 1000

func (b *s3) earlier(ctx context.Context, name string) ([]version, error) {
	all, err := b.versions(ctx, name)
	if isRefusal(err) { // the store has no versions, or these keys may not see them
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("its versions cannot be listed: %w", err)
	}
	return slices.DeleteFunc(all, func(v version) bool { return v.latest }), nil
}

// versions lists those of one name, oldest first.
func (b *s3) versions(ctx context.Context, name string) (found []version, _ error) {
	err := b.retry(ctx, func() error {
		found = nil
		for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + name, WithVersions: true, Recursive: true}) {
			if object.Err != nil {
				return object.Err
			} else if object.Key != b.prefix+name {
				break
			} else if !object.IsDeleteMarker {
				found = append(found[max(0, len(found)-keptVersions):], version{object.VersionID, object.Size, object.IsLatest})
			}
		}
		return ctx.Err()
	})
	slices.Reverse(found)
	return found, err
}

func (b *s3) getVersion(ctx context.Context, name, id string, maxBytes uint64) ([]byte, error) {
	return b.getWith(ctx, name, maxBytes, minio.GetObjectOptions{VersionID: id})
}
