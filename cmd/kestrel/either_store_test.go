package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// A frailStore is one that a test can harm, as its owner or its disk might.
type frailStore struct {
	address string
	// rot flips a bit in each object of bodies that has some text.
	rot  func(text string)
	wipe func()
}

func flipWithin(data []byte, text string) bool {
	at := bytes.Index(data, []byte(text))
	if at >= 0 {
		data[at] ^= 1
	}
	return at >= 0
}

func frailFolder(t *testing.T) frailStore {
	dir := filepath.Join(t.TempDir(), "store")
	rot := func(text string) {
		paths, err := filepath.Glob(dir + "/*/bodies/*/*/*/[0-9]*")
		check(t, err)
		rotten := 0
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if check(t, err); flipWithin(data, text) {
				check(t, os.WriteFile(path, data, 0o600))
				rotten++
			}
		}
		if rotten == 0 {
			t.Fatalf("no object has %s", text)
		}
	}
	return frailStore{"file://" + dir, rot, func() { check(t, os.Rename(dir, dir+".wiped")) }}
}

// frailBucket needs a bucket that keeps no versions.
func (s realStore) frailBucket(t *testing.T, bucket string) frailStore {
	rot := func(text string) {
		rotten := 0
		for _, object := range s.objects(t, bucket, "/bodies/") {
			body, err := s.admin.GetObject(t.Context(), bucket, object.Key, minio.GetObjectOptions{})
			check(t, err)
			data, err := io.ReadAll(body)
			if check(t, err); flipWithin(data, text) {
				_, err := s.admin.PutObject(t.Context(), bucket, object.Key, bytes.NewReader(data), object.Size, minio.PutObjectOptions{DisableContentSha256: true})
				check(t, err)
				rotten++
			}
			check(t, body.Close())
		}
		if rotten == 0 {
			t.Fatalf("no object has %s", text)
		}
	}
	wipe := func() {
		for _, part := range []string{"/marker", ""} {
			for _, object := range s.objects(t, bucket, part) {
				check(t, s.admin.RemoveObject(t.Context(), bucket, object.Key, minio.RemoveObjectOptions{}))
			}
		}
	}
	return frailStore{s.address(bucket), rot, wipe}
}

func TestEitherFolderAloneRestoresTheLogAfterRotAWipeAndAnAddedStore(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	outliveEachStore(t, frailFolder(t), frailFolder(t), frailFolder(t))
}

