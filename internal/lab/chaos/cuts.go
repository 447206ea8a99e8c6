package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults"
)

// This file tests one promise: while a majority that includes the leader all reach each other,
// a hospital that reaches one of them goes on appending, whichever other links are cut.

const (
	// cutSettles is how long a cut must last for the connections across it to break.
	cutSettles = 5 * time.Second
	// cutEntries is how many large entries each writer must then append.
	cutEntries = 3
	// cutRounds is how many sets of cuts the story draws.
	cutRounds = 4
)

// A largeWriter appends entries that need holders, one at a time, through one node or else by signing for itself.
type largeWriter struct {
	*script
	node string
}

// cutLinks cuts links at random around a majority of a healthy cluster, and demands progress of a writer at each hospital.
func (r *run) cutLinks(ctx context.Context, f *fault) error {
	if len(r.active)+len(r.changes) > 0 {
		return nil
	}
	if err := r.recover(ctx); err != nil {
		return err
	}
	status := r.status.Load()
	majority := append(r.aim(without(status.Acceptors, []string{status.Leader}), r.Acceptors/2), status.Leader)
	replica := r.cluster.Names()[r.Acceptors+wantSpares]

	writing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	writers, err := r.startLargeWriters(writing, &running, slices.Concat(status.Acceptors, []string{replica, ""}))
	if err != nil {
		return err
	}
	if err := r.demandOfEach(ctx, writers, majority); err != nil {
		return err
	}

	f.at = without(r.nodes(), majority)
	f.out = f.at
	cuts := r.drawCuts(majority, f.at)
	f.detail = cuts
	f.links = func() (err error) {
		for _, c := range cuts {
			err = errors.Join(err, r.cluster.SetLink([]string{c.from}, []string{c.to}, faults.Link{Cut: true, Refuse: c.refuse}))
		}
		return err
	}
	r.note("cutting %v around %v", cuts, majority)
	return inOrder(
		f.links,
		func() error { return r.wait(ctx, cutSettles) },
		func() error { return r.demandOfEach(ctx, writers, majority) },
	)
}

// A cut is one direction of a link.
type cut struct {
	from, to string
	refuse   bool
}

func (c cut) String() string { return c.from + ">" + c.to }

// drawCuts leaves each node outside the majority a link to one member of it, in both directions.
func (r *run) drawCuts(majority, outside []string) (cuts []cut) {
	share := pick(r.rand, []float64{0.3, 0.6, 0.9, 1})
	refuse := r.rand.IntN(3) == 0
	for i, name := range outside {
		for _, other := range slices.Concat(without(majority, []string{pick(r.rand, majority)}), outside[:i]) {
			for _, c := range []cut{{name, other, refuse}, {other, name, refuse}} {
				if r.rand.Float64() < share {
					cuts = append(cuts, c)
				}
			}
		}
	}
	return cuts
}

func (r *run) startLargeWriters(ctx context.Context, running *sync.WaitGroup, nodes []string) (writers []largeWriter, _ error) {
	for _, node := range nodes {
		hospital := hospitals[len(hospitals)-1] // it has no node
		if node != "" {
			hospital = faults.HospitalOf(node)
		}
		profile, err := r.cluster.Profile(hospital)
		if err != nil {
			return nil, err
		}
		c, err := client.Dial(ctx, profile, client.Options{Node: node})
		if err != nil {
			return nil, err
		}
		w := largeWriter{r.traffic.newScript(r.rand, hospital, "large"), node}
		w.large = true
		writers = append(writers, w)
		random := rand.New(rand.NewPCG(r.rand.Uint64(), 0))
		running.Go(func() { w.write(ctx, random, c) })
	}
	return writers, nil
}

func (w largeWriter) write(ctx context.Context, r *rand.Rand, c *client.Client) {
	defer c.Close()
	writer, err := c.ResumeWriter(w.id, 1)
	for next := uint64(1); err == nil && sleep(ctx, upTo(r, 2*calmRest)); next++ {
		err = errors.Join(w.send(ctx, writer, w.entry(next), w.node), writer.Flush(ctx)) // the answer is in the history
	}
}

// demandOfEach requires cutEntries new entries of each writer, unless the lead has gone to a node outside the majority.
func (r *run) demandOfEach(ctx context.Context, writers []largeWriter, majority []string) error {
	since := r.history.Now()
	var wanted []uint64
	for _, w := range writers {
		wanted = append(wanted, w.sent.Load()+cutEntries)
	}
	var stuck []string
	served, err := r.await(ctx, since, ProgressLimit, func() bool {
		stuck = nil
		for i, w := range writers {
			if acked := w.acked.Load(); acked < wanted[i] {
				stuck = append(stuck, fmt.Sprintf("%s has %d receipts of %d", w.hospital, acked, wanted[i]))
			}
		}
		return len(stuck) == 0
	})
	switch leader := r.status.Load().Leader; {
	case err != nil:
		return err
	case served:
		r.note("  every hospital appended large entries after %d ms", (r.history.Now()-since)/1000)
	case slices.Contains(majority, leader):
		return r.breach(check.Progress, "each hospital reaches one of %v, but after %v %q; %s", majority, ProgressLimit, stuck, r.explain(ctx))
	default:
		r.note("  nothing is promised, since %s now leads: %q", leader, stuck)
	}
	return nil
}

func (r *run) cutLinksOften(ctx context.Context) error {
	for range cutRounds {
		if err := inOrder(func() error { return r.begin(ctx, "cut-links") }, func() error { return r.recover(ctx) }); err != nil {
			return err
		}
	}
	return nil
}
