package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
)

func TestKnownBugALightNodeRefusesALookupOfDiscardedEntriesThatItHas(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 8<<20, 0)
	payload := make([]byte, 32<<10) // too large to ride in its block, which would stay
	rand.Read(payload)
	first, err := c.writers[0].Append(c.ctx, "discharged", payload)
	c.must(err)
	hasFirstEntry := func(name string) bool {
		_, err := c.callAt(name, c.ProfilePath()).Receipt(c.ctx, new(api.ReceiptRequest))
		return api.FailureOf(err).GetReason() != api.Reason_REASON_GONE
	}
	for slices.ContainsFunc([]string{"n1", "n2", "n3", twinReplica}, hasFirstEntry) {
		c.order(100, 32<<10)
		c.match("more orders", 0)
	}
	c.until("a read of the discarded entry", func(ctx context.Context) error {
		given, err := c.readAtLight(ctx, &api.ReadRequest{Fresh: true})
		if err == nil && !slices.Contains(given, first.Position) {
			t.Fatalf("a read gives %v, without position %d", given, first.Position)
		}
		return err
	})
	var broken error
	c.until("an answer to the lookup", func(ctx context.Context) error {
		_, _, err := lookUp(ctx, newPharmacy(c).light, &api.LookupRequest{Key: "discharged", Fresh: true, Links: true})
		if api.FailureOf(err).GetReason() != api.Reason_REASON_GONE {
			return err
		}
		broken = fmt.Errorf("the lookup is refused: %w", err)
		return nil
	})
	knownbug.Expect(t, broken, "the lookup is refused")
}
