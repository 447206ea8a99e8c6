package state_test

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// Neither a request nor an enrolment has a date, and a quiet log makes few blocks.
func TestKnownBugARequestOutlivesItsOperatorsCertificate(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour // longer than any certificate lasts
	c := newClerk(t, 3, 1)
	change := c.Request(c.Operator, ledger.Replacing("n1=n4"))
	change.Time = c.Head().Time + uint64(century.Milliseconds())
	var broken error
	if _, err := c.membership().With(&change, c.Place()); err == nil {
		broken = errors.New("a block may hold a request that was signed a century before")
	}
	knownbug.Expect(t, broken, "a century before")
}

// The log learns that it has an archive from its first trim.
func TestKnownBugANodeWithNoAddressForTheArchiveGetsARoleBeforeTheFirstTrim(t *testing.T) {
	c := newClerk(t, 3, 1)
	for _, name := range []string{"n1", "n2", "n3"} {
		info := c.membership().Named(name).NodeInfo
		info.Serial++
		info.HasArchive = true
		if err := c.try(c.Admission(info, c.Enrol(ledger.RoleNode, name).Private)); err != nil || !c.membership().Named(name).HasArchive {
			t.Fatalf("%s could not say that it has the archive's address: %v", name, err)
		}
	}
	var broken error
	if c.do("replace n1=n4") == nil && !c.membership().Named("n4").HasArchive {
		broken = errors.New("every acceptor has the archive's address, and a node without it got a role")
	}
	knownbug.Expect(t, broken, "got a role")
}
