package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/faults"
)

// A fault is one piece of harm, while it lasts.
type fault struct {
	kind   string
	at     []string // for the timeline; empty if there was nothing that it could be done to
	detail any

	down  []string   // not running until it ends
	out   []string   // running, but not to be counted on
	disks []string   // whose state it has set
	sides [][]string // if it parts all the nodes
	links func() error
	undo  func() error
}

func (f *fault) String() string {
	if f.detail == nil {
		return fmt.Sprint(f.kind, " ", f.at)
	}
	return fmt.Sprintf("%s %v %+v", f.kind, f.at, f.detail)
}

// A kind is a way to do harm, and how often it is drawn.
type kind struct {
	weight int
	do     func(*run, context.Context, *fault) error
}

var kinds = map[string]kind{
	"kill":       {5, (*run).kill},
	"stop":       {2, (*run).stop},
	"pause":      {5, (*run).pause},
	"power":      {5, (*run).power},
	"blackout":   {2, (*run).blackout},
	"empty-disk": {5, (*run).emptyDisk},
	"old-disk":   {6, (*run).oldDisk},
	"bit-flips":  {2, (*run).flipBits},
	"cut-files":  {1, (*run).cutFiles},
	"slow-disk":  {2, (*run).slowDisk},
	"full-disk":  {2, (*run).fullDisk},
	"clock":      {2, (*run).jumpClock},
	"archive":    {3, (*run).archiveOutage},
	"garbage":    {1, (*run).garbage},

	"partition":    {6, (*run).partition},
	"one-way":      {4, (*run).oneWay},
	"partial":      {4, (*run).partial},
	"cut-links":    {4, (*run).cutLinks},
	"delay":        {2, (*run).delay},
	"loss":         {2, (*run).loss},
	"thin-link":    {2, (*run).thinLink},
	"reset":        {2, (*run).reset},
	"lost-replies": {3, (*run).loseReplies},
	"half-sent":    {4, (*run).halfSent},

	"replace": {12, func(r *run, ctx context.Context, f *fault) error { return r.replace(ctx, f, false) }},
	"cancel":  {2, func(r *run, ctx context.Context, f *fault) error { return r.replace(ctx, f, true) }},
}

// Kinds lists the kinds of fault.
func Kinds() []string { return slices.Sorted(maps.Keys(kinds)) }

func (r *run) drawKind() string {
	var lots []string
	for _, name := range Kinds() {
		if len(r.Only) == 0 || slices.Contains(r.Only, name) {
			lots = append(lots, slices.Repeat([]string{name}, kinds[name].weight)...)
		}
	}
	return pick(r.rand, lots)
}

// begin does one kind of harm while the clients hurry, unless the budget forbids it.
func (r *run) begin(ctx context.Context, kind string) error {
	r.traffic.rush(lead + wake)
	// A replacement takes milliseconds, so what is aimed at one must not wait.
	if len(r.changes) == 0 {
		if err := r.wait(ctx, lead); err != nil {
			return err
		}
	}
	f := &fault{kind: kind}
	if err := kinds[kind].do(r, ctx, f); err != nil {
		return fmt.Errorf("%s of %v: %w", kind, f.at, err)
	}
	if len(f.at) == 0 {
		return nil
	}
	err := r.inflict(f)
	// Some replacements are met head on by a second fault.
	if err == nil && kind == "replace" && r.rand.IntN(2) == 0 && sleep(ctx, upTo(r.rand, 80*time.Millisecond)) {
		return r.begin(ctx, r.drawKind())
	}
	return err
}

// inflict counts a fault, keeps it until it is ended, and sets its links.
func (r *run) inflict(f *fault) (err error) {
	r.result.Faults++
	r.result.FaultsByKind[f.kind]++
	if f.down != nil || f.links != nil || f.undo != nil {
		r.active = append(r.active, f)
	}
	if f.links != nil {
		err = r.setLinks()
	}
	r.note("%v", f)
	return err
}

// end undoes a fault, as far as the others allow.
func (r *run) end(ctx context.Context, f *fault) (err error) {
	r.active = slices.DeleteFunc(r.active, func(other *fault) bool { return other == f })
	r.note("end of %s %v", f.kind, f.at)
	if f.undo != nil {
		err = f.undo()
	}
	if f.links != nil {
		err = errors.Join(err, r.cluster.HealNetwork(), r.setLinks())
	}
	if back := without(without(f.down, r.down()), r.scrapped); len(back) > 0 {
		err = errors.Join(err, r.cluster.Restart(ctx, back...))
	}
	return err
}