func TestMinIOOrSeaweedFSAloneRestoresTheLogAfterRotAWipeAndAnAddedStore(t *testing.T) {
	slowtest.Mark(t)
	t.Setenv("AWS_ACCESS_KEY_ID", nodeKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", nodeSecret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	onMinIO, onSeaweedFS := startMinIO(t), startSeaweedFS(t)
	outliveEachStore(t, onMinIO.frailBucket(t, "plain"), onSeaweedFS.frailBucket(t, "plain"), frailStore{address: onMinIO.address("versioned")})
}

// A storesDrill is a cluster whose nodes retain little, with all the orders that it has acknowledged.
type storesDrill struct {
	disaster
	orders []string
}

// outliveEachStore harms the stores in turn. After each harm every disk is lost, and the log is restored from the store that was filled.
// The orders that rot have left the nodes by then, so only the other store can have supplied them.
func outliveEachStore(t *testing.T, main, second, third frailStore) {
	options := dev.Options{
		Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, DieWithParent: true, Archive: main.address, Stores: map[string]string{"second": second.address},
	}
	d := &storesDrill{disaster: disaster{startClusterWith(t, options), options}}
	early := d.appendOrders(1)
	d.awaitWhole()
	later := d.appendOrders(1)
	d.pushOffTheNodes()

	main.rot(early[:16])
	second.rot(later[:16])
	d.mustRead()
	d.awaitAlone(main)
	d.awaitAlone(second)
	d.awaitWhole()
	d.restoreFrom(main)

	wiped := d.awaitWhole().Store("second").Marker
	second.wipe()
	d.whileAppending("the wiped store is marked anew", func(a *admin.ArchiveStatus) bool { return a.Store("second").Marker != wiped })
	d.awaitWhole()
	d.awaitAlone(second)
	d.restoreFrom(second)

	d.addAddress("third", third)
	d.agree("archive", "add", "third")
	d.agree("archive", "drop", "main")
	d.whileAppending("the old store is dropped", func(a *admin.ArchiveStatus) bool { return a.Store("main") == nil })
	d.awaitWhole()
	d.awaitAlone(third)
	main.wipe()
	d.restoreFrom(third)
}

// appendOrders appends some that do not compress, so that each one's text is in the stores as it is. It returns the last.
func (d *storesDrill) appendOrders(count int) string {
	var lines []string
	for range count {
		order := make([]byte, 20<<10)
		rand.Read(order)
		lines = append(lines, strings.NewReplacer("\n", "n", "\r", "r").Replace(string(order))+"\n")
	}
	d.run(strings.Join(lines, ""), "append").exits(cli.ExitDone)
	d.orders = append(d.orders, lines...)
	return lines[count-1]
}

func (d *storesDrill) pushOffTheNodes() {
	top := d.status().Height
	await(d.t, "the nodes have dropped the first orders", func() bool {
		for range 10 {
			d.appendOrders(10)
		}
		d.awaitWhole()
		return !slices.ContainsFunc([]string{"n1", "n2", "n3"}, func(name string) bool { return d.metric(d.node(name), "lowest_block_height") <= float64(top) })
	})
}

func (d *storesDrill) awaitStatus(what string, each func(), want func(*client.Status) bool) (s client.Status) {
	d.t.Helper()
	for ctx := deadline(d.t); ; time.Sleep(200 * time.Millisecond) {
		each()
		if s = d.status(); s.Fresh && s.Archive != nil && want(&s) {
			return s
		} else if ctx.Err() != nil {
			d.t.Fatalf("gave up waiting until %s:\n%s", what, d.run("", "status").stdout)
		}
	}
}

func (d *storesDrill) whileAppending(what string, want func(*admin.ArchiveStatus) bool) {
	d.t.Helper()
	d.awaitStatus(what, func() { d.appendOrders(1) }, func(s *client.Status) bool { return want(s.Archive) })
}

// awaitWhole waits until the status says that two stores have everything, with every order so far.
func (d *storesDrill) awaitWhole() *admin.ArchiveStatus {
	d.t.Helper()
	lacks := func(s admin.StoreStatus) bool { return s.LackingBlocks+s.DamagedBlocks > 0 || !s.Stocked }
	receipts := d.t.TempDir()
	d.run("the last order so far\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.orders = append(d.orders, "the last order so far\n")
	var receipt ledger.Receipt
	data, err := os.ReadFile(fmt.Sprintf("%s/%d.json", receipts, len(d.orders)-1))
	check(d.t, errors.Join(err, json.Unmarshal(data, &receipt)))
	return d.awaitStatus("the stores are whole", func() {}, func(s *client.Status) bool {
		a := s.Archive
		return s.Healthy && a.KeepFrom > receipt.Commit.Proposals[0].Height && len(a.Stores) == 2 && !slices.ContainsFunc(a.Stores, lacks)
	}).Archive
}

func (d *storesDrill) mustRead() {
	d.t.Helper()
	if o := d.run("", "read --fresh --raw"); o.stdout != strings.Join(d.orders, "") {
		d.t.Fatalf("%d of %d orders can be read: %s", strings.Count(o.stdout, "\n"), len(d.orders), o.stderr)
	}
}

// awaitAlone waits until a reader with no cluster gets every order from one store.
func (d *storesDrill) awaitAlone(store frailStore) {
	d.t.Helper()
	for ctx := deadline(d.t); ; time.Sleep(time.Second) {
		o := kestrel(d.t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", store.address)
		if o.code == cli.ExitDone && o.stdout == strings.Join(d.orders, "") {
			return
		} else if ctx.Err() != nil {
			d.t.Fatalf("%s gives %d of %d orders: %s\n%s", store.address, strings.Count(o.stdout, "\n"), len(d.orders), o.stderr, d.run("", "status").stdout)
		}
	}
}

// restoreFrom erases every disk, and restores the log while the cluster knows of only one store.
func (d *storesDrill) restoreFrom(store frailStore) {
	d.t.Helper()
	d.strike()
	path := filepath.Join(d.options.Dir, "dev.json")
	settings, err := os.ReadFile(path)
	check(d.t, err)
	var alone map[string]any
	check(d.t, json.Unmarshal(settings, &alone))
	alone["archive"], alone["stores"] = store.address, nil
	saveJSON(d.t, path, alone)
	var r restored
	kestrel(d.t, "", "dev", "restore", "--give-up", "10m", "--json", "--dir", d.options.Dir).decode(&r)
	if r.Next != len(d.orders) {
		d.t.Fatalf("from %s the log goes on at position %d, and %d orders were acknowledged", store.address, r.Next, len(d.orders))
	}
	check(d.t, os.WriteFile(path, settings, 0o600))
	d.up()
	d.mustRead()
}

// addAddress restarts the nodes, one at a time, with another store's address.
func (d *storesDrill) addAddress(name string, store frailStore) {
	for _, node := range []string{"n1", "n2", "n3"} {
		check(d.t, d.Stop(node))
		settings, err := config.Read(d.node(node).Config)
		check(d.t, err)
		settings.History.Stores[name] = store.address
		check(d.t, os.WriteFile(d.node(node).Config, settings.Encode(), 0o600))
		check(d.t, d.Start(deadline(d.t), node))
		check(d.t, d.WaitHealthy(deadline(d.t)))
	}
}

// agree runs a command as the operators of two hospitals.
func (d *storesDrill) agree(command ...string) {
	for _, hospital := range []string{"hospital-01", "hospital-02"} {
		profile, err := d.OperatorFor(hospital)
		check(d.t, err)
		kestrel(d.t, "", append(command, "--profile", profile, "--timeout", "1m")...).exits(cli.ExitDone)
	}
}
