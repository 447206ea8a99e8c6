//go:build unix

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/audit"
)

func TestTheHL7BridgeKeepsTheCommitOfAnOrderThatItAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	profile, err := c.SystemProfileFor(c.hospital(), "engine") // which nothing else has used
	check(t, err)
	c.inbound(profile).answers(hl7Message("RDE^O11", "m1", "ann"), "\rMSA|AA|m1|", "\rZKR|0|")
	await(t, "the bridge's own disk has the commit", func() (kept bool) {
		bundles, err := filepath.Glob(filepath.Join(profile+".kept", "*.evidence"))
		check(t, err)
		for _, path := range bundles {
			data, _ := os.ReadFile(path) // the bridge may be rewriting it
			_, _ = audit.ReadBundle(bytes.NewReader(data), func(r audit.Record) {
				kept = kept || r.Commit != nil && r.Commit.Proposals[len(r.Commit.Proposals)-1].End() > 0
			})
		}
		return kept
	})
}