// aim picks up to count of the candidates, favouring the leader, both ends of each replacement, and the replicas of a relay run.
func (r *run) aim(candidates []string, count int) (targets []string) {
	lots := slices.Concat(candidates, r.budget.members(), slices.Repeat([]string{r.status.Load().Leader}, r.Acceptors+2))
	for _, c := range r.changes {
		for _, swap := range c.swaps {
			lots = append(lots, slices.Repeat([]string{swap.Old, swap.New, swap.New}, 3)...)
		}
	}
	for _, w := range r.wards {
		lots = append(lots, w.replica, w.replica)
	}
	r.rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
	for _, name := range lots {
		if len(targets) < count && slices.Contains(candidates, name) && !slices.Contains(targets, name) {
			targets = append(targets, name)
		}
	}
	return targets
}

// some picks mostly a minority of the candidates, and now and then any number.
func (r *run) some(candidates []string) []string {
	most := pick(r.rand, []int{1, r.budget.minority(), r.budget.minority(), r.Acceptors + 1})
	return r.aim(candidates, 1+r.rand.IntN(most))
}

func (r *run) running() []string { return without(r.nodes(), r.down()) }

// ending notes that the nodes' processes end now, and stay down while the fault lasts.
func (r *run) ending(f *fault, names ...string) {
	f.at, f.down = append(f.at, names...), append(f.down, names...)
	r.budget.restart(names...)
	for _, name := range names {
		if p := r.budget.placeOf(name); p != nil && p.nodes[0] == name && !slices.Contains(r.unseated, name) {
			r.unseated = append(r.unseated, name)
		}
	}
}

func (r *run) kill(_ context.Context, f *fault) error {
	r.ending(f, r.some(r.running())...)
	return r.cluster.Kill(f.down...)
}

func (r *run) stop(_ context.Context, f *fault) error {
	for _, name := range r.aim(r.running(), 1) {
		r.ending(f, name)
		return r.cluster.Stop(name)
	}
	return nil
}

func (r *run) pause(_ context.Context, f *fault) error {
	f.at = r.some(r.running())
	f.down = f.at
	return r.cluster.Pause(f.down...)
}

func (r *run) power(ctx context.Context, f *fault) error {
	return r.powerOff(ctx, f, r.some(r.nodes()))
}

func (r *run) blackout(ctx context.Context, f *fault) error { return r.powerOff(ctx, f, r.nodes()) }

// powerOff often slows the disks first, so that there is more to lose.
func (r *run) powerOff(ctx context.Context, f *fault, names []string) (err error) {
	slowed := r.soundDisks(names)
	if r.rand.IntN(3) > 0 {
		err = r.cluster.SetDisk(faults.Disk{SyncDelay: upTo(r.rand, 80*time.Millisecond)}, slowed...)
		sleep(ctx, lead+upTo(r.rand, lead))
	}
	r.ending(f, names...)
	unsynced, offErr := r.cluster.PowerOff(r.rand.Uint64(), names...)
	f.detail = fmt.Sprintf("with %d bytes unsynced", unsynced)
	return errors.Join(err, offErr, r.cluster.SetDisk(faults.Disk{}, slowed...))
}

func (r *run) jumpClock(_ context.Context, f *fault) error {
	// Timers stand still for as long as a clock goes back, so that jump must fit within the limits.
	by := pick(r.rand, []time.Duration{-upTo(r.rand, 2*time.Second), upTo(r.rand, 10*time.Second), upTo(r.rand, 1000*time.Hour)})
	f.at, f.detail = r.aim(r.running(), 1), by
	if len(f.at) == 0 {
		return nil
	}
	name := f.at[0]
	if by > 12*time.Hour { // a clock that is a day out must be set before the cluster may call itself healthy
		f.undo = func() error { return r.cluster.JumpClock(name, -by) }
	}
	return r.cluster.JumpClock(name, by)
}

func (r *run) archiveOutage(_ context.Context, f *fault) error {
	if r.Retain == 0 || slices.ContainsFunc(r.active, func(other *fault) bool { return other.kind == f.kind }) {
		return nil
	}
	// The outages come in turn. But until the log has recorded a marker, no node can tell another place from its archive.
	outage := faults.Outages[(r.Seed+uint64(r.result.FaultsByKind[f.kind]))%uint64(len(faults.Outages))] //nolint:gosec // a count
	if !r.hasArchived() {
		outage = faults.Failing
	}
	return r.takeArchiveAway(f, outage)
}

// garbage excuses nothing: its target still counts towards the quorum.
func (r *run) garbage(ctx context.Context, f *fault) error {
	f.at = r.aim(r.nodes(), 1)
	ctx, cancel := context.WithCancel(ctx)
	seed, done := r.rand.Uint64(), make(chan error, 1)
	r.helpers.Go(func() {
		_, err := r.cluster.Garbage(ctx, seed, f.at[0])
		done <- err
	})
	f.undo = func() error { cancel(); return <-done }
	return nil
}
