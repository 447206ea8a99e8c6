package packer_test

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func sayNoRoom(res *api.PackStreamResponse) error {
	res.NoRoom = "it has no room"
	return nil
}

func TestEntriesAreRefusedIfTheLogHasNoRoomForTheirHospital(t *testing.T) {
	c := newCluster(t, 3)
	var responses [3]int
	for i, h := range c.homes {
		c.do(func() {
			h.onResponse = func(res *api.PackStreamResponse) error {
				responses[i]++
				return sayNoRoom(res)
			}
		})
	}
	m := c.newPacker()
	c.waitFor("the packer to have taken each acceptor's first word", func() bool { return slices.Min(responses[:]) > 1 })
	c.send(m, c.orders("w", 1, 3, 10)...).wantError(ledger.ErrEntry)
	if c.end() != 0 {
		t.Error("an entry was appended")
	}
}

func TestOneAcceptorOfThreeCannotRefuseAHospital(t *testing.T) {
	c := newCluster(t, 3)
	c.do(func() { c.homes[1].onResponse = sayNoRoom })
	c.send(c.newPacker(), c.orders("w", 1, 2, 10)...).wantPositions(0, 1)
}
