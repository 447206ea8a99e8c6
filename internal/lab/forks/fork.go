// Package forks stages forks on throwaway clusters of real processes, so that two
// verifying clients see different entries. It is for the lab and for tests, and
// is never part of `kestrel`. A program or a test that uses it must call
// [Divert] before anything else.
package forks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

const pollEvery = 20 * time.Millisecond

// Divert runs a node or a liar and exits, if this process was started as one.
func Divert() {
	liar.Divert()
	faults.Divert()
}

// A Fork is a cluster whose log has forked. Its two sides are still cut off from
// each other, and its liars still serve both. Reunite lets the sides meet.
type Fork struct {
	*faults.Cluster
	Attack
	Readers [2]*Reader
	// Position is the first at which the readers saw different entries.
	Position ledger.Position
	// Erased are the nodes whose disks the attack has taken away.
	Erased []string

	liars map[string]*liar.Process
	// witness, if set, is the node whose evidence stands in for the first reader's.
	witness string
}

// Start returns the attack's cluster, which has not forked yet. The caller must Remove it.
func (a Attack) Start(ctx context.Context) (*Fork, error) {
	cluster, err := faults.Start(ctx, a.cluster)
	if err != nil {
		return nil, err
	}
	return &Fork{Cluster: cluster, Attack: a, liars: map[string]*liar.Process{}}, nil
}

// Stage forks the log.
func (f *Fork) Stage(ctx context.Context) error { return f.play(f, ctx) }

// Remove ends every process and deletes the cluster's files.
func (f *Fork) Remove() error {
	var errs []error
	for _, r := range f.Readers {
		if r != nil {
			errs = append(errs, r.Close())
		}
	}
	return errors.Join(append(errs, f.StopLiars(), f.Cluster.Remove())...)
}

// StopLiars ends the liars' processes.
func (f *Fork) StopLiars() (err error) {
	for _, p := range f.liars {
		err = errors.Join(err, p.Stop())
	}
	clear(f.liars)
	return err
}

// Honest lists the nodes that are running and are not liars.
func (f *Fork) Honest() []string {
	return slices.DeleteFunc(f.Names(), func(name string) bool {
		node, err := f.Node(name)
		return err != nil || node.PID == 0 || slices.Contains(f.Liars, name)
	})
}

// steps does one thing after another, until one fails.
func steps(all ...func() error) error {
	for _, step := range all {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// corrupt gives the liars' keys to liar processes, and waits until they are
// seated and the given node leads.
func (f *Fork) corrupt(ctx context.Context, leader string) error {
	for _, name := range f.Liars {
		node, err := f.Node(name)
		if err = errors.Join(err, f.Stop(name)); err != nil {
			return err
		}
		p, err := liar.Start(node.Config)
		if err != nil {
			return err
		}
		f.liars[name] = p
	}
	if err := errors.Join(f.liars[f.Liars[0]].Order(liar.Orders{Leaders: [2]string{leader, leader}}), f.connect(ctx)); err != nil {
		return err
	}
	return f.await(ctx, func(s *client.Status) bool { return s.Healthy && s.Leader == leader })
}

// connect gives each side its reader, and has both append one entry that they agree on.
func (f *Fork) connect(ctx context.Context) (err error) {
	for i, side := range f.Sides {
		if f.Readers[i], err = f.newReader(ctx, side[0]); err != nil {
			return err
		}
		if err := f.Readers[i].append(ctx, agreed); err != nil {
			return err
		}
	}
	return nil
}

// await returns once both readers' nodes give a status that passes the test.
func (f *Fork) await(ctx context.Context, test func(*client.Status) bool) error {
	for _, r := range f.Readers {
		for {
			s, err := r.Status(ctx)
			if err != nil {
				return fmt.Errorf("waiting for %s: %w", r.Node, err)
			}
			if test(s) {
				break
			}
			time.Sleep(pollEvery)
		}
	}
	return nil
}

// split cuts the honest nodes into the two sides, and leaves each of the others
// alone. The first liar gets the orders, and any others only take both sides.
func (f *Fork) split(orders liar.Orders) error {
	apart := [][]string{f.Sides[0], f.Sides[1]}
	for _, name := range f.Honest() {
		if !slices.Contains(f.Sides[0], name) && !slices.Contains(f.Sides[1], name) {
			apart = append(apart, []string{name})
		}
	}
	err := f.Partition(apart...)
	for _, name := range f.Liars {
		orders.Sides = [2][]string{slices.Concat(f.Sides[0], f.Liars), slices.Concat(f.Sides[1], f.Liars)}
		err, orders = errors.Join(err, f.liars[name].Order(orders)), liar.Orders{}
	}
	return err
}

// diverge appends a different order on each side.
func (f *Fork) diverge(ctx context.Context) error {
	return steps(
		func() error { return f.Readers[0].append(ctx, prescribed) },
		func() error { return f.Readers[1].append(ctx, forged) },
		func() error { return f.compare(ctx, f.Readers[0].Receipt.Position+1) },
	)
}

// compare has both readers read the log up to end, and finds where they differ.
func (f *Fork) compare(ctx context.Context, end ledger.Position) error {
	var logs [2][][]byte
	for i, r := range f.Readers {
		for entry, err := range r.Read(ctx, client.Query{Limit: uint64(end), Follow: true}) {
			if err != nil {
				return fmt.Errorf("reading from %s: %w", r.Node, err)
			}
			logs[i] = append(logs[i], entry.Payload)
		}
	}
	for ; f.Position < end; f.Position++ {
		if !bytes.Equal(logs[0][f.Position], logs[1][f.Position]) {
			return nil
		}
	}
	return errors.New("both readers saw the same entries")
}
