package server_test

import (
	"testing"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/server"
)

// The node's own chain syncs a certificate only some time after it has told the packer.
func TestAnAcceptorSavesTheCertificateBeforeItAcknowledges(t *testing.T) {
	dir := t.TempDir()
	n := start(t, func(c *server.Config) { c.KeptDir = dir })
	n.curl().post("Log/Append", order(1, "5 mg"), 200)
	found := kept.New()
	kept.Open(found, dir, n.leader.Genesis.ID())
	if c := found.Highest(); c == nil || c.Proposals[0].End() != 1 {
		t.Errorf("the folder does not prove the entry committed: it has %v", c)
	}
}
