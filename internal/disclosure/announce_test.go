package disclosure

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
)

func (w *world) cut(cut bool, names ...string) {
	for _, name := range names {
		w.node(name).cutOff.Store(cut)
	}
}

// restartUnseen stops a node in the ordinary way, and starts it while the other keepers are out of reach.
func (w *world) restartUnseen(name string) {
	w.node(name).stop()
	w.cut(true, "n1", "n2", "n3")
	w.start(name, w.node(name).disk)
	time.Sleep(40 * time.Second)
	synctest.Wait()
}

// passesForWhole revokes n6, and reports whether nothing then shows its last run.
func (w *world) passesForWhole() bool {
	w.revoke("n6")
	w.cut(false, "n1", "n2", "n3")
	return !slices.ContainsFunc(w.report("n1"), func(line *api.Disclosure) bool { return line.Kind == "missing" && line.Node == "n6" })
}

func TestAKeeperHearsOfARunBeforeItsFirstAnswer(t *testing.T) {
	for _, onlyGateways := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.onlyGateways.Store(onlyGateways)
			w.restartUnseen("n6")
			w.cut(false, "n1", "n2", "n3")
			w.must(w.give("n6", "dr-a"))
			if w.passesForWhole() {
				w.Error("the report passes for whole")
			}
		})
	}
}

func TestARunThatNoKeeperHearsOfGivesNothing(t *testing.T) {
	for node, keeper := range map[string]string{"n6": "n3", "n2": "n1"} {
		inWorld(t, func(w *world) {
			w.restartUnseen(node)
			for range 3 {
				if err := w.give(node, "dr-a"); !errors.Is(err, errUnannounced) {
					w.Fatalf("%s answers with %v", node, err)
				}
			}
			w.cut(false, keeper)
			w.must(w.give(node, "dr-b"))
			w.cut(true, keeper)
			w.must(w.give(node, "dr-c"))
			w.cut(false, "n1", "n2", "n3")
			w.want("n1", node+" ehr dr-b", node+" ehr dr-c")
		})
	}
}

func TestARunThatCannotSaveItsFirstBatchGivesNothingUntilItCan(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.node("n6").disk
		w.node("n6").stop()
		files.Intercept(func(what string) error {
			if strings.Contains(what, "routine") {
				return syscall.ENOSPC
			}
			return nil
		})
		w.start("n6", files)
		if err := w.give("n6", "dr-a"); !errors.Is(err, errUnannounced) {
			w.Fatalf("it answers with %v", err)
		}
		files.Intercept(nil)
		w.must(w.give("n6", "dr-b"))
		w.want("n1", "n6 ehr dr-b")
	})
}

func TestASecondKeeperHearsOfARunAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.restartUnseen("n6")
		w.cut(false, "n1", "n2", "n3")
		n := w.node("n6")
		w.must(n.Announce(w.Context()))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		know := 0
		for _, name := range []string{"n1", "n2", "n3"} {
			s := w.node(name).store
			w.must(s.locked(func() error {
				if in := s.series[n.routine.id]; in != nil && n.showsRun(n.routine.id, in.have) {
					know++
				}
				return nil
			}))
		}
		if know < copies {
			w.Errorf("%d keepers know of the run", know)
		}
	})
}
