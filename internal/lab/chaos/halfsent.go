package chaos

import (
	"context"
	"errors"
	"time"
)

// maxHalfSending is how long an acceptor may go on sending to only some acceptors, in a random fault.
const maxHalfSending = 150 * time.Millisecond

// halfSent kills an acceptor when the packs that it forwards have gone to any number of the others, but not to all.
func (r *run) halfSent(ctx context.Context, f *fault) error {
	newcomers := without(r.budget.members(), r.status.Load().Acceptors)
	if f.at = r.aim(without(r.budget.members(), append(newcomers, r.down()...)), 1); f.at == nil {
		return nil
	}
	others := without(r.budget.members(), f.at)
	return r.killSending(ctx, f, r.aim(others, 1+r.rand.IntN(len(others)-1)), upTo(r.rand, maxHalfSending))
}

// killSending cuts what the fault's node sends to the missed ones, keeps a writer busy
// there, and kills it at the first receipt or at the limit. What the cut held back dies
// with the process. So a receipt shows that some acceptors got a pack that it never sent to the rest.
func (r *run) killSending(ctx context.Context, f *fault, missed []string, limit time.Duration) error {
	gateway := f.at[0]
	s := r.traffic.newScript(r.rand, pick(r.rand, hospitals), "half-sent")
	c := r.traffic.dial(s.hospital, gateway, max(limit, timeout))
	f.at = nil
	if c == nil {
		return nil // another fault keeps clients from it
	}
	w, err := c.ResumeWriter(s.id, 1)
	f.out, f.detail = []string{gateway}, missed
	f.links = func() error { return r.cluster.Cut(f.out, missed) }
	err = errors.Join(err, f.links())
	sending, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for next := uint64(1); err == nil && s.send(sending, w, s.entry(next), gateway) == nil; next++ {
		if s.acked.Load() > 0 || !sleep(sending, time.Millisecond) {
			break
		}
	}
	r.ending(f, gateway)
	err = errors.Join(err, r.cluster.Kill(gateway))
	c.Close()
	r.result.HalfSent += int(s.acked.Load()) //nolint:gosec // a few
	return err
}

// halfSentTwice kills a forwarder that has reached a bare majority, and then one that has reached the leader alone.
func (r *run) halfSentTwice(ctx context.Context) error {
	for _, c := range []struct {
		missed int
		limit  time.Duration
	}{{r.budget.minority(), ProgressLimit}, {r.Acceptors - 2, maxHalfSending}} {
		followers := r.aim(without(r.budget.members(), []string{r.status.Load().Leader}), 1+c.missed)
		f := &fault{kind: "half-sent", at: followers[:1]}
		if err := inOrder(
			func() error { return r.hurry(ctx, lead) },
			func() error { return r.killSending(ctx, f, followers[1:], c.limit) },
			func() error { return r.inflict(f) },
			func() error { return r.demandProgress(ctx, r.history.Now()) },
			func() error { return r.recover(ctx) },
		); err != nil {
			return err
		}
	}
	return nil
}
