package await_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
)

func TestHoldersOfAMutexSleepInTurnOnAVirtualClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu await.Mutex
		var holders sync.WaitGroup
		began := time.Now()
		for range 3 {
			holders.Go(func() {
				mu.Lock()
				defer mu.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		if took := time.Since(began); took != 3*time.Second {
			t.Errorf("three turns of a second took %v", took)
		}
	})
}
