package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/ledger"
)

const (
	// stalemate is how long a story watches a cluster that must not go on.
	stalemate = 6 * time.Second
	// lateReads is how many fresh reads a story makes through a node that lags.
	lateReads = 10
	// breaks is how often a story breaks the connections between nodes.
	breaks = 20
	// ballast is how many of the longest entries make a log that a slow disk takes seconds to copy.
	ballast = 48
)

// A story is a fixed order of faults that random draws would hardly reach. It
// has seven acceptors, and the same load, ending and checks as any other run.
type story struct {
	tell         func(*run, context.Context) error
	retain       int64
	oneStore     bool // so that no second store makes up for what an outage does to the first
	replaceAfter time.Duration
}

var stories = map[string]story{
	"split-old-disk":       {tell: split{count: 1, forget: (*faults.Cluster).RollBack}.tell},
	"split-empty-disks":    {tell: split{count: 2, forget: (*faults.Cluster).Erase}.tell},
	"stranger-old-disk":    {tell: split{count: 1, forget: (*faults.Cluster).RollBack, strangerFirst: true}.tell},
	"stranger-old-disks":   {tell: split{count: 2, forget: (*faults.Cluster).RollBack, strangerFirst: true}.tell},
	"stranger-empty-disks": {tell: split{count: 2, forget: (*faults.Cluster).Erase, strangerFirst: true}.tell},
	"lost-power":           {tell: (*run).lostPower},
	"half-sent":            {tell: (*run).halfSentTwice},
	"lost-batches":         {tell: (*run).lostBatches},
	"cut-links":            {tell: (*run).cutLinksOften},
	"late-node":            {tell: (*run).lateNode},
	"replace-all":          {tell: (*run).replaceAll},
	"rolling-restart":      {tell: (*run).rollingRestart},
	"long-outage":          {tell: (*run).longOutage, retain: 1 << 20, oneStore: true},
	"archive-unmounted":    {tell: away(faults.Unmounted).tell, retain: 1 << 20, oneStore: true},
	"archive-swapped":      {tell: away(faults.Swapped).tell, retain: 1 << 20, oneStore: true},
	"archive-damaged":      {tell: (*run).archiveDamaged, retain: 32 << 20},
	"self-healing":         {tell: (*run).selfHealing, replaceAfter: 5 * time.Second},

	// These two go beyond what the budget can be sure of.
	"three-old-disks": {tell: (*run).threeOldDisks},
	"bare-majority":   {tell: (*run).bareMajority},
}

// Stories lists the stories.
func Stories() []string { return slices.Sorted(maps.Keys(stories)) }

// inOrder takes steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// leaveBehind backs up some acceptors, cuts off three others, and has a bare majority acknowledge appends.
func (r *run) leaveBehind(ctx context.Context, count int) (copied, behind []string, cut *fault, err error) {
	members := r.aim(r.budget.members(), r.Acceptors)
	copied, behind = members[:count], members[4:]
	for _, name := range copied {
		err = errors.Join(err, r.cluster.BackUp(name))
	}
	cut = r.parting(behind)
	return copied, behind, cut, errors.Join(err, inOrder(
		func() error { return r.inflict(cut) },
		func() error { return r.demandProgress(ctx, r.history.Now()) },
		func() error { return r.hurry(ctx, time.Second) },
	))
}

func (r *run) parting(side []string) *fault {
	return &fault{kind: "partition", at: side, out: side, links: func() error { return r.cluster.Partition(side, without(r.nodes(), side)) }}
}

func (r *run) hurry(ctx context.Context, d time.Duration) error {
	r.traffic.rush(d + wake)
	return r.wait(ctx, d)
}

func (r *run) demandStandstill(ctx context.Context, why string) error {
	since := r.history.Now()
	err := r.wait(ctx, stalemate)
	r.history.Write(check.Line{Op: "standstill", Start: since, End: r.history.Now(), Text: why})
	return err
}

// A split brings nodes that have forgotten their votes over to those that never saw
// the blocks. Together they are a majority, and must not take themselves for a quorum.
type split struct {
	count         int // of nodes that forget
	forget        func(*faults.Cluster, string) error
	strangerFirst bool // a stranger meets them before any other client
}

func (s split) tell(r *run, ctx context.Context) error {
	const why = "neither side had a quorum"
	turncoats, behind, cut, err := r.leaveBehind(ctx, s.count)
	if err != nil {
		return err
	}
	forget := func(name string) error { return s.forget(r.cluster, name) }
	amnesia, side := &fault{kind: "amnesia"}, slices.Concat(turncoats, behind)
	r.ending(amnesia, turncoats...)
	for _, name := range turncoats {
		r.budget.lose(name, false)
	}
	return inOrder(
		func() error { return errors.Join(r.replaceDisks(turncoats, forget), r.inflict(amnesia)) },
		func() error {
			// The old cut gives way to the new one without a moment's contact.
			r.active = slices.DeleteFunc(r.active, func(f *fault) bool { return f == cut })
			return errors.Join(r.inflict(r.parting(side)),
				r.cluster.SetLink(turncoats, behind, faults.Link{}), r.cluster.SetLink(behind, turncoats, faults.Link{}))
		},
		func() error {
			if !s.strangerFirst {
				return r.end(ctx, amnesia)
			}
			return r.withoutClients(side, func() error {
				if err := r.end(ctx, amnesia); err != nil {
					return err
				}
				since := r.history.Now()
				_, err := r.appendAsStranger(ctx, behind[0], stalemate)
				r.history.Write(check.Line{Op: "standstill", Start: since, End: r.history.Now(), Text: why})
				return err
			})
		},
		func() error { return r.demandStandstill(ctx, why) },
	)
}

