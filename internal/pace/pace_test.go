package pace

import (
	"slices"
	"testing"
	"time"
)

func TestABackoffDoublesUpToItsCapAndComesBackNoFurtherThanItsFirstWait(t *testing.T) {
	b := NewBackoff(10, 70)
	var waits []int
	for range 5 {
		waits = append(waits, b.Next())
	}
	for range 3 {
		b.Ease(2)
		waits = append(waits, b.Wait())
	}
	for range 100 { // a shift would have overflowed
		b.Grow()
	}
	waits = append(waits, b.Wait())
	b.Reset()
	waits = append(waits, b.Wait())
	b.Saturate()
	waits = append(waits, b.Wait())
	if want := []int{10, 20, 40, 70, 70, 35, 18, 10, 70, 10, 70}; !slices.Equal(waits, want) {
		t.Errorf("the waits are %v, want %v", waits, want)
	}
}

func TestABucketSavesUpNoMoreThanItsBurstAndRemembersItsDebt(t *testing.T) {
	const now, burst = time.Hour, 3 * time.Second
	var b Bucket
	want := func(when string, at, debt time.Duration) {
		t.Helper()
		if got := b.Debt(at); got != debt {
			t.Errorf("%s it owes %v, want %v", when, got, debt)
		}
	}
	b.Charge(now, time.Second, burst)
	want("within the burst", now, 0)
	b.Charge(now, 10*time.Second, burst)
	want("after a cost above the burst", now, 8*time.Second)
	want("a second later", now+time.Second, 7*time.Second)
	b.Forgive(now, time.Minute)
	want("with nothing to forgive", now, 8*time.Second)
	b.Forgive(now, 2*time.Second)
	want("once forgiven", now, 2*time.Second)
}
