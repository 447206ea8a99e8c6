package packer_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// sayFull has the first so many acceptors say that the disks are full, and the others that they are not.
func (c *cluster) sayFull(count int) {
	for i, h := range c.homes {
		c.do(func() {
			h.onResponse = func(res *api.PackStreamResponse) error {
				res.DisksFull = i < count
				return nil
			}
		})
	}
}

func TestWhileTheDisksAreFullCallsAreRefusedAndStreamsWait(t *testing.T) {
	c := newCluster(t, 3)
	c.sayFull(2)
	m := c.newPacker()
	defer m.Open("idle").Close() // which has the packer connect
	c.waitFor("word of the disks", m.DisksFull)
	waiting := c.send(m, c.orders("w", 1, 2, 10)...)
	_, err := m.Append(t.Context(), "any", [][]byte{ledger.Marshal(c.entry("v", 1, "an order"))}, nil)
	if !errors.Is(err, packer.ErrDisksFull) {
		t.Fatalf("a call gives %v", err)
	}
	if f := packer.Failure(err); f.GetReason() != api.Reason_REASON_BUSY || !strings.Contains(f.GetMessage(), "disks are full") || c.end() != 0 {
		t.Errorf("a caller is told %v, and the log has %d entries", f, c.end())
	}
	c.sayFull(1)
	waiting.wantPositions(0, 1)
}
