package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestTheScrubFindsWhatEachStoreLoses(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(6, both...)
		w.start(0, 1, 2)
		w.await("all is read", func() bool { return slices.Equal(w.findings(second).Sound, run(1, 18)) })
		w.flipBit(w.objectAt(first, archive.Bodies, 4))
		w.remove(w.objectAt(second, archive.Outlines, 13))
		w.await("both are found, and no more", func() bool {
			return slices.Equal(w.findings(first).Missing, run(4, 6)) && slices.Equal(w.findings(second).Missing, run(13, 15))
		})
	})
}

// Without the gap's headers nothing links the blocks before it. Their bodies are what `kestrel archive read --unlinked` would need.
// At this rate the sample alone would take hours over the run.
func TestTheScrubFollowsARunOfRotToBothItsEnds(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(24, first)
		for h := ledger.Height(4); h <= 69; h += 3 {
			w.flipBit(w.objectAt(first, archive.Bodies, h))
		}
		w.adjust = func(c *Config) { c.ScrubRate = 1 << 10 }
		w.start(0)
		w.await("the whole run is found", func() bool { return slices.Equal(w.findings(first).Missing, run(4, 69)) })
	})
}

func TestTheScrubGoesOnPastSegmentsThatItCannotLink(t *testing.T) {
	for name, declared := range map[string]bool{"below a declared gap": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.grow(5, first)
				if w.headers = run(13, 15); declared {
					w.cutOff(first)
				}
				w.flipBit(w.objectAt(first, archive.Bodies, 1))
				w.flipBit(w.objectAt(first, archive.Bodies, 13))
				w.start(0)
				w.await("both are found", func() bool { return slices.Equal(w.findings(first).Missing, run(1, 3).Union(run(13, 15))) })
			})
		})
	}
}

func TestAStoreThatIsUnmountedIsNotFoundToLackAnything(t *testing.T) {
	simulate(t, func(w *world) {
		w.grow(3, both...)
		w.unmount(second)
		v, _ := w.start(0)
		time.Sleep(timeout)
		if w.want("missing", w.findings(second).Missing, nil); len(v[0].Problems()) > 0 {
			w.Errorf("the chores report the outage too: %q", v[0].Problems())
		}
	})
}

func TestAcceptorsShareAPassAndEachCoversAllInARound(t *testing.T) {
	has := run(3, 40).Union(run(55, 231))
	for acceptors := 1; acceptors <= 30; acceptors++ {
		var inFirstPass ranges.Ranges
		var blocks uint64
		for place := range acceptors {
			w, r := &watch{has: has, place: place, acceptors: acceptors}, &rota{lotBlocks: 10}
			var inRound ranges.Ranges
			for next := r.next(w); next.Len() > 0; next = r.next(w) {
				next = next.Bottom(3)
				if inRound.Overlaps(next) {
					t.Fatalf("one of %d reads %v twice in a round", acceptors, next)
				} else if r.passes == 1 {
					inFirstPass, blocks = inFirstPass.With(next), blocks+uint64(next.Len())
				}
				inRound = inRound.With(next)
				r.take(next.High + 1)
			}
			if !slices.Equal(inRound, has) {
				t.Fatalf("one of %d reads %v in a round", acceptors, inRound)
			}
		}
		if !slices.Equal(inFirstPass, has) || blocks != has.Count() {
			t.Fatalf("%d acceptors read %d blocks in a pass: %v", acceptors, blocks, inFirstPass)
		}
	}
}

// No cursor outlives an acceptor, so acceptors that are soon replaced must not all begin at one place.
func TestAnAcceptorBeginsAnywhere(t *testing.T) {
	var begun ranges.Ranges
	for i := range 10_000 {
		begun = begun.With((&rota{lotBlocks: 10}).next(&watch{has: run(1, 95), place: i % 3, acceptors: 3}).Bottom(1))
	}
	if !slices.Equal(begun, run(1, 95)) {
		t.Errorf("they begin only at %v", begun)
	}
}

// growLarge adds segments of about 256 KiB.
func (w *world) growLarge(segments int) {
	random, order := rand.NewChaCha8([32]byte{}), make([]byte, 256<<10)
	for range segments {
		_, err := random.Read(order)
		w.must(err)
		w.locked(func() { w.log.Append(string(order)) })
		w.put(w.top(), w.top(), first)
	}
}

func TestTheScrubKeepsToItsRateAndSaysHowLongItTakes(t *testing.T) {
	for period, takes := range map[time.Duration]time.Duration{0: 400 * time.Second, 100 * time.Second: 100 * time.Second} {
		t.Run(fmt.Sprint("period ", period), func(t *testing.T) {
			simulate(t, func(w *world) {
				const segments = 40
				w.growLarge(segments)
				w.adjust = func(c *Config) { c.ScrubRate, c.ScrubPeriod = segments*(256<<10)/400.0, period }
				v, _ := w.start(0) // it reads a third of the store in that time
				time.Sleep(takes)
				if read := w.findings(first).Sound.Count(); read < segments/3-2 || read > segments/3+2 {
					w.Errorf("one of three acceptors has read %d segments of %d", read, segments)
				}
				if got := v[0].Store(first).ScrubTakes(); got < takes*9/10 || got > takes*11/10 {
					w.Errorf("it says that a scrub takes %v, want %v", got, takes)
				}
			})
		})
	}
}

func TestAPeriodThatTheScrubCannotMeetIsNotGivenAsItsTime(t *testing.T) {
	simulate(t, func(w *world) {
		const segments = 40
		w.growLarge(segments)
		w.adjust = func(c *Config) { c.ScrubPeriod = time.Millisecond }
		v, _ := w.start(0)
		time.Sleep(time.Second)
		if got, least := v[0].Store(first).ScrubTakes(), segments*stepPause/4; got < least {
			w.Errorf("it says that a scrub takes %v, and its steps alone take over %v", got, least)
		}
	})
}

// The log gains 4 MiB a second, which is a thirtieth of the peak.
func TestLimitTheScrubReadsLittleOfABusyLog(t *testing.T) {
	simulate(t, func(w *world) {
		w.start(0, 1, 2)
		for range 64 {
			w.growLarge(2)
			time.Sleep(time.Second / 8)
		}
		var broken error
		if read := ledger.Height(w.findings(first).Sound.Count()); read < w.top()/2 {
			broken = fmt.Errorf("the scrub has read only %d blocks of %d", read, w.top())
		}
		knownbug.ExpectLimit(w.T, broken, "has read only")
	})
}
