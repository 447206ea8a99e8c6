package disclosure

import (
	"syscall"
	"testing"
	"time"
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
