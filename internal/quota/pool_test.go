package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberThatWaitsForAPoolHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(60, 0)
		newClaim := func() Claim { return Claim{p, new(Account), new(Account)} }
		hog, other := newClaim(), newClaim()
		if !hog.Try(30) || hog.Try(1) {
			t.Fatal("a member's share is not half")
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if hog.Take(brief, 5) == nil {
			t.Fatal("it got more by waiting")
		}
		taken := make(chan error)
		go func() { taken <- hog.Take(t.Context(), 10) }()
		synctest.Wait()
		if !other.Try(30) || newClaim().Try(1) {
			t.Error("the others did not get just the rest")
		}
		hog.Free(10)
		if err := <-taken; err != nil {
			t.Error(err)
		}
	})
}
