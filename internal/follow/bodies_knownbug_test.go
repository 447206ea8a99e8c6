package follow

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// These are the first limits of TestEachNodeMovesTheLogAboutOnce, which follow from the acceptors' feeding one group.
func TestKnownBugAcceptorsSendManyReplicasTheLogMoreThanOnce(t *testing.T) {
	play(t, setting{replicas: 35, archived: true}, func(w *world) {
		w.passArchived(2 * time.Second)
		time.Sleep(200*time.Millisecond + watchEvery)
		var broken error
		if all, most, _ := w.times(w.acceptors); all > 1.001 || most > 0.25 {
			broken = fmt.Errorf("the acceptors sent the log %.2f times, and one of them %.2f times", all, most)
		}
		knownbug.Expect(w.T, broken, "the acceptors sent the log")
	})
}

// A replica that served a reader of the whole log was once spared from forwarding. Now only its operator can excuse it.
func TestKnownBugAReplicaThatServesAWholeReaderStillForwards(t *testing.T) {
	for _, busy := range []int{1, 8} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			play(t, eight, func(w *world) {
				for i := range 4 * time.Second / commitEvery {
					if i == 3*time.Second/commitEvery {
						w.reset()
					}
					for _, m := range w.replicas[:busy] {
						m.out.meter.Count(int(peak * commitEvery.Seconds()))
					}
					w.passArchived(commitEvery)
				}
				var broken error
				if sent, _, _ := w.times(w.replicas[:min(busy, 2)]); sent > 0 {
					broken = fmt.Errorf("the busy still forward, %.2f times the log", sent)
				}
				knownbug.Expect(w.T, broken, "the busy still forward")
			})
		})
	}
}
