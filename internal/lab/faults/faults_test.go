package faults_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// timeout bounds a whole test. It tells a hang from a slow machine, and says nothing of speed.
const timeout = 2 * time.Minute

func TestMain(m *testing.M) {
	faults.Divert()
	os.Exit(m.Run())
}

// A trial is a cluster and one writer. At its end every acknowledged entry must read back.
type trial struct {
	*testing.T
	*faults.Cluster
	ctx      context.Context
	operator *client.Client
	writer   *client.Writer
	acked    [][]byte
}

func begin(t *testing.T, o faults.Options) *trial {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	r := &trial{T: t, ctx: ctx}
	var err error
	r.Cluster, err = faults.Start(ctx, o)
	r.must(err)
	t.Cleanup(r.cleanUp)
	r.operator = r.dial(client.Options{})
	r.writer, err = r.operator.NewWriter(ctx)
	r.must(err)
	r.append(3, 100)
	return r
}

func (r *trial) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *trial) cleanUp() {
	for _, name := range r.Names() {
		if log := r.logOf(name); strings.Contains(log, "DATA RACE") {
			r.Errorf("%s raced:\n%s", name, log)
		} else if node, _ := r.Node(name); r.Failed() {
			r.Logf("the end of %s's log:\n%s", name, scratch.LastWords(node))
		}
	}
	r.must(r.Remove())
}

func (r *trial) logOf(name string) string {
	node, err := r.Node(name)
	r.must(err)
	log, err := os.ReadFile(node.LogFile)
	r.must(err)
	return string(log)
}

func (r *trial) dial(options client.Options) *client.Client {
	r.Helper()
	profile, err := r.Operator()
	r.must(err)
	c, err := client.Dial(r.ctx, profile, options)
	r.must(err)
	r.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *trial) append(count, size int) {
	r.Helper()
	for range count {
		payload := fmt.Appendf(make([]byte, size), "%d", len(r.acked))
		_, _ = rand.Read(payload[:size]) // or it would take next to no room on a disk
		_, err := r.writer.Append(r.ctx, "", payload)
		r.must(err)
		r.acked = append(r.acked, payload)
	}
}

