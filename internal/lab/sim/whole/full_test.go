package whole

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// smallDisk is far less than the retention, so only a lack of room drops anything.
const smallDisk = 32 * mb

// A filling is a cluster on small disks, with a writer that never gives up.
type filling struct {
	*cluster
	sent, acknowledged atomic.Int64
	paused             atomic.Bool
}

func withSmallDisks(t *testing.T, test func(*filling)) {
	slowtest.Mark(t)
	withLayout(t, layout{shares: []int{1}, link: linkRate, adjust: func(c *cluster) {
		for _, m := range c.members() {
			m.files.SetSize(smallDisk)
			m.Forgetful = true
		}
	}}, func(c *cluster) {
		f := &filling{cluster: c}
		c.tasks.Go(f.write)
		test(f)
	})
}

func (f *filling) write() {
	h := f.hospitals[0]
	cl := f.dialWith(h.Machine, enrol.Identity{Name: "ward", Hospital: "at-" + h.Name, Writer: true}, h.member, client.Options{Timeout: time.Hour})
	w, err := cl.NewWriter(f.ctx)
	for err == nil && f.ctx.Err() == nil {
		if time.Sleep(10 * time.Millisecond); f.paused.Load() || f.sent.Load() > f.acknowledged.Load()+100 {
			continue
		}
		payload := make([]byte, logRate/100)
		rand.Read(payload) // which cannot be compressed
		f.sent.Add(1)
		err = w.Send(f.ctx, "", payload, func(_ *ledger.Receipt, err error) {
			if err == nil {
				f.acknowledged.Add(1)
			} else if f.ctx.Err() == nil {
				f.t.Errorf("an append fails: %v", err)
			}
		})
	}
}

// awaitAppends returns once so many more megabytes have been acknowledged.
func (f *filling) awaitAppends(megabytes int64) {
	f.t.Helper()
	want := f.acknowledged.Load() + megabytes*mb/(logRate/100)
	f.awaitFor(time.Minute, progress, fmt.Sprint(megabytes, " MB of appends"), func() bool { return f.acknowledged.Load() >= want })
}

func (f *filling) awaitStatus(what string, holds func(*client.Status) bool) (status *client.Status) {
	f.t.Helper()
	defer func() {
		if f.t.Failed() && status != nil {
			f.t.Logf("the last problems were %q", status.Problems)
		}
	}()
	f.awaitFor(2*time.Minute, progress, what, func() bool {
		time.Sleep(500 * time.Millisecond)
		var err error
		status, err = f.operator.Status(f.ctx)
		return err == nil && holds(status)
	})
	return status
}

// settle requires that every entry which was sent is in the log once, and that the cluster is healthy.
func (f *filling) settle() {
	f.t.Helper()
	f.paused.Store(true)
	f.await(progress, "every append to be acknowledged", func() bool { return f.acknowledged.Load() == f.sent.Load() })
	status := f.awaitStatus("health", func(s *client.Status) bool { return s.Healthy })
	if int64(status.NextPosition) != f.sent.Load() {
		f.t.Errorf("%d entries were sent, and the log has %d", f.sent.Load(), status.NextPosition)
	}
}

// neverFull watches the disks until judge is called, which requires that none came near its last byte.
func (f *filling) neverFull() (judge func()) {
	var least atomic.Int64
	least.Store(smallDisk)
	ctx, cancel := context.WithCancel(f.ctx)
	f.tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			for _, m := range f.members() {
				free, _ := m.files.Space(dataDir)
				least.Store(min(least.Load(), free))
			}
		}
	})
	return func() {
		if cancel(); least.Load() < smallDisk/256 {
			f.t.Errorf("a disk had only %d bytes free", least.Load())
		}
	}
}

// wantRefusal requires that a new client's append ends with a retryable error that names the cause.
func (f *filling) wantRefusal(id enrol.Identity, only string) {
	f.t.Helper()
	cl := f.dialWith(f.network.Add(id.Name), id, f.seats[0], client.Options{Timeout: 3 * time.Second, Node: only})
	w, err := cl.NewWriter(f.ctx)
	f.must(err)
	if _, err = w.Append(f.ctx, "", []byte("an order")); !client.Retryable(err) || !errors.Is(err, client.ErrBusy) || !strings.Contains(err.Error(), "disks are full") {
		f.t.Errorf("%s is told: %v", id.Name, err)
	}
	if w, err = cl.NewWriter(f.ctx); err == nil { // as a bridge does, with a limit of its own
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		_, err = w.Append(ctx, "", []byte("an order"))
	}
	if !errors.Is(err, client.ErrBusy) || !strings.Contains(bridge.WhyUnanswered(cl), "disks are full") {
		f.t.Errorf("when its own time is up, %s is told: %v", id.Name, err)
	}
	f.must(cl.Close())
}

