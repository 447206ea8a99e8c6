package state_test

import (
	"fmt"
	"testing"

	"example.com/kestrel/ledger"
)

// The log records its archive only at its first trim. One acceptor's word must not bar every newcomer.
func TestANodeWithNoAddressForTheArchiveGetsNoRoleBeforeTheFirstTrim(t *testing.T) {
	for addresses := range 4 {
		c := newClerk(t, 3, 1)
		for i := range addresses {
			name := fmt.Sprint("n", i+1)
			info := c.membership().Named(name).NodeInfo
			info.Serial++
			info.HasArchive = true
			if err := c.try(c.Admission(info, c.Enrol(ledger.RoleNode, name).Private)); err != nil || !c.membership().Named(name).HasArchive {
				t.Fatalf("%s could not say that it has the archive's address: %v", name, err)
			}
		}
		if err := c.do("replace n1=n4"); (err == nil) != (addresses < 2) {
			t.Errorf("%d acceptors of 3 have the archive's address, and a newcomer without it is told: %v", addresses, err)
		}
	}
}