func (r *trial) await(what string, condition func() bool) {
	r.Helper()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (r *trial) awaitStatus(what string, want func(*client.Status) bool) (status *client.Status) {
	r.Helper()
	r.await(what, func() bool {
		status, _ = r.operator.Status(r.ctx)
		return status != nil && want(status)
	})
	return status
}

// acceptors lists the acceptors, the leader first.
func (r *trial) acceptors() []string {
	r.Helper()
	s := r.awaitStatus("there is a leader", func(s *client.Status) bool { return s.Fresh && s.Leader != "" })
	return append([]string{s.Leader}, slices.DeleteFunc(s.Acceptors, func(name string) bool { return name == s.Leader })...)
}

func (r *trial) end() {
	r.Helper()
	r.must(r.Heal())
	r.must(r.Restart(r.ctx, r.Names()...))
	r.append(3, 100)
	r.must(r.WaitHealthy(r.ctx))
	var log [][]byte
	for e, err := range r.dial(client.Options{}).Read(r.ctx, client.Query{Fresh: true}) {
		r.must(err)
		log = append(log, e.Payload)
	}
	if !slices.EqualFunc(log, r.acked, bytes.Equal) {
		r.Fatalf("the log's %d entries are not the %d that were acknowledged", len(log), len(r.acked))
	}
	r.must(r.CheckRunning())
}

func TestAFullDiskTakesANodeOutUntilThereIsRoom(t *testing.T) {
	for says, disk := range map[string]faults.Disk{"no space left on device": {Full: true}, "input/output error": {FailSyncs: true}} {
		t.Run(says, func(t *testing.T) {
			r := begin(t, faults.Options{Acceptors: 3})
			leader := r.acceptors()[0]
			r.must(r.SetDisk(disk, leader))
			r.append(3, 100)
			r.await("the node says what is wrong", func() bool { return strings.Contains(r.logOf(leader), says) })
			r.awaitStatus("status names the node", func(s *client.Status) bool {
				return !s.Healthy && strings.Contains(strings.Join(s.Problems, " "), leader)
			})
			r.must(r.Heal())
			r.must(r.WaitHealthy(r.ctx))

			r.must(r.Kill(slices.DeleteFunc(r.acceptors(), func(name string) bool { return name == leader })[0]))
			r.append(3, 100) // which takes the vote of the node that was full
			r.end()
		})
	}
}

// Only a node that was already running used to wait for room.
func TestANodeThatStartsOnAFullDiskWaits(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	r.must(r.Kill("n1", "n2"))
	r.must(r.SetDisk(faults.Disk{Full: true}, "n1"))
	r.must(r.SetDisk(faults.Disk{FailSyncs: true}, "n2"))
	r.must(r.Restart(r.ctx, "n1", "n2"))
	r.await("both say that they wait", func() bool {
		r.must(r.CheckRunning())
		return strings.Contains(r.logOf("n1"), "rejoin by itself") && strings.Contains(r.logOf("n2"), "rejoin by itself")
	})
	r.end()
}

func TestEveryDiskFillsAtOnce(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	r.must(r.SetDisk(faults.Disk{Full: true}, r.Names()...))
	r.acked = append(r.acked, []byte("while full"))
	r.must(r.writer.Send(r.ctx, "", []byte("while full"), func(*ledger.Receipt, error) {}))
	r.await("a node has given up", func() bool { return strings.Contains(r.logOf("n1")+r.logOf("n2"), "no space left") })
	r.end()
}

func TestPowerLossFindsUnsyncedWritesAndLosesNoAppend(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	for seed, unsynced := uint64(0), int64(0); seed < 3 || unsynced == 0; seed++ {
		r.must(r.SetDisk(faults.Disk{SyncDelay: 20 * time.Millisecond}, r.Names()...))
		r.append(5, 10_000)
		bytes, err := r.PowerOff(seed, r.Names()...)
		r.must(err)
		r.must(r.Restart(r.ctx, r.Names()...))
		unsynced += bytes
	}
	r.end()
}

func TestALeaderThatIsCutOffIsReplacedAndAnswersNothingFresh(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	nodes := r.acceptors()
	stranded := r.dial(client.Options{Node: nodes[0], Timeout: time.Second})
	r.must(r.Partition(nodes[:1], nodes[1:]))
	r.append(3, 100)
	for _, err := range stranded.Read(r.ctx, client.Query{Fresh: true}) {
		if !client.Retryable(err) {
			t.Fatalf("a fresh read from a node that is cut off gave %v", err)
		}
	}
	r.end()
}

func TestOldDamagedAndEmptyDisks(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	r.must(r.BackUp("n1"))
	for _, harm := range []func() error{
		func() error { return r.RollBack("n1") },
		func() error { return r.Erase("n2") },
		func() error { _, err := r.Truncate(1, "n3", 2); return err },
		func() error { _, err := r.FlipBits(1, "n1", 5); return err },
	} {
		r.append(3, 100)
		r.must(harm())
		r.end()
	}
}

func TestGarbageAndClockJumpsStopNothing(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	for i, name := range r.Names() {
		r.must(r.JumpClock(name, time.Duration(i-1)*time.Hour))
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		sent, err := r.Garbage(ctx, uint64(i), name)
		if cancel(); err != nil || sent == 0 {
			t.Fatalf("sent %d pieces of garbage: %v", sent, err)
		}
	}
	r.end()
}

func TestAnArchiveOutageIsReportedAndLosesNothing(t *testing.T) {
	const retention = 1 << 20
	r := begin(t, faults.Options{Acceptors: 3, Archive: true, Retain: retention})
	r.must(r.SetArchiveDown(true))
	r.append(100, retention/10)
	r.awaitStatus("the outage is reported", func(s *client.Status) bool { return strings.Contains(strings.Join(s.Problems, " "), "archive") })
	// Each pack is on a majority, so one node may hold next to nothing.
	full := map[string]int64{}
	for _, name := range r.Names() {
		if use := r.DiskUse(name); use > 5*retention {
			full[name] = use
		}
	}
	if r.must(r.Heal()); len(full) == 0 {
		t.Fatal("no node kept what the archive lacks")
	}
	for name, use := range full {
		r.await("space is freed on "+name, func() bool { return r.DiskUse(name) < use-2*retention })
	}
	r.end()
}

func TestACrashIsNoticedEvenAfterARestart(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3})
	node, err := r.Node("n2")
	r.must(err)
	r.must(syscall.Kill(node.PID, syscall.SIGKILL))
	r.await("it has ended", func() bool { node, _ = r.Node("n2"); return node.PID == 0 })
	r.must(r.Restart(r.ctx, "n2"))
	if err := r.CheckRunning(); err == nil || !strings.HasPrefix(err.Error(), "n2 ended by itself") {
		t.Fatalf("CheckRunning gave %v", err)
	}
}