func TestAppendsAreRefusedWhileAStoresOutageHasFilledTheDisks(t *testing.T) {
	withSmallDisks(t, func(f *filling) {
		judge := f.neverFull()
		f.awaitAppends(2 * smallDisk / mb)
		f.stores[0].away.Store(true)
		warned := f.awaitStatus("a warning", func(s *client.Status) bool { return s.Room.Full || s.Room.SecondsLeft > 0 })
		if warned.Room.Full || warned.Room.SecondsLeft > 60 {
			t.Errorf("the first word of the disks is %+v", warned.Room)
		}
		filled := f.awaitStatus("full disks", func(s *client.Status) bool { return s.Room.Full })
		time.Sleep(time.Minute) // in which the acceptors fetch every body
		full := f.awaitStatus("full disks", func(s *client.Status) bool { return s.Room.Full })
		if blocks := full.Height - filled.Height; blocks > 40 {
			t.Errorf("in a minute in which a writer only waited, the log spent its room on %d blocks", blocks)
		}
		helps := func(advice string) bool { return strings.Contains(advice, "kestrel archive copies 1") }
		if !full.Fresh || full.Healthy || !slices.ContainsFunc(full.Advice, helps) {
			t.Errorf("the status is %+v", full)
		}
		f.wantRefusal(enrol.Identity{Name: "at-its-node", Hospital: "at-h1", Writer: true}, "h1")
		f.wantRefusal(enrol.Identity{Name: "signs-for-itself", Hospital: "elsewhere", Writer: true}, "")

		f.twoHospitals(func(operator *client.Client) (bool, error) { return operator.WaiveStore(f.ctx, f.stores[0].Name) })
		leader, followers := f.roles()
		took, err := f.operator.Replace(f.ctx, []client.Swap{{Old: leader.Name, New: f.seats[acceptors].Name}, {Old: followers[0].Name, New: f.seats[acceptors+1].Name}}, nil)
		f.must(err)
		f.within(recovery, "the wait for the leavers' release", took.Released, releaseWithin)

		f.stores[0].away.Store(false)
		f.awaitAppends(smallDisk / mb)
		judge()
		f.settle()
		for _, s := range f.stores {
			s.judgeHas(f.trimmed())
		}
	})
}

// The small disks cannot hold what is appended during the outage. Those nodes must stay out without stopping, and then come back by themselves.
func TestAMinorityOfFullDisksRefusesNothing(t *testing.T) {
	withSmallDisks(t, func(f *filling) {
		leader, followers := f.roles()
		for _, m := range followers[2:] {
			m.files.SetSize(8 * smallDisk)
		}
		f.stores[0].away.Store(true)
		f.awaitAppends(3 * smallDisk / mb)
		status := f.awaitStatus("word of the leader's disk", func(s *client.Status) bool {
			return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.HasPrefix(p, leader.Name+": its disk is full") })
		})
		if status.Room.Full {
			t.Errorf("the status says %q", status.Problems)
		}
		f.stores[0].away.Store(false)
		f.awaitAppends(smallDisk / mb)
		f.settle()
	})
}

func TestANodeFreesADiskThatSomethingElseHasFilled(t *testing.T) {
	withSmallDisks(t, func(f *filling) {
		f.awaitAppends(smallDisk / mb)
		f.settle()
		_, followers := f.roles()
		slices.SortFunc(followers, func(a, b *member) int { return b.kept() - a.kept() }) // an acceptor that is sent no bodies has no cache
		running, stopped := followers[0], followers[1]
		t.Logf("the followers with the most and the least hold %d and %d bytes", running.kept(), followers[len(followers)-1].kept())
		stopped.stop()
		for _, m := range []*member{running, stopped} {
			other, err := m.files.Open("/another-program", vfs.Write)
			f.must(err)
			free, _ := m.files.Space(dataDir)
			_, err = other.WriteAt(make([]byte, free), 0)
			f.must(err)
		}
		f.run(stopped)
		f.paused.Store(false)
		f.awaitAppends(smallDisk / mb)
		f.settle()
	})
}
