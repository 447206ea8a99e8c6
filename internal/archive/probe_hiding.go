package archive

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7"
)

const (
	probeFolder = "probes"
	hiddenProbe = probeFolder + "/" + probeName
)

// probeHiding puts an object under the name of a folder. MinIO then lists nothing in that folder, so there the put must be refused.
func (b *s3) probeHiding(ctx context.Context) error {
	if b.hidesNoFolders.Load() || b.isSeaweedFS(ctx) {
		return nil
	}
	for _, name := range []string{hiddenProbe, probeFolder} {
		if err := b.put(ctx, name, probeText, false); isRefusal(err) {
			return nil
		} else if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return b.retry(ctx, func() error {
		options := minio.ListObjectsOptions{Prefix: b.prefix + probeFolder + "/", Recursive: true}
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if object.Err != nil {
				return object.Err
			} else if object.Key == b.prefix+hiddenProbe {
				b.hidesNoFolders.Store(true)
				return nil
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return deletable("a put hid a folder")
	})
}

// isSeaweedFS goes by the answer to a put that must fail. SeaweedFS hides no folder, but takes any name even under the runbook's policy.
// The probe would so leave an object and a folder of one name, which cannot be copied to a file system.
func (b *s3) isSeaweedFS(ctx context.Context) bool {
	options := b.putOptions()
	options.SetMatchETagExcept("*")
	return strings.HasPrefix(answerOf(b.putWith(ctx, probeName, probeText, options)).Server, "SeaweedFS")
}
