package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A node that serves a hospital tries what that hospital's systems do, for as long as its metrics are being read.
// No probe takes a position, names a key or is recorded as an access. journal/design/probes.md has the costs.

const (
	leastProbeGap = time.Minute
	// All members together make about one round of probes for each entriesPerRound entries that the log takes, or in each idleRoundGap if that is more.
	entriesPerRound = 10
	idleRoundGap    = 5 * time.Second

	countMembersEvery = time.Hour // at a node with no membership
	feedPoll          = 10 * time.Millisecond
)

// A Probe is one thing that a node tries.
type Probe uint8

// A round of probes tries these in order.
const (
	ProbeAppend Probe = iota // until a block is proved to list a pack of this node
	ProbeFeed                // from then until the node has its hospital's entries of that block
	ProbeLookup              // until a fresh block is proved, and the node's index, if it keeps one, has answered as of that block
	probeKinds
)

func (p Probe) String() string { return [probeKinds]string{"append", "feed", "lookup"}[p] }

// ProbeResults are those of one [Probe].
type ProbeResults struct {
	Made, Failed uint64
	Failing      bool          // the last one failed
	Took         time.Duration // by the last one
}

// Probes is a node's schedule of probes, and their results. It is safe for concurrent use.
type Probes struct {
	Fed   func(context.Context, ledger.Height) bool // whether the node has its hospital's entries of a block; nil if it follows none
	Index func(context.Context, ledger.Mark) error  // as index.Index.Probe; may be nil

	due await.Signal

	mu      sync.Mutex
	nextAt  time.Time // zero before the first reading
	begun   bool      // a round has been asked for
	results [probeKinds]ProbeResults
}

// NewProbes returns probes that wait for their first reader.
func NewProbes() *Probes { return &Probes{due: await.NewSignal()} }

// Read returns the results so far, and begins a round if one is due. The first is due leastProbeGap after the first reading, or at once if the reader is eager.
func (p *Probes) Read(eager bool) [probeKinds]ProbeResults {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.nextAt.IsZero() {
		p.nextAt = now.Add(leastProbeGap)
	}
	if eager && !p.begun || now.After(p.nextAt) {
		p.begun, p.nextAt = true, now.Add(leastProbeGap) // which is longer than a round
		p.due.Raise()
	}
	return p.results
}

func (p *Probes) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

// probeGap returns the pause between one member's rounds, given the entries that the log took in some time.
func probeGap(members int, entries uint64, in time.Duration) time.Duration {
	betweenRounds := idleRoundGap
	if entries > 0 {
		betweenRounds = min(betweenRounds, time.Duration(float64(in)*entriesPerRound/float64(entries)))
	}
	return max(leastProbeGap, time.Duration(members)*betweenRounds)
}

// A prober makes the rounds of probes. Its own fields belong to run.
type prober struct {
	*appendServer
	probes *Probes

	end, earlierEnd     ledger.Position // of the log, at the last two lookups that worked
	endAt, earlierEndAt time.Time
	failingSince        time.Time // zero if the last round worked
	members             int
	countedAt           time.Time
}

func (p *prober) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.probes.due:
		}
		if !p.servesHospital() {
			p.probes.change(func() { p.probes.results = [probeKinds]ProbeResults{} })
			continue
		}
		began := time.Now()
		gap := p.nextGap(ctx, p.round(ctx))
		p.probes.change(func() { p.probes.nextAt = began.Add(gap) })
	}
}

// servesHospital is false at a spare, which a probe would wake, and at a node that has left.
func (p *prober) servesHospital() bool {
	status := p.node.Status()
	self := status.Membership.Member(p.credentials.Key)
	return !status.Released() && (p.relayed() || self != nil && self.Acceptor)
}