// lostPower cuts the power of every node while the disks lag far behind the appends.
func (r *run) lostPower(ctx context.Context) error {
	all := r.nodes()
	off := &fault{kind: "blackout"}
	return inOrder(
		func() error { return r.cluster.SetDisk(faults.Disk{SyncDelay: 300 * time.Millisecond}, all...) },
		func() error { return r.hurry(ctx, time.Second) },
		func() error { return r.demandProgress(ctx, r.history.Now()) },
		func() error {
			r.ending(off, all...)
			_, err := r.cluster.PowerOff(r.rand.Uint64(), all...)
			return errors.Join(err, r.cluster.SetDisk(faults.Disk{}, all...), r.inflict(off))
		},
		func() error {
			return r.withoutClients(all, func() error {
				if err := r.end(ctx, off); err != nil {
					return err
				}
				acked, err := r.appendAsStranger(ctx, r.budget.members()[0], ProgressLimit)
				if err == nil && !acked {
					return r.breach(check.Progress, "the log stood still for %v after a power cut", ProgressLimit)
				}
				return err
			})
		},
	)
}

// lateNode reads fresh through an acceptor that hears everything late. It has just
// restarted, so whatever it counts, the others have counted further.
func (r *run) lateNode(ctx context.Context) error {
	restart := &fault{kind: "kill"}
	r.ending(restart, r.aim(without(r.budget.members(), []string{r.status.Load().Leader}), 1)...)
	late := &fault{kind: "delay", at: restart.at, links: func() error {
		return r.cluster.SetLink(r.nodes(), restart.at, faults.Link{Delay: 200 * time.Millisecond})
	}}
	if err := inOrder(
		func() error { return errors.Join(r.cluster.Kill(restart.down...), r.inflict(restart)) },
		func() error { return r.hurry(ctx, time.Second) },
		func() error { return r.recover(ctx) },
		func() error { return r.inflict(late) },
	); err != nil {
		return err
	}
	answered := 0
	done, err := r.await(ctx, r.history.Now(), ProgressLimit, func() bool {
		r.traffic.rush(time.Second)
		if rd := r.traffic.newReader(r.rand, late.at[0]); rd != nil {
			defer rd.client.Close()
			if rd.read(ctx, client.Query{Last: 1, Fresh: true}, nil).Error == "" {
				answered++
			}
		}
		return answered == lateReads
	})
	if err == nil && !done {
		return r.breach(check.Progress, "%s answered only %d fresh reads in %v", late.at[0], answered, ProgressLimit)
	}
	return err
}

// lostBatches breaks slow connections between nodes, again and again, so that writers lose entries from the middle of what they send.
func (r *run) lostBatches(ctx context.Context) error {
	all := r.nodes()
	err := r.inflict(&fault{kind: "delay", at: all, links: func() error {
		return r.cluster.SetLink(all, all, faults.Link{Delay: 30 * time.Millisecond})
	}})
	for i := 0; i < breaks && err == nil; i++ {
		err = inOrder(
			func() error { return r.hurry(ctx, 2*lead) },
			func() error { return errors.Join(r.cluster.Reset(all, all), r.inflict(&fault{kind: "reset", at: all})) },
			func() error { return r.demandProgress(ctx, r.history.Now()) },
		)
	}
	return err
}

// threeOldDisks leaves acknowledged appends on one disk in seven, whose node is a little slow to answer.
func (r *run) threeOldDisks(ctx context.Context) error {
	old, behind, cut, err := r.leaveBehind(ctx, 3)
	if err != nil {
		return err
	}
	witness, followers := without(r.budget.members(), slices.Concat(old, behind)), without(r.nodes(), r.budget.members())
	restart := &fault{kind: "three-old-disks"}
	r.ending(restart, slices.Concat(old, behind, followers)...)
	slow := &fault{kind: "delay", at: witness, links: func() error {
		return r.cluster.SetLink(witness, r.nodes(), faults.Link{Delay: 50 * time.Millisecond})
	}}
	return inOrder(
		func() error { return errors.Join(r.cluster.Kill(restart.down...), r.inflict(restart)) },
		func() error {
			return errors.Join(r.replaceDisks(old, r.cluster.RollBack), r.replaceDisks(followers, r.cluster.Erase))
		},
		func() error { return errors.Join(r.inflict(slow), r.end(ctx, cut), r.end(ctx, restart)) },
		func() error { return r.demandProgress(ctx, r.history.Now()) },
	)
}

