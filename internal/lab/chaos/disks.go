package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/faults"
)

// losable picks a node whose disk the budget allows to be lost, or rolled back.
func (r *run) losable(f *fault, candidates []string, old bool) (name string, found bool) {
	targets := r.aim(slices.DeleteFunc(without(candidates, f.at), func(name string) bool { return !r.budget.mayLose(name, old) }), 1)
	if len(targets) == 0 {
		return "", false
	}
	r.budget.lose(targets[0], old)
	r.unsound[targets[0]] = true
	return targets[0], true
}

func (r *run) emptyDisk(_ context.Context, f *fault) error {
	for range 1 + r.rand.IntN(r.budget.minority()) {
		if name, found := r.losable(f, r.nodes(), false); found {
			r.ending(f, name)
		}
	}
	return r.replaceDisks(f.down, r.cluster.Erase)
}

// oldDisk brings back a copy from an earlier fault, or one so recent that it knows the node's present seat.
func (r *run) oldDisk(ctx context.Context, f *fault) error {
	// A copy would keep damage that the budget has since written off.
	sound := slices.DeleteFunc(r.nodes(), func(name string) bool { return r.budget.rotten[name] })
	name, found := r.losable(f, sound, true)
	if !found {
		return nil
	}
	if !r.backedUp[name] || r.rand.IntN(2) == 0 {
		if err := r.cluster.BackUp(name); err != nil {
			return err
		}
		r.backedUp[name], f.detail = true, "from a new copy"
		r.traffic.rush(time.Second)
		sleep(ctx, upTo(r.rand, 700*time.Millisecond))
	}
	r.ending(f, name)
	return r.replaceDisks(f.down, r.cluster.RollBack)
}

// replaceDisks kills the nodes, and lets the audit see each disk before it goes.
func (r *run) replaceDisks(names []string, replace func(string) error) error {
	err := r.cluster.Kill(names...)
	for _, name := range names {
		r.collect(name)
		delete(r.budget.rotten, name)
		err = errors.Join(err, replace(name))
	}
	return err
}

// flipBits damages a disk under a running node, which is restarted later. The
// disk counts as an old one, because damage to a last write passes for a tear.
func (r *run) flipBits(ctx context.Context, f *fault) (err error) {
	name, found := r.losable(f, r.running(), true)
	if !found {
		return nil
	}
	r.budget.rotten[name] = true
	f.detail, err = r.cluster.FlipBits(r.rand.Uint64(), name, 1+r.rand.IntN(8))
	sleep(ctx, upTo(r.rand, time.Second))
	r.ending(f, name)
	return errors.Join(err, r.cluster.Kill(name))
}

func (r *run) cutFiles(_ context.Context, f *fault) (err error) {
	name, found := r.losable(f, r.nodes(), true)
	if !found {
		return nil
	}
	r.budget.rotten[name] = true
	r.ending(f, name)
	f.detail, err = r.cluster.Truncate(r.rand.Uint64(), name, 1+r.rand.IntN(3))
	return err
}

func (r *run) slowDisk(_ context.Context, f *fault) error {
	return r.setDisks(f, faults.Disk{SyncDelay: 20*time.Millisecond + upTo(r.rand, 500*time.Millisecond)})
}

// fullDisk counts as a restart, because a node takes a new seat once it has room again.
func (r *run) fullDisk(_ context.Context, f *fault) error {
	err := r.setDisks(f, pick(r.rand, []faults.Disk{{Full: true}, {Full: true}, {FailSyncs: true}}))
	f.out = f.at
	r.budget.restart(f.at...)
	return err
}

func (r *run) setDisks(f *fault, disk faults.Disk) error {
	f.at, f.detail = r.some(r.soundDisks(r.nodes())), disk
	f.disks, f.undo = f.at, func() error { return r.cluster.SetDisk(faults.Disk{}, f.at...) }
	return r.cluster.SetDisk(disk, f.at...)
}

// soundDisks leaves out the nodes whose disks are in another fault's hands.
func (r *run) soundDisks(names []string) []string {
	for _, f := range r.active {
		names = without(names, f.disks)
	}
	return names
}
