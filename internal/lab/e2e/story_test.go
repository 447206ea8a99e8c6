package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli/noderun"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// timeout bounds a whole test. It tells a hang from a slow machine, and says nothing of speed.
const timeout = 2 * time.Minute

func TestMain(m *testing.M) {
	noderun.Divert()
	os.Exit(m.Run())
}

// A story is seven acceptors and some spares, under load from its beginning to its end.
type story struct {
	*testing.T
	ctx     context.Context
	cluster *scratch.Cluster
	load    *bench.Load
	history bytes.Buffer
	down    map[string]bool
}

func begin(t *testing.T, spares int) *story {
	t.Helper()
	return beginWith(t, dev.Options{Spares: spares}, 300)
}

// A story has about ten nodes. With a story for each processor, one disk's syncs took seconds.
var turns = make(chan struct{}, max(2, runtime.NumCPU()/5))

func beginWith(t *testing.T, options dev.Options, rate float64) *story {
	t.Helper()
	return beginWithin(t, options, rate, timeout)
}

func beginWithin(t *testing.T, options dev.Options, rate float64, timeout time.Duration) *story {
	t.Helper()
	options.Acceptors = cmp.Or(options.Acceptors, 7)
	payload := bench.Defaults().Payload
	if options.Retain > 0 {
		payload = bench.Random // so that entries take their full size on the disks
	}
	return beginOn(t, func(s *story) (*scratch.Cluster, error) { return scratch.Start(s.ctx, options) }, payload, rate, timeout)
}

func beginOn(t *testing.T, start func(*story) (*scratch.Cluster, error), payload bench.Payload, rate float64, timeout time.Duration) *story {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	s := &story{T: t, ctx: ctx, down: map[string]bool{}}
	var err error
	s.cluster, err = start(s)
	s.must(err)
	t.Cleanup(s.cleanUp)
	config := bench.Defaults()
	config.Rate, config.Clients, config.Duration, config.Drain, config.History = rate, 3, timeout, timeout, &s.history
	config.Payload = payload
	s.load, err = s.cluster.Load(ctx, config)
	s.must(err)
	s.wantAppends()
	return s
}

func (s *story) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *story) cleanUp() {
	if s.load != nil && s.Failed() {
		s.Logf("the load's own verdict: %v", s.load.Wait().Err())
	}
	nodes, _ := s.cluster.Nodes()
	for _, node := range nodes {
		log, _ := os.ReadFile(node.LogFile)
		if bytes.Contains(log, []byte("DATA RACE")) || bytes.Contains(log, []byte("panic: ")) {
			s.Errorf("%s raced or panicked:\n%s", node.Name, log)
		} else if s.Failed() {
			s.Logf("the end of %s's log:\n%s", node.Name, scratch.LastWords(node))
		}
		s.must(os.WriteFile(filepath.Join(s.ArtifactDir(), node.Name+".log"), log, 0o600))
	}
	s.must(s.cluster.Remove())
}

// await polls until check has nothing more to complain of.
func (s *story) await(check func() error) {
	s.Helper()
	for err := check(); err != nil; {
		time.Sleep(10 * time.Millisecond)
		next := check()
		if s.ctx.Err() != nil {
			s.Fatalf("gave up waiting: %v", err)
		}
		err = next
	}
}

// wantAppends waits until all that is due has been acknowledged, and then some more.
func (s *story) wantAppends() {
	s.Helper()
	due, _ := s.load.Counts()
	s.await(func() error {
		if _, acked := s.load.Counts(); acked < due+30 {
			return fmt.Errorf("%d appends are acknowledged, want %d", acked, due+30)
		}
		return nil
	})
}

func (s *story) awaitStatus(want func(*client.Status) bool) (status *client.Status) {
	s.Helper()
	s.await(func() (err error) {
		if status, err = s.cluster.Operator.Status(s.ctx); err == nil && (!status.Fresh || !want(status)) {
			return fmt.Errorf("the status is %+v", *status)
		}
		return err
	})
	return status
}

func (s *story) wantHealthy() {
	s.Helper()
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy })
}

// acceptors lists the acceptors, the leader first.
func (s *story) acceptors() []string {
	s.Helper()
	status := s.awaitStatus(func(status *client.Status) bool { return slices.Contains(status.Acceptors, status.Leader) })
	others := slices.DeleteFunc(status.Acceptors, func(name string) bool { return name == status.Leader })
	return append([]string{status.Leader}, others...)
}

func (s *story) kill(names ...string) {
	s.Helper()
	for _, name := range names {
		s.must(s.cluster.Kill(name))
		s.down[name] = true
	}
}

func (s *story) start(names ...string) {
	s.Helper()
	for _, name := range names {
		s.must(s.cluster.Start(s.ctx, name))
		delete(s.down, name)
	}
}

func (s *story) dataDir(name string) string {
	s.Helper()
	node, err := s.cluster.Node(name)
	s.must(err)
	return node.DataDir
}

// erase kills nodes and empties their disks.
func (s *story) erase(names ...string) {
	s.Helper()
	s.kill(names...)
	for _, name := range names {
		s.must(os.RemoveAll(s.dataDir(name)))
	}
}

func swaps(old []string, heirs ...string) []client.Swap {
	var all []client.Swap
	for i, heir := range heirs {
		all = append(all, client.Swap{Old: old[i], New: heir})
	}
	return all
}

func (s *story) replace(swaps []client.Swap) {
	s.Helper()
	var waiting string
	if _, err := s.cluster.Operator.Replace(s.ctx, swaps, func(p client.Progress) { waiting = p.Waiting }); err != nil {
		s.Fatalf("replacing %v: %v; its last word was %q", swaps, err, waiting)
	}
	s.must(s.cluster.CheckSwapped(s.ctx, swaps))
}

func (s *story) dial(options client.Options) *client.Client {
	s.Helper()
	profile, err := s.cluster.Profile("north")
	s.must(err)
	c, err := client.Dial(s.ctx, profile, options)
	s.must(err)
	s.Cleanup(func() { _ = c.Close() })
	return c
}

// end stops the load and checks it. A new client then reads the whole log, from the named node if any.
func (s *story) end(node string) (log []client.Entry) {
	s.Helper()
	s.wantAppends()
	s.load.Stop()
	s.must(s.load.Wait().Err())
	for e, err := range s.dial(client.Options{Node: node}).Read(s.ctx, client.Query{Fresh: true}) {
		s.must(err)
		log = append(log, e)
	}
	for text := range bytes.Lines(s.history.Bytes()) {
		var line struct {
			Op, Writer, Hash string
			Sequence         uint64
			Position         ledger.Position
		}
		if s.must(json.Unmarshal(text, &line)); line.Op != "append" && line.Op != "read" {
			continue
		}
		if int(line.Position) >= len(log) {
			s.Fatalf("the log now ends at %d, before %s", len(log), text)
		}
		e := log[line.Position]
		if sum := sha256.Sum256(e.Payload); e.Writer != line.Writer || e.Sequence != line.Sequence || hex.EncodeToString(sum[:8]) != line.Hash {
			s.Fatalf("the log now holds entry %d of %s in place of %s", e.Sequence, e.Writer, text)
		}
	}
	s.must(s.cluster.CheckRunning(slices.Collect(maps.Keys(s.down))...))
	return log
}