// bareMajority brings only four of seven back from a power cut. They must wait, say why, and go on when vouched for.
func (r *run) bareMajority(ctx context.Context) error {
	if err := r.begin(ctx, "blackout"); err != nil {
		return err
	}
	absent := &fault{kind: "absence"}
	r.ending(absent, r.aim(r.budget.members(), 3)...)
	for _, name := range absent.down {
		r.unsound[name] = true
	}
	return inOrder(
		func() error { return errors.Join(r.inflict(absent), r.end(ctx, r.active[0])) },
		func() error { return r.demandStandstill(ctx, "only a bare majority had come back") },
		func() error {
			says, err := r.await(ctx, r.history.Now(), ProgressLimit, func() bool { return strings.Contains(r.explain(ctx), "vouch") })
			if err == nil && !says {
				return r.breach(check.Heals, "the cluster waits, and does not say that a vouch would help; %s", r.explain(ctx))
			}
			return err
		},
		func() error {
			defer r.vouch(ctx)()
			return r.demandProgress(ctx, r.history.Now())
		},
	)
}

// replaceAll hands the whole log to slow newcomers in one change, and erases every other copy at the release.
func (r *run) replaceAll(ctx context.Context) error {
	if err := errors.Join(r.addSpares(ctx, r.Acceptors), r.hurry(ctx, 10*time.Second), r.addBallast(ctx)); err != nil {
		return err
	}
	c := &change{scrap: true}
	for i, old := range r.budget.members() {
		c.swaps = append(c.swaps, client.Swap{Old: old, New: r.spares[i]})
	}
	newcomers := r.spares
	slow := &fault{kind: "slow-disk", at: newcomers, undo: func() error { return r.cluster.SetDisk(faults.Disk{}, newcomers...) }}
	replicas := &fault{kind: "empty-disk"}
	r.ending(replicas, without(r.nodes(), slices.Concat(newcomers, r.budget.members()))...)
	if err := errors.Join(r.cluster.SetDisk(faults.Disk{SyncDelay: 100 * time.Millisecond}, newcomers...), r.inflict(slow),
		r.replaceDisks(replicas.down, r.cluster.Erase), r.inflict(replicas)); err != nil {
		return err
	}
	if err := r.blank(ctx, newcomers); err != nil {
		return err
	}
	r.request(ctx, c)
	if err := r.inflict(&fault{kind: "replace", at: newcomers}); err != nil {
		return err
	}
	// If it takes longer, the ending will demand it of sound disks.
	released, err := r.await(ctx, r.history.Now(), HealthLimit, func() bool { return len(r.changes) == 0 })
	if released {
		_, err = r.readBack(ctx, newcomers[0])
	}
	return err
}

// addBallast makes the log long, however few appends a busy machine has let through.
func (r *run) addBallast(ctx context.Context) error {
	s := r.traffic.newScript(r.rand, hospitals[0], "ballast")
	c := r.traffic.dial(s.hospital, "", ProgressLimit)
	if c == nil {
		return errors.Join(ctx.Err(), r.breach(check.Progress, "no node answered"))
	}
	defer c.Close()
	w, err := c.ResumeWriter(s.id, 1)
	for next := uint64(1); next <= ballast && err == nil; next++ {
		e := s.entry(next)
		e.Payload = make([]byte, ledger.MaxPayloadBytes)
		_, _ = rand.Read(e.Payload) // it never fails
		if err = s.send(ctx, w, e, ""); err == nil {
			err = w.Flush(ctx)
		}
	}
	return err
}

// rollingRestart does as docs/operate/runbook.md says, and asks for the status the moment that each node is back.
func (r *run) rollingRestart(ctx context.Context) error {
	for _, name := range r.budget.members() {
		f := &fault{kind: "stop"}
		r.ending(f, name)
		if err := errors.Join(r.cluster.Stop(name), r.inflict(f), r.end(ctx, f), r.awaitHealth(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// longOutage writes many times what the nodes retain while the archive is away.
func (r *run) longOutage(ctx context.Context) error {
	return inOrder(
		func() error { return r.begin(ctx, "archive") },
		func() error { return r.hurry(ctx, 12*time.Second) },
		func() error { return r.demandProgress(ctx, r.history.Now()) },
		func() error { return errors.Join(r.end(ctx, r.active[0]), r.readAll(ctx)) },
	)
}

// selfHealing destroys an acceptor for good, and leaves it to the cluster to give its place to a spare.
func (r *run) selfHealing(ctx context.Context) error {
	victim := r.aim(r.budget.members(), 1)
	for _, spare := range r.spares {
		r.budget.join(victim[0], spare)
	}
	r.budget.release(victim[0])
	return errors.Join(r.scrap(ctx, victim...), r.inflict(&fault{kind: "destroy", at: victim}))
}
