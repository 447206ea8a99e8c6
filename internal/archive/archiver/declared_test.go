package archiver

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// The test's clock cannot go back, so a short expiry stands in for a fast clock.
func TestAnExpiryIsNotWitnessedOnceTheClockIsSetRight(t *testing.T) {
	for name, looksAgain := range map[string]bool{"at once": false, "after its next look": true} {
		t.Run(name, func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
				c.settings = "?expire=1s"
				c.archiveQuietly(10)
				time.Sleep(time.Minute)
				k := c.keeper(0)
				if k.findExpired(c.Context()); len(k.declarations(c.status(0))) == 0 {
					c.Fatal("with the fast clock nothing seems old")
				}
				k.archive.Expire = 720 * time.Hour
				if looksAgain {
					k.findExpired(c.Context())
				}
				if found := k.declarations(c.status(0)); len(found) > 0 {
					c.Errorf("it would still witness %v", found)
				}
			})
		})
	}
}
