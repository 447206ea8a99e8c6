package chaos

import (
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
)

// awaitHealth demands that the replacements end and the cluster gets healthy, and then renews the budget.
func (r *run) awaitHealth(ctx context.Context) error {
	since := r.history.Now()
	var first *client.Status // of an unbroken series of healthy ones
	var firstAt int64
	// The acceptors may have kept their quorum when the matchmakers have not. Then appends
	// go on, and the run vouches only if the budget allows it and the status keeps asking.
	asksSince, dismiss := since, func() {}
	mayVouch := !r.budget.survives(nil)
	defer func() { dismiss() }()
	healthy, err := r.await(ctx, since, HealthLimit+settling, func() bool {
		asked, idle := r.history.Now(), len(r.changes) == 0
		status, err := r.ask(ctx)
		if err != nil || !strings.Contains(strings.Join(status.Problems, ""), "vouch") {
			asksSince = asked
		} else if mayVouch && asked-asksSince > vouchAfter.Microseconds() {
			mayVouch, dismiss = false, r.vouch(ctx)
		}
		switch {
		case err != nil || !status.Healthy || !idle:
			first = nil
		case len(r.unseated) > 0 && status.Round == r.round:
			_ = r.breach(check.Heals, "%s said healthy in round %s, though %v had restarted since that round was healthy", status.Node, r.round, r.unseated)
			r.unseated = nil
		case first == nil || first.Round != status.Round:
			first, firstAt = status, r.history.Now()
		case asked-firstAt > settling.Microseconds():
			return true
		}
		sleep(ctx, calmRest)
		return false
	})
	if err != nil {
		return err
	}
	if !healthy {
		return r.breach(check.Heals, "not healthy after %v with no fault, and %d replacements under way; %s", HealthLimit, len(r.changes), r.explain(ctx))
	}
	took := (firstAt - since) / time.Millisecond.Microseconds()
	r.result.LongestHealingMS = max(r.result.LongestHealingMS, took)
	r.note("healthy after %d ms, in round %s, with %v", took, first.Round, first.Acceptors)
	if strays := without(first.Acceptors, r.budget.members()); r.round != "" && len(strays) > 0 || len(first.Acceptors) != r.Acceptors ||
		len(first.Matchmakers) != r.Acceptors || len(without(first.Matchmakers, first.Acceptors)) > 0 {
		return r.breach(check.Heals, "the acceptors are %v and the matchmakers %v, but %d of %v were asked for",
			first.Acceptors, first.Matchmakers, r.Acceptors, r.budget.members())
	}
	r.status.Store(first)
	r.budget.reset(first.Acceptors)
	r.round, r.unseated, r.unsound = first.Round, nil, map[string]bool{}
	r.spares = without(first.Spares, r.released)
	return nil
}

// explain returns what the cluster says of itself.
func (r *run) explain(ctx context.Context) string {
	status, err := r.ask(ctx)
	if err != nil {
		return fmt.Sprintf("status: %v", err)
	}
	return fmt.Sprintf("%s says: round %s, leader %q, problems %q", status.Node, status.Round, status.Leader, status.Problems)
}
