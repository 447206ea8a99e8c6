package feed

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// tell runs a story of three acceptors, two spares and a replica, whose feeds are awake and have some days of history.
func tell(t *testing.T, story func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, ledger.Protocol9, 2)
		w.startAll()
		w.replica().feeds().Newest()
		w.grow(40)
		w.settle()
		story(w)
	})
}

func (w *world) wantAllFeeds(after ledger.Height) {
	w.Helper()
	w.settle()
	m := w.model(1 << 32)
	for _, n := range w.serving() {
		n.wantFeeds(m, after)
	}
}

func (n *node) awaitProblem(words string) {
	n.Helper()
	n.await(n.Enrolment.Name+" says "+words, func() bool { return strings.Contains(strings.Join(n.feeds().Status().Problems, "\n"), words) })
}

func (w *world) awaitHealth() {
	w.Helper()
	w.await("no node has a problem", func() bool {
		return !slices.ContainsFunc(w.serving(), func(n *node) bool { return len(n.feeds().Status().Problems) > 0 || n.feeds().Status().Ailing })
	})
}

func TestFeedsThatNobodyAsksForSendAndSaveNothing(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol8, ledger.Protocol9} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, protocol, 0)
			w.lose.Store(new(func(from, _ *node, _ bool) bool {
				t.Errorf("%s has sent a frame", from.Enrolment.Name)
				return true
			}))
			w.startAll()
			if protocol == ledger.Protocol8 { // whose other programs would hang up on the topic
				if _, err := w.replica().feeds().Next(t.Context(), 0); !errors.Is(err, ErrNotHeld) {
					t.Errorf("at version 8 a reader is told %v", err)
				}
			}
			w.grow(10)
			time.Sleep(time.Minute)
			for _, n := range w.nodes {
				if files, _ := n.folder(Folder).List("."); len(files) > 0 || n.feeds().Awake() || n.feeds().Inheriting() {
					t.Errorf("%s is awake, or has the files %v", n.Enrolment.Name, files)
				}
			}
		})
	}
}

func TestTheStatusSaysWhileTooFewCanSign(t *testing.T) {
	tell(t, func(w *world) {
		w.nodes[0].stop()
		w.write("north", "ann")
		w.settle()
		time.Sleep(time.Minute)
		w.awaitHealth()

		w.nodes[1].stop()
		w.nodes[2].awaitProblem("hears 1 of the 2 signers") // though the log is idle
		b := w.write("south", "ann")
		w.replica().awaitProblem("hears 1 of the 2 signers")
		if !w.nodes[2].feeds().Status().Ailing {
			t.Error("a leader would call the cluster healthy")
		}
		if newest, _ := w.replica().feeds().Newest(); newest.Root.Height >= b.Height {
			t.Error("an acceptor and a replica have witnessed a root")
		}
		w.startAll()
		w.wantAllFeeds(0)
		w.awaitHealth()
	})
}

func TestLeaversSignUntilTheNewcomersHaveTheTable(t *testing.T) {
	tell(t, func(w *world) {
		heirs := w.nodes[3:5]
		w.lose.Store(new(func(_, to *node, root bool) bool { return !root && slices.Contains(heirs, to) }))
		w.replace(w.nodes[0], heirs[0])
		w.replace(w.nodes[1], heirs[1])
		w.write("north", "ann")
		if took := w.settle(w.replica()); took > time.Second {
			t.Errorf("two replacements held a root up for %v", took)
		}
		time.Sleep(2 * heardFor)
		if !heirs[0].feeds().Inheriting() || !heirs[1].feeds().Inheriting() || w.nodes[2].feeds().Inheriting() {
			t.Error("just the newcomers, which lack the table, must hold up a release")
		}
		w.lose.Store(nil)
		w.await("the newcomers agree to a release", func() bool { return !heirs[0].feeds().Inheriting() && !heirs[1].feeds().Inheriting() })
		w.release(w.nodes[0])
		w.release(w.nodes[1])
		w.nodes[2].stop()
		w.grow(10)
		w.wantAllFeeds(0)
		newest, _ := w.replica().feeds().Newest()
		for _, s := range newest.Signatures {
			if !slices.Contains(heirs, w.nodeOf(s.Node)) {
				t.Errorf("%s has signed after its release", w.nodeOf(s.Node).Enrolment.Name)
			}
		}
	})
}

