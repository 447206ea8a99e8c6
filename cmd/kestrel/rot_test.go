package main

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/cli"
)

func TestAcceptorsThatAllStartWithRotMendThemselves(t *testing.T) {
	t.Parallel()
	options := dev.Options{Dir: t.TempDir(), Acceptors: 3, Archive: "file://" + t.TempDir(), Retain: 1 << 30, DieWithParent: true}
	c := startClusterWith(t, options)
	key := rand.Text()
	c.run("first\n", "append --key "+key).exits(cli.ExitDone)
	top := c.status().Height
	c.run("second\n", "append").exits(cli.ExitDone)
	await(t, "the archive has the first entry", func() bool {
		s := c.status()
		return s.Healthy && s.Archive != nil && s.Archive.KeepFrom > top
	})
	check(t, c.Down())

	// A key's hash is in the outline that lists its entry, whether or not the body rides there.
	hash := pack.HashKey(key)
	segments, err := filepath.Glob(filepath.Join(options.Dir, "n*", "data", "segments", "*"))
	check(t, err)
	rotten := 0
	for _, name := range segments {
		data, err := os.ReadFile(name)
		check(t, err)
		if bytes.Contains(data, hash[:]) {
			check(t, os.WriteFile(name, bytes.ReplaceAll(data, hash[:], make([]byte, len(hash))), 0o600))
			rotten++
		}
	}
	if rotten < 3 {
		t.Fatalf("only %d segments had the block", rotten)
	}
	_, err = dev.Up(deadline(t), options)
	check(t, err)
	c.run("third\n", "append").exits(cli.ExitDone)
	c.run("", "read --fresh --raw").exits(cli.ExitDone).prints("first\nsecond\nthird\n")
}
