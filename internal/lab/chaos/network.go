package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/faults"
)

var clients = []string{faults.Clients}

// setLinks sets the links of every fault that lasts. Those that cut come last, so that nothing mends a cut.
func (r *run) setLinks() (err error) {
	for _, cuts := range []bool{false, true} {
		for _, f := range r.active {
			if f.links != nil && (f.out != nil) == cuts {
				err = errors.Join(err, f.links())
			}
		}
	}
	return err
}

// partition parts all the nodes in two or three. Clients reach every side.
func (r *run) partition(_ context.Context, f *fault) error {
	f.at = r.some(r.nodes())
	rest := without(r.nodes(), f.at)
	f.sides = [][]string{f.at, rest}
	if r.rand.IntN(4) == 0 {
		third := r.some(rest)
		f.sides = [][]string{f.at, third, without(rest, third)}
	}
	// The quorum, if any, is on the side with the most members.
	members := r.budget.members()
	largest := slices.MaxFunc(f.sides, func(a, b []string) int { return len(without(members, b)) - len(without(members, a)) })
	f.out, f.detail = without(r.nodes(), largest), f.sides[1:]
	f.links = func() error { return r.cluster.Partition(f.sides...) }
	return nil
}

// oneWay makes some nodes deaf or mute to the others.
func (r *run) oneWay(_ context.Context, f *fault) error {
	f.at = r.some(r.nodes())
	from, to := f.at, without(r.nodes(), f.at)
	f.out, f.detail = f.at, "mute"
	if r.rand.IntN(2) == 0 {
		from, to, f.detail = to, from, "deaf"
	}
	f.links = func() error { return r.cluster.Cut(from, to) }
	return nil
}

// partial cuts one node off from only some of the others.
func (r *run) partial(_ context.Context, f *fault) error {
	f.at = r.aim(r.nodes(), 1)
	others := r.aim(without(r.nodes(), f.at), 1+r.rand.IntN(r.Acceptors))
	f.out, f.detail = f.at, others
	f.links = func() error { return r.cluster.Partition(f.at, others) }
	return nil
}

func (r *run) delay(_ context.Context, f *fault) error {
	return r.degrade(f, faults.Link{Delay: upTo(r.rand, 60*time.Millisecond), Jitter: upTo(r.rand, 40*time.Millisecond)})
}

func (r *run) loss(_ context.Context, f *fault) error {
	return r.degrade(f, faults.Link{Loss: 0.1 * r.rand.Float64()})
}

func (r *run) thinLink(_ context.Context, f *fault) error {
	return r.degrade(f, faults.Link{BytesPerSecond: 200_000 + r.rand.IntN(800_000)})
}

// degrade worsens all the links of some nodes. They still count towards the quorum.
func (r *run) degrade(f *fault, link faults.Link) error {
	f.at, f.detail = r.some(r.nodes()), link
	all := append(r.nodes(), faults.Clients)
	f.links = func() error {
		return errors.Join(r.cluster.SetLink(f.at, all, link), r.cluster.SetLink(all, f.at, link))
	}
	return nil
}

func (r *run) reset(_ context.Context, f *fault) error {
	f.at = r.some(r.nodes())
	return r.cluster.Reset(f.at, append(r.nodes(), faults.Clients))
}

// loseReplies lets appends arrive, and loses their receipts.
func (r *run) loseReplies(_ context.Context, f *fault) error {
	f.at = pick(r.rand, [][]string{r.nodes(), r.some(r.nodes())})
	f.out = f.at
	f.links = func() error { return r.cluster.Cut(f.at, clients) }
	f.undo = func() error { return r.cluster.Reset(f.at, clients) }
	return nil
}
