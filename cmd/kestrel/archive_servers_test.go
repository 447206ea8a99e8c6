package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/kestrel/internal/dev"
)

const (
	adminKey, adminSecret = "admin", "admin-secret"
	nodeKey, nodeSecret   = "kestrel-node", "node-secret"
)

// storeBuckets are those that each real store has.
var storeBuckets = []string{"plain", "versioned", "locked"}

// A realStore is an S3 server on loopback, in which the nodes' keys may at first write and delete anything.
type realStore struct {
	host  string
	admin *minio.Client

	applyPolicy func(policy string) // to the nodes' keys
}

func (s realStore) address(bucket string) string {
	return fmt.Sprintf("s3://%s/orders?endpoint=http://%s", bucket, s.host)
}

func (s realStore) client(t *testing.T, key, secret string) *minio.Client {
	client, err := minio.New(s.host, &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), MaxRetries: 1})
	check(t, err)
	return client
}

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("KESTREL_REQUIRE_STORES") == "1" {
			t.Fatal(err)
		} else if err != nil {
			t.Skip(err)
		}
	}
}

// nodePolicy returns the project's policy, for every bucket.
func nodePolicy(t *testing.T) string {
	policy, err := os.ReadFile("../../deploy/archive-policy.json")
	check(t, err)
	return strings.ReplaceAll(string(policy), "meridian-log", "*")
}

// serveStore runs a server until the test ends, and makes its buckets. The server gets none of this machine's environment.
func serveStore(t *testing.T, dir, host string, environment []string, command ...string) realStore {
	log, err := os.Create(filepath.Join(dir, "log"))
	check(t, err)
	server := exec.CommandContext(t.Context(), command[0], command[1:]...)
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	server.Env = append(environment, "HOME="+dir, "TMPDIR="+dir, "PATH="+os.Getenv("PATH"))
	check(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // it has been killed
		check(t, log.Close())
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the end of the store's log:\n%s", text[max(0, len(text)-2000):])
		}
	})
	s := realStore{host: host}
	s.admin = s.client(t, adminKey, adminSecret)
	ctx := deadline(t)
	for _, err := s.admin.ListBuckets(ctx); err != nil; _, err = s.admin.ListBuckets(ctx) {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("%s does not start: %v", command[0], err)
		}
	}
	for _, bucket := range storeBuckets {
		check(t, s.admin.MakeBucket(ctx, bucket, minio.MakeBucketOptions{ObjectLocking: bucket == "locked"}))
	}
	check(t, s.admin.EnableVersioning(ctx, "versioned"))
	check(t, s.admin.SetObjectLockConfig(ctx, "locked", new(minio.Compliance), new(uint(1)), new(minio.Days)))
	return s
}

// startMinIO gives the nodes their keys with the runbook's commands.
func startMinIO(t *testing.T) realStore {
	requirePrograms(t, "minio", "mc")
	dir := t.TempDir()
	hosts, err := dev.ReserveAddresses(dir, 1)
	check(t, err)
	quiet := []string{"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MC_UPDATE=off"}
	s := serveStore(t, dir, hosts[0], append(quiet, "MINIO_ROOT_USER="+adminKey, "MINIO_ROOT_PASSWORD="+adminSecret),
		"minio", "server", "--quiet", "--address", hosts[0], "data")
	run := func(line string) {
		mc := exec.CommandContext(deadline(t), "mc", strings.Fields(line)...)
		mc.Dir = dir
		mc.Env = append([]string{"HOME=" + dir, "PATH=" + os.Getenv("PATH"), fmt.Sprintf("MC_HOST_store=http://%s:%s@%s", adminKey, adminSecret, s.host)}, quiet...)
		if out, err := mc.CombinedOutput(); err != nil {
			t.Fatalf("mc %s: %v\n%s", line, err, out)
		}
	}
	s.applyPolicy = func(policy string) {
		check(t, os.WriteFile(filepath.Join(dir, "archive-policy.json"), []byte(policy), 0o600))
		run("admin policy create store kestrel-archive archive-policy.json")
	}
	s.applyPolicy(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::*"]}]}`)
	run("admin user add store " + nodeKey + " " + nodeSecret)
	run("admin policy attach store kestrel-archive --user " + nodeKey)
	return s
}

// startSeaweedFS applies a policy to each bucket, and so to all keys.
func startSeaweedFS(t *testing.T) realStore {
	requirePrograms(t, "weed")
	dir := t.TempDir()
	type object = map[string]any
	keys := func(key, secret string) []object { return []object{{"accessKey": key, "secretKey": secret}} }
	identities, err := json.Marshal(object{
		"identities": []object{
			{"name": adminKey, "credentials": keys(adminKey, adminSecret), "actions": []string{"Admin", "Read", "Write", "List"}},
			{"name": nodeKey, "credentials": keys(nodeKey, nodeSecret), "actions": []string{"Read", "Write", "List"}},
		},
	})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "s3.json"), identities, 0o600))
	command := strings.Fields("weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none " +
		"-master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock " +
		"-s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0")
	parts := []string{"s3", "master", "volume", "filer"}
	hosts, err := dev.ReserveAddresses(dir, 2*len(parts))
	check(t, err)
	for i, host := range hosts {
		_, port, _ := net.SplitHostPort(host)
		command = append(command, fmt.Sprintf("-%s.%s=%s", parts[i/2], []string{"port", "port.grpc"}[i%2], port))
	}
	s := serveStore(t, dir, hosts[0], nil, command...)
	s.applyPolicy = func(policy string) {
		for _, bucket := range storeBuckets {
			policy := strings.NewReplacer(":::*", ":::"+bucket, `"Effect"`, `"Principal": "*", "Effect"`).Replace(policy)
			check(t, s.admin.SetBucketPolicy(deadline(t), bucket, policy))
		}
	}
	return s
}
