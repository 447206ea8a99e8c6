package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/ledger"
)

func TestAKeyPaysOnlyForItselfAndCannotSaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, greedy, other := New(1000), ledger.Key{1}, ledger.Key{2}
		for range 2 {
			began := time.Now()
			for range 100 {
				a.Charge(greedy, 100)
				if a.Debt(other) > 0 || !a.Await(greedy, nil) {
					t.Fatal("another key owes, or the wait failed")
				}
			}
			if took := time.Since(began); took != 10*time.Second-burstTime {
				t.Errorf("ten seconds' worth took %v", took)
			}
			time.Sleep(time.Hour)
		}
		if a.Charge(other, 1); len(a.buckets) != 1 {
			t.Error("an idle key is remembered")
		}
	})
}
