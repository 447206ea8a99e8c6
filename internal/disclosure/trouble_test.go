package disclosure

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestEveryKeeperKnowsOfATroubleWhileItLasts(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		want := func(trouble string) {
			t.Helper()
			for _, keeper := range []string{"n1", "n2", "n3"} {
				if got := w.node(keeper).TroubleOf(n.config.Credentials.Key); got != trouble {
					t.Errorf("%s says that n6 %q, want %q", keeper, got, trouble)
				}
			}
		}
		n.lacksEntries.Store(true)
		w.rest()
		want("cannot get all of its hospital's entries")
		n.lacksEntries.Store(false)
		time.Sleep(2 * time.Second)
		want("")
		n.disk.Intercept(func(string) error { return syscall.ENOSPC })
		n.Note(lookup("ann", "dr-a"))
		w.rest()
		want("cannot save its records of access")
		w.kill("n6")
		w.rest()
		want("")
	})
}

// The status is healthy unless a keeper knows of a trouble.
func TestKnownBugTheStatusIsHealthyAtTheStartOfAReplicasFault(t *testing.T) {
	var broken error
	inWorld(t, func(w *world) {
		n := w.node("n6")
		n.lacksEntries.Store(true)
		time.Sleep(25 * time.Second)
		if w.node("n1").TroubleOf(n.config.Credentials.Key) == "" {
			broken = errors.New("after 25 s the keeper knows of no trouble")
		}
	})
	knownbug.Expect(t, broken, "knows of no trouble")
}
