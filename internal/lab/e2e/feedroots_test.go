package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

func (s *story) metricsOf(name string) (map[string]float64, error) {
	node, err := s.cluster.Node(name)
	s.must(err)
	return scratch.Metrics(s.ctx, node)
}

// wantRoots waits until each node has witnessed a block that is committed after the call, and requires that none has seen roots differ.
func (s *story) wantRoots(names ...string) {
	s.Helper()
	s.wantAppends()
	for _, name := range names {
		var committed float64
		s.await(func() error {
			m, err := s.metricsOf(name)
			if committed == 0 {
				committed = m["kestrel_committed_height"]
			}
			if differences := m["kestrel_feed_differences_total"]; differences > 0 {
				s.Fatalf("%s has seen %v other roots", name, differences)
			} else if witnessed := m["kestrel_feed_witnessed_height"]; err == nil && (witnessed <= committed || m["kestrel_feed_rows"] == 0) {
				return fmt.Errorf("%s has witnessed block %v with %v rows, want one above %v", name, witnessed, m["kestrel_feed_rows"], committed)
			}
			return err
		})
	}
}

// wakeFeeds restarts a node as one that a light node has asked before.
func (s *story) wakeFeeds(name string) {
	s.kill(name)
	folder := filepath.Join(s.dataDir(name), feed.Folder)
	s.must(os.MkdirAll(folder, 0o700))
	s.must(os.WriteFile(filepath.Join(folder, "awake"), nil, 0o600))
	s.start(name)
}

func TestTheClusterIsNotHealthyWhileTooFewSignTheFeedsAndAppendsGoOn(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3}, 20)
	blockers := []string{filepath.Join(s.dataDir("n2"), feed.Folder), filepath.Join(s.dataDir("n3"), feed.Folder)}
	s.must(errors.Join(os.WriteFile(blockers[0], nil, 0o600), os.WriteFile(blockers[1], nil, 0o600)))
	s.wakeFeeds("n1")
	s.awaitStatus(func(status *client.Status) bool {
		return !status.Healthy && slices.Contains(status.Problems, "the feeds need attention")
	})
	s.wantAppends()
	s.must(os.Remove(blockers[0]))
	s.wantRoots("n1", "n2")
	s.wantHealthy()
	s.end("")
}

func TestTheFeedsRootsGoOnThroughADiscardAndARestore(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Retain: 4 << 20}, 1000)
	all := []string{"n1", "n2", "n3"}
	s.wakeFeeds("n3")
	s.wantRoots(all...)
	reader := s.dial(client.Options{})
	s.await(func() error {
		for _, err := range reader.Read(s.ctx, client.Query{}) {
			if errors.As(err, new(*client.GoneError)) {
				return nil
			}
			break
		}
		return errors.New("the first entry has yet to be discarded")
	})
	s.erase("n2")
	s.start("n2")
	s.wantRoots(all...)
	s.wantHealthy()

	s.must(s.cluster.Down())
	_, err := s.cluster.Restore(s.ctx, setup.Restoration{GiveUp: time.Minute, GiveUpPending: true})
	s.must(err)
	if _, err := os.Stat(filepath.Join(s.dataDir("n1"), feed.Folder, "epoch-0")); err != nil {
		t.Errorf("the lists are left behind: %v", err)
	}
	s.load.Stop()
	s.start(all...)
	s.load, err = s.cluster.Load(s.ctx, bench.Defaults())
	s.must(err)
	s.wantRoots(all...)
	s.load.Stop()
}

func TestTheFeedsRootsGoOnThroughReplacementsAndAGeneralRestart(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 2, Replicas: 1}, 100)
	const replica = "n6"
	if m, err := s.metricsOf(replica); err != nil || m["kestrel_feed_awake"] != 0 {
		t.Fatalf("the feeds run though nobody has asked (%v)", err)
	}
	s.wakeFeeds(replica)
	s.wantRoots("n1", "n2", "n3", replica)

	// A file in the place of its folder keeps each newcomer from making a table.
	blockers := []string{filepath.Join(s.dataDir("n4"), feed.Folder), filepath.Join(s.dataDir("n5"), feed.Folder)}
	s.must(errors.Join(os.WriteFile(blockers[0], nil, 0o600), os.WriteFile(blockers[1], nil, 0o600)))
	replaced := make(chan error, 1)
	go func() {
		_, err := s.cluster.Operator.Replace(s.ctx, swaps([]string{"n1", "n2"}, "n4", "n5"), nil)
		replaced <- err
	}()
	s.awaitStatus(func(status *client.Status) bool {
		return !status.Healthy && !slices.Contains(status.Acceptors, "n1") && strings.Contains(strings.Join(status.Problems, "\n"), "cannot work out the feeds")
	})
	s.wantRoots("n3", replica) // which only the leavers' signatures allow
	if len(replaced) > 0 {
		t.Fatalf("the replacement ended while one acceptor had the table (%v)", <-replaced)
	}
	s.must(errors.Join(os.Remove(blockers[0]), os.Remove(blockers[1])))
	s.must(<-replaced)
	s.erase("n1", "n2")
	left := []string{"n3", "n4", "n5", replica}
	s.wantRoots(left...)

	s.kill(left...)
	s.start(left...)
	s.wantRoots(left...)
	s.awaitStatus(func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "feeds") })
	})
	s.end("")
}