func (p *prober) round(ctx context.Context) (worked bool) {
	var listedBy ledger.Height
	worked = p.try(ctx, ProbeAppend, func(ctx context.Context) (took time.Duration, err error) {
		listedBy, took, err = p.packer.Probe(ctx)
		return took, err
	})
	if worked && p.probes.Fed != nil && p.relayed() {
		worked = p.try(ctx, ProbeFeed, timed(func(ctx context.Context) error { return p.awaitFed(ctx, listedBy) }))
	}
	return p.try(ctx, ProbeLookup, timed(p.lookUp)) && worked
}

func timed(f func(context.Context) error) func(context.Context) (time.Duration, error) {
	return func(ctx context.Context) (time.Duration, error) {
		began := time.Now()
		err := f(ctx)
		return time.Since(began), err
	}
}

// try makes one probe, which has as long as a client's call, and notes the result.
func (p *prober) try(ctx context.Context, kind Probe, probe func(context.Context) (time.Duration, error)) (worked bool) {
	var took time.Duration
	err := p.activity.use(ctx, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		took, err = probe(ctx)
		return err
	})
	var wasFailing bool
	p.probes.change(func() {
		r := &p.probes.results[kind]
		wasFailing = r.Failing
		r.Made++
		r.Failing, r.Took = err != nil, took
		if r.Failing {
			r.Failed++
		}
	})
	if err != nil && !wasFailing && ctx.Err() == nil {
		p.logger.Warn("a probe has failed", "probe", kind.String(), "why", err)
	}
	return err == nil
}

func (p *prober) awaitFed(ctx context.Context, height ledger.Height) error {
	for !p.probes.Fed(ctx, height) {
		if !await.Sleep(ctx, feedPoll) {
			return fmt.Errorf("this node still lacks block %d, or its hospital's entries of that block", height)
		}
	}
	return nil
}

// lookUp passes no key on to an acceptor, which would have to record the lookup.
func (p *prober) lookUp(ctx context.Context) error {
	fresh, err := p.freshBlock(ctx)
	if err != nil {
		return err
	}
	p.earlierEnd, p.earlierEndAt, p.end, p.endAt = p.end, p.endAt, fresh.End(), time.Now()
	if p.probes.Index == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, indexTimeout, errors.New("the index is late"))
	defer cancel()
	return p.probes.Index(ctx, markAfter(fresh))
}

func (p *prober) freshBlock(ctx context.Context) (*ledger.Header, error) {
	if p.gatewayOnly {
		return p.freshness.askFresh(ctx)
	}
	head, err := p.freshness.head(ctx, true)
	if err != nil {
		return nil, err
	}
	return &head.Header, nil
}

// nextGap is short after a failure, and doubles while the failures go on.
func (p *prober) nextGap(ctx context.Context, worked bool) time.Duration {
	var entries uint64
	if !p.earlierEndAt.IsZero() {
		entries = uint64(p.end - min(p.end, p.earlierEnd))
	}
	gap := probeGap(p.countMembers(ctx), entries, p.endAt.Sub(p.earlierEndAt))
	if worked {
		p.failingSince = time.Time{}
		return gap
	} else if p.failingSince.IsZero() {
		p.failingSince = time.Now()
	}
	return min(gap, max(leastProbeGap, time.Since(p.failingSince)))
}

// countMembers takes an acceptor's word at a node with no membership. A false count changes only how often the node probes.
func (p *prober) countMembers(ctx context.Context) int {
	var members []*api.Member
	if !p.gatewayOnly {
		status := p.node.Status()
		members = p.news.statuses.members(status)
	} else if time.Since(p.countedAt) > countMembersEvery {
		res, _ := forwardCall(ctx, p.activity, upstreamTimeout, api.LogClient.Members, &api.MembersRequest{}) // on a failure, the old count stands
		members = res.GetMembers()
	}
	if len(members) > 0 {
		p.members, p.countedAt = 0, time.Now()
	}
	for _, m := range members {
		if m.Standing != api.Standing_STANDING_RELEASED {
			p.members++
		}
	}
	return p.members
}