func TestAGeneralRestartDelaysRootsBySeconds(t *testing.T) {
	tell(t, func(w *world) {
		for _, n := range w.nodes {
			n.crash()
		}
		w.startAll()
		w.write("north", "ann")
		w.replica().feeds().Newest()
		if took := w.settle(); took > 5*time.Second {
			t.Errorf("the first root took %v of the virtual clock", took)
		}
		w.wantAllFeeds(0)
	})
}

func TestANodeWithAFalseTableIsOutvotedAndCopiesTheTrueOne(t *testing.T) {
	tell(t, func(w *world) {
		damaged, hidden := w.nodes[0], new(atomic.Bool)
		damaged.loseFeeds()
		damaged.bendDays = func(hospital string) bool { return hospital == "east" && hidden.Load() }
		damaged.start()
		w.settle()
		hidden.Store(true)
		w.write("east", "new")
		w.log.Later += uint64((26 * time.Hour).Milliseconds())
		w.write("west", "new")
		w.settle(w.nodes[1], w.nodes[2], w.replica()) // nothing halts
		w.replica().awaitProblem("different roots")
		for _, problem := range w.replica().feeds().Status().Problems {
			if strings.Contains(problem, damaged.Enrolment.Name) {
				t.Errorf("a node is named: %s", problem)
			}
		}
		w.await("a leader would call the cluster unhealthy", func() bool { return w.nodes[1].feeds().Status().Ailing })
		hidden.Store(false)
		w.wantAllFeeds(0)
		damaged.wantTable()
		w.awaitHealth()
	})
}

// falsify changes an answer so that it still decodes: lists have one position more.
func falsify(of subject, body []byte) []byte {
	var e epoch
	if of == ofManifest || of == ofPage || ledger.Unmarshal(body, &e) != nil {
		body[len(body)-1] ^= 1
		return body
	}
	first := e.lists[slices.IndexFunc(e.lists, func(l list) bool { return len(l) > 0 })]
	first[len(first)-1]++
	return ledger.Marshal(&e)
}

func TestANewcomerTakesNoFalseCopy(t *testing.T) {
	for name, lied := range map[string]subject{"lists": ofNewest, "old lists": ofEpoch, "manifest": ofManifest, "page": ofPage} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(w *world) {
				w.idle(ledger.FeedEpoch)
				w.grow(10)
				time.Sleep(time.Minute)
				w.publishFrom(w.log.Head().Height) // so the lists can only be copied
				heir, all, lies := w.nodes[3], new(atomic.Bool), new(atomic.Int64)
				var ids []uint64
				turn := make(chan struct{}, 1)
				all.Store(true)
				w.bend.Store(new(func(from *node, l *letter) {
					turn <- struct{}{}
					defer func() { <-turn }()
					if !l.answer && l.subject == lied {
						ids = append(ids, l.id)
					} else if slices.Contains(ids, l.id) && len(l.body) > 0 && (all.Load() || from != w.nodes[2]) {
						l.body = falsify(lied, l.body)
						lies.Add(1)
					}
				}))
				w.replace(w.nodes[0], heir)
				w.await("it has been lied to", func() bool { return lies.Load() >= 6 })
				all.Store(false)
				w.grow(5)
				w.wantAllFeeds(0)
				heir.wantTable()
				if differences := w.replica().feeds().Status().Differences; differences > 0 {
					t.Errorf("it has signed %d false roots", differences)
				}
			})
		})
	}
}

