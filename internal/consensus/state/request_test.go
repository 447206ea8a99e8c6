package state_test

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestARequestEndsWithItsOperatorsCertificate(t *testing.T) {
	c := newClerk(t, 3, 1)
	issued := enroltest.Credentials(t, enroltest.AuthorityOf(t, c.Root), enrol.Identity{Name: "ann", Hospital: "mercy", Operator: true})
	change := c.Request(&ledgertest.Member{Enrolment: *issued.Enrolment, Private: issued.PrivateKey}, ledger.Replacing("n1=n4"))
	end := issued.Certificate.NotAfter
	change.Time = uint64(end.Add(time.Millisecond).UnixMilli())
	if err := c.try(change); !errors.Is(err, state.ErrSpent) {
		t.Errorf("after the certificate's end: got %v, want the request to be void", err)
	}
	change.Time = uint64(end.UnixMilli())
	if err := c.try(change); err != nil {
		t.Errorf("at the certificate's end: %v", err)
	}
}
