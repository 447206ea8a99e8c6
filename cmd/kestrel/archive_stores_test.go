package main

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// sideBySide runs subtests at once. They mostly wait, and t.Parallel would not allow the keys in the environment.
func sideBySide(t *testing.T, names []string, test func(t *testing.T, name string)) {
	var running sync.WaitGroup
	for _, name := range names {
		running.Go(func() { t.Run(name, func(t *testing.T) { test(t, name) }) })
	}
	running.Wait()
}

func TestALogIsArchivedReadAuditedAndRestoredInRealStores(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", nodeKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", nodeSecret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	starts := map[string]func(*testing.T) realStore{"MinIO": startMinIO, "SeaweedFS": startSeaweedFS}
	sideBySide(t, []string{"MinIO", "SeaweedFS"}, func(t *testing.T, name string) {
		s := starts[name](t)
		// Under Object Lock a delete succeeds too: it adds a marker, which hides the object.
		sideBySide(t, storeBuckets, func(t *testing.T, bucket string) { s.wantProbe(t, bucket, "a delete succeeded") })
		if name == "MinIO" {
			s.applyPolicy(strings.Replace(nodePolicy(t), "?*", "no version", 1))
			s.wantProbe(t, "versioned", "a put replaced a version")
		} else {
			s.applyPolicy(`{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Action": ["s3:DeleteObject"], "Resource": ["arn:aws:s3:::*/*"]}]}`)
			s.wantProbe(t, "versioned", "a delete in a batch succeeded")
		}
		s.applyPolicy(nodePolicy(t))
		s.wantProbe(t, "plain", "overwrite succeeded")
		sideBySide(t, storeBuckets, s.outliveEveryDisk)
	})
}

func (s realStore) wantProbe(t *testing.T, bucket, flaw string) {
	a, err := archive.Open(s.address(bucket), ledger.Hash{})
	check(t, err)
	if err := a.Probe(deadline(t)); !errors.Is(err, archive.ErrDeletable) || !strings.Contains(err.Error(), flaw) {
		t.Errorf("a probe of the %s bucket gives %v, want %q", bucket, err, flaw)
	}
}

func (s realStore) outliveEveryDisk(t *testing.T, bucket string) {
	address := s.address(bucket)
	versioned := bucket != "plain"
	options := dev.Options{Dir: t.TempDir(), Acceptors: 3, Archive: address, Copies: 1, DieWithParent: true}
	options.Configure = func(_ string, f *config.File) error {
		f.History.DeletableArchive = new(!versioned) // neither store can refuse an overwrite
		return nil
	}
	d := disaster{startClusterWith(t, options), options}
	var sent strings.Builder
	const segments = 18 // more than a first page of names
	receipts := t.TempDir()
	last := -1
	for ctx := deadline(t); len(s.objects(t, bucket, "/evidence/")) < segments; time.Sleep(500 * time.Millisecond) {
		check(t, ctx.Err())
		last++
		order := fmt.Sprintf("order %d\n", last)
		d.run(order, "append --receipts "+receipts).exits(cli.ExitDone)
		sent.WriteString(order)
	}
	read := func() outcome {
		return kestrel(t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", "--receipt", fmt.Sprintf("%s/%d.json", receipts, last), address)
	}
	for ctx := deadline(t); read().code != cli.ExitDone && ctx.Err() == nil; {
		time.Sleep(500 * time.Millisecond)
	}
	if status := d.run("", "status").stdout; strings.Contains(status, "allows deletes") == versioned {
		t.Errorf("the status is:\n%s", status)
	}
	check(t, d.Down())
	if left := s.objects(t, bucket, "/probes"); len(left) > 1 {
		t.Errorf("no file system could hold both %s and %s", left[0].Key, left[1].Key)
	}
	if versioned {
		s.doTheWorst(t, bucket)
		s.takeFoldersNames(t, bucket)
	}

	read().exits(cli.ExitDone).prints(sent.String())
	kestrel(t, "", "audit", "--genesis", d.GenesisPath(), "--out", t.TempDir()+"/proof.json", address).exits(cli.ExitDone)
	d.strike()
	if next := d.restore().Next; next != last+1 {
		t.Errorf("the restored log goes on from position %d, and %d entries were acknowledged", next, last+1)
	}
	d.run("", "read --fresh --raw").exits(cli.ExitDone).prints(sent.String())
}

// objects returns the latest versions of those whose names have the given part.
func (s realStore) objects(t *testing.T, bucket, part string) (found []minio.ObjectInfo) {
	for object := range s.admin.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
		if check(t, object.Err); strings.Contains(object.Key, part) {
			found = append(found, object)
		}
	}
	return found
}

// doTheWorst tries, with a node's keys, to delete every object and each version, and overwrites them all.
func (s realStore) doTheWorst(t *testing.T, bucket string) {
	ctx, node := deadline(t), s.client(t, nodeKey, nodeSecret)
	expiry := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "all", Status: "Enabled", Expiration: lifecycle.Expiration{Days: 1}}}}
	if node.SuspendVersioning(ctx, bucket) == nil || node.SetBucketLifecycle(ctx, bucket, expiry) == nil || node.SetBucketPolicy(ctx, bucket, "") == nil {
		t.Error("a node can change the bucket's versioning, lifecycle or policy")
	}
	if node.RemoveBucketWithOptions(ctx, bucket, minio.RemoveBucketOptions{ForceDelete: true}) == nil {
		t.Fatal("a node can delete the bucket")
	}
	for i, object := range s.objects(t, bucket, "") {
		stored, err := s.admin.StatObject(ctx, bucket, object.Key, minio.StatObjectOptions{})
		check(t, err)
		for _, id := range []string{"", stored.VersionID} {
			if node.RemoveObject(ctx, bucket, object.Key, minio.RemoveObjectOptions{VersionID: id}) == nil {
				t.Fatalf("a node can delete version %q of %s", id, object.Key)
			}
			results, err := node.RemoveObjectsWithIter(ctx, bucket, slices.Values([]minio.ObjectInfo{{Key: object.Key, VersionID: id}}), minio.RemoveObjectsOptions{})
			check(t, err)
			for result := range results {
				if result.Err == nil {
					t.Fatalf("a node can delete version %q of %s in a batch", id, object.Key)
				}
			}
		}
		junk := strings.Repeat("x", int(object.Size)+i%3-1)
		options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
		options.Internal.SourceVersionID = stored.VersionID // a put that names a version, as replication's do
		_, _ = node.PutObject(ctx, bucket, object.Key, strings.NewReader(junk), int64(len(junk)), options)
		options.Internal.SourceVersionID = ""
		_, err = node.PutObject(ctx, bucket, object.Key, strings.NewReader(junk), int64(len(junk)), options)
		check(t, err)
	}
}

// takeFoldersNames tries, with a node's keys, to put an object under the name of each folder. MinIO would then list nothing in that folder.
func (s realStore) takeFoldersNames(t *testing.T, bucket string) {
	ctx, node := deadline(t), s.client(t, nodeKey, nodeSecret)
	objects := s.objects(t, bucket, "")
	tried := map[string]bool{".": true}
	for _, object := range objects {
		for folder := path.Dir(object.Key); !tried[folder]; folder = path.Dir(folder) {
			tried[folder] = true
			_, _ = node.PutObject(ctx, bucket, folder, strings.NewReader("x"), 1, minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true})
		}
	}
	listed := s.objects(t, bucket, "")
	for _, object := range objects {
		if !slices.ContainsFunc(listed, func(l minio.ObjectInfo) bool { return l.Key == object.Key }) {
			t.Fatalf("a node can hide %s", object.Key)
		}
	}
}
