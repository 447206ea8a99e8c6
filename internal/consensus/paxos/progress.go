package paxos

import (
	"time"

	"example.com/kestrel/internal/pace"
)

// maxStallTimeout bounds how long a leader that is stuck keeps the lead.
const maxStallTimeout = 8 * stallTimeout

// progress times a leader's commits. A leader that commits nothing must make way. But where every
// acceptor's disk is slow its successor would do no better, and each election costs several more syncs.
type progress struct {
	timeout pace.Timeout
	since   time.Duration // the leader has waited for a commit since then
}

// beginProgress is for a new round. Each round since the certified one may have run out of time,
// whoever led it, so the acceptors need not find that out one by one.
func (r *reconciler) beginProgress() {
	r.progress = progress{timeout: pace.NewTimeout(stallTimeout, maxStallTimeout), since: r.now}
	for n := r.chain.Charter().Round.Number + 1; n < r.view.led.Round.Number && r.progress.timeout.Limit() < maxStallTimeout; n++ {
		r.progress.timeout.Expired()
	}
}

// progressing reports whether the leader is idle, or has had a block committed in time.
func (r *reconciler) progressing() bool {
	p := &r.progress
	if r.committedAt > p.since {
		p.timeout.Succeeded(r.committedAt - p.since)
		p.since = r.committedAt
	}
	if r.signed.Proposed().Height <= r.chain.Height() && !r.leader.hasWork() && !r.signed.Yielded(r.view.led.Round) {
		p.since = r.now
	}
	if !r.hung {
		p.timeout.Allow(r.syncAge) // the other disks may be as slow as its own
	}
	return r.now < p.since+p.timeout.Limit()
}
