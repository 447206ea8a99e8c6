package server

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/pack"
)

func TestFarLookupsKeepTheirRateUnderTwiceTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes, seconds = 400 * time.Millisecond, 60
		const canServe = int64(maxFarLookups * seconds * time.Second / takes)
		var q farLookups
		var served, refusedLate atomic.Int64
		var lookups sync.WaitGroup
		ctx := context.WithValue(t.Context(), callKey{}, new(call))
		for range 2 * canServe {
			time.Sleep(takes / maxFarLookups / 2)
			lookups.Go(func() {
				began := time.Now()
				leave, err := q.enter(ctx, false)
				if waited := time.Since(began); waited > 2*farQueueTime || err != nil && !errors.Is(err, errBusy) {
					t.Errorf("a lookup waited for %v, and got %v", waited, err)
				} else if err != nil && waited > 0 {
					refusedLate.Add(1)
				}
				if err == nil {
					time.Sleep(takes)
					served.Add(1)
					leave()
				}
			})
		}
		lookups.Wait()
		if served.Load() < canServe*9/10 || refusedLate.Load() > canServe/10 || q.reading != 0 {
			t.Errorf("it served %d of a possible %d, refused %d only after a wait, and has %d places taken", served.Load(), canServe, refusedLate.Load(), q.reading)
		}
	})
}

func TestALookupSaysThatItIsWorkingOnlyWhileTheArchiveAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q farLookups
		var said atomic.Int64
		leave, err := q.enter(context.WithValue(t.Context(), callKey{}, &call{sayWorking: func() { said.Add(1) }}), true)
		if err != nil {
			t.Fatal(err)
		}
		defer leave()
		time.Sleep(time.Minute + time.Millisecond)
		if said.Load() != 0 {
			t.Error("it is working though no read has ended")
		}
		q.noteRead()
		time.Sleep(time.Minute)
		if got := said.Load(); got != int64(workingWithin/workingEvery) {
			t.Errorf("it said so %d times for one read", got)
		}
	})
}

// Each of eight nodes is offered all the load, and a caller gives up after five seconds.
func TestNodesThatShareASlowStoreWasteNoneOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, each, seconds = 50, 5 * time.Millisecond, 60
		const canServe = int64(seconds * time.Second / each / requests)
		var nodes [8]farLookups
		var inTime atomic.Int64
		var lookups sync.WaitGroup
		store := make(chan struct{}, 1)
		for i := range 16 * canServe {
			time.Sleep(requests * each / 16)
			lookups.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callKey{}, new(call)), 5*time.Second)
				defer cancel()
				leave, err := nodes[i%8].enter(ctx, false)
				if err != nil {
					return
				}
				defer leave()
				for j := 0; j < requests && ctx.Err() == nil; j++ {
					store <- struct{}{}
					time.Sleep(each)
					<-store
				}
				if ctx.Err() == nil {
					inTime.Add(1)
				}
			})
		}
		lookups.Wait()
		if inTime.Load() < canServe*9/10 {
			t.Errorf("%d of a possible %d lookups were answered in time", inTime.Load(), canServe)
		}
	})
}

func TestAKeyMayLookUpAsManyStrangersAsItsHospitalMayGain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for gainsPerHour, want := range map[int]int{0: outsidePerSecond, 5000: outsidePerSecond, 36_000: 10} {
			o, c, patient := outsideLookups{gainsPerHour: func() int { return gainsPerHour }}, new(call), 0
			spend := func() (n int) {
				for ; o.hasRoom(c, pack.HashKey(strconv.Itoa(patient))); n, patient = n+1, patient+1 {
					o.charge(c, pack.HashKey(strconv.Itoa(patient)))
				}
				return n
			}
			burst := spend()
			time.Sleep(time.Second)
			if got := spend(); burst != outsideBurst || got != want {
				t.Errorf("with %d gains an hour it looked up %d at once and %d a second, want %d", gainsPerHour, burst, got, want)
			}
		}
	})
}