func TestTheEndOfAnEpochIsWitnessedThoughItsSignaturesWereLost(t *testing.T) {
	tell(t, func(w *world) {
		w.lose.Store(new(func(*node, *node, bool) bool { return true }))
		w.idle(ledger.FeedEpoch + 1)
		time.Sleep(time.Minute)
		w.stopAll()
		w.lose.Store(nil)
		w.startAll()
		w.grow(5)
		w.wantAllFeeds(0)
	})
}

func TestFeedsThatWakeAfterADiscardSayWhereTheyBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, ledger.Protocol9, 0)
		w.startAll()
		w.lose.Store(new(func(*node, *node, bool) bool { return true }))
		for _, n := range w.nodes { // each begins at another block
			w.grow(10)
			time.Sleep(time.Minute)
			w.publishFrom(w.log.Head().Height)
			n.feeds().Newest()
			time.Sleep(time.Minute)
		}
		w.lose.Store(nil)
		w.write("north", "ann")
		w.settle()
		newest, _ := w.replica().feeds().Newest()
		if _, err := w.replica().feeds().Next(t.Context(), newest.Root.After-1); !errors.Is(err, ErrNotHeld) {
			t.Errorf("a reader from before the first list is told %v", err)
		}
		w.grow(10)
		w.wantAllFeeds(newest.Root.After)
		w.awaitHealth()
	})
}

func TestDamagedFilesAreCopiedAgain(t *testing.T) {
	tell(t, func(w *world) {
		w.idle(2*ledger.FeedEpoch + 1)
		w.grow(10)
		w.settle()
		n := w.nodes[0]
		n.stop()
		files, err := n.folder(Folder).List(".")
		w.must(err)
		for name, size := range files {
			if name == epochName(0) || strings.HasPrefix(name, "rows-") {
				file, err := n.files.Open(n.folder(Folder).Path(name), vfs.Write)
				w.must(err)
				_, err = file.WriteAt([]byte("rot"), size/2)
				w.must(errors.Join(err, file.Close()))
			}
		}
		n.start()
		w.grow(5)
		w.wantAllFeeds(0)
		n.wantTable()
	})
}

func TestANodeThatCannotSaveItsListsGoesOnSigning(t *testing.T) {
	tell(t, func(w *world) {
		n := w.nodes[0]
		n.files.Intercept(func(name string) error {
			if strings.Contains(name, "epoch-") {
				return syscall.ENOSPC
			}
			return nil
		})
		w.nodes[1].stop()
		w.write("north", "ann")
		n.awaitProblem("cannot save")
		w.write("south", "ann")
		w.wantAllFeeds(0)
		n.files.Intercept(nil)
		w.awaitHealth()
	})
}

func TestOnlyAFullNodeWithARoleIsGivenTheTable(t *testing.T) {
	tell(t, func(w *world) {
		newest, _ := w.replica().feeds().Newest()
		question := letter{subject: ofPage, number: namedDay(&newest.Header)}
		for n, given := range map[*node]bool{w.replica(): true, w.nodes[3]: false} {
			page, _ := n.feeds().copier.ask(w.Context(), w.nodes[0].Enrolment.Key, question, heardFor)
			if len(page) > 0 != given {
				t.Errorf("%s was given %d bytes", n.Enrolment.Name, len(page))
			}
		}
	})
}

func TestARecoveryTakesOverTheFilesOfOneFolder(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a/feeds/awake", "a/feeds/epoch-0", "a/feeds/epoch-1.new", "b/feeds/awake", "b/feeds/epoch-1"} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for _, from := range []string{"none", "a", "a", "b"} {
		if err := Inherit(filepath.Join(dir, from), filepath.Join(dir, "new")); err != nil {
			t.Fatal(err)
		}
	}
	if files, _ := (vfs.OS{}).List(filepath.Join(dir, "new", Folder)); len(files) != 2 || files["epoch-0"] == 0 {
		t.Errorf("the new folder has %v", files)
	}
}
