package main

import (
	"crypto/tls"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

func TestUnknownVersionsAreRefused(t *testing.T) {
	c := startCluster(t, 1, 0)
	c.run("one\n", "append").exits(0)
	node, err := c.Node("n1")
	check(t, err)
	settings, err := config.Load(node.Config)
	check(t, err)

	conn, err := (&tls.Dialer{Config: settings.Credentials.ClientTLS()}).DialContext(deadline(t), "tcp", settings.PeerAdvertise)
	check(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte{0, 0, 0, 1, byte(ledger.LatestProtocol + 1)})
	check(t, err)
	await(t, "the node says why it refuses the peer", func() bool {
		log, _ := os.ReadFile(node.LogFile)
		return strings.Contains(string(log), "by its word, this program is too old")
	})

	// A label is "kestrel", a version, the log's id and a checksum.
	check(t, c.Stop("n1"))
	for path, text := range contents(t, node.DataDir) {
		if data := []byte(text); strings.HasPrefix(text, "kestrel") {
			data[7] = 200
			binary.BigEndian.PutUint32(data[40:], crc32.Checksum(data[:40], crc32.MakeTable(crc32.Castagnoli)))
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
	before := contents(t, node.DataDir)
	out, err := exec.CommandContext(deadline(t), program(t), "node", "run", "--config", node.Config).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "format version 200") || !strings.Contains(string(out), "run the release that wrote it") {
		t.Errorf("the node ended with %v: %s", err, out)
	}
	if !maps.Equal(before, contents(t, node.DataDir)) {
		t.Error("the refused folder was changed")
	}
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}
