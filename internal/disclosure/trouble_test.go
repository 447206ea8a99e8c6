package disclosure

import (
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/pace"
)

func TestEveryKeeperKnowsOfATroubleWhileItLasts(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		want := func(trouble string) {
			t.Helper()
			for _, keeper := range []string{"n1", "n2", "n3"} {
				if got, _ := w.node(keeper).TroubleOf(n.config.Credentials.Key); got != trouble {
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

// The status is healthy unless a keeper knows of a trouble. The time is simulated.
func TestANodeTellsOfATroubleAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		key := n.config.Credentials.Key
		n.lacksEntries.Store(true)
		if own, age := n.TroubleOf(key); own != LacksEntries || age != 0 {
			t.Errorf("the node itself says %q, as of %v ago", own, age)
		}
		const wait = pace.SlowestRetry + 100*time.Millisecond
		time.Sleep(wait)
		if told, age := w.node("n1").TroubleOf(key); told != LacksEntries || age <= 0 || age > wait {
			t.Errorf("the keeper says %q, as of %v ago", told, age)
		}
	})
}
