package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const (
	// recoveredWait is the wait below which the cluster counts as having recovered.
	recoveredWait = 200 * time.Millisecond
	dipFor        = time.Second
)

// A recoveryResult says what followed a freeze or a dip. Its times run from the end of that.
type recoveryResult struct {
	Recovered           *bool    `json:"recovered,omitempty"` // the waits did, before the load ended
	RecoveredMS         *float64 `json:"recovered_ms,omitempty"`
	DeliveryRecoveredMS *float64 `json:"delivery_recovered_ms,omitempty"`
	VotedAgain          *bool    `json:"voted_again,omitempty"`
	VotedAgainMS        *float64 `json:"voted_again_ms,omitempty"`
}

func (r recoveryResult) String() (text string) {
	switch {
	case r.Recovered == nil:
		return ""
	case *r.Recovered:
		text = fmt.Sprintf("\n  recovered      waits after %.0f ms, delivery after %.0f ms", *r.RecoveredMS, *r.DeliveryRecoveredMS)
	default:
		text = "\n  recovered      not while the load lasted"
	}
	switch {
	case r.VotedAgain == nil:
		return text
	case *r.VotedAgain:
		return text + fmt.Sprintf("\n  voted again    after %.0f ms", *r.VotedAgainMS)
	}
	return text + "\n  voted again    not while the load lasted"
}

// recovery works out the figures of a freeze, if there was one, once the load is over.
func (s *swap) recovery() (r recoveryResult) {
	if s.thawed == 0 {
		return r
	}
	sinceThaw := func(at time.Duration) *float64 { return new(bench.Milliseconds(max(0, at-s.thawed))) }
	late := s.load.LastLateAck(recoveredWait)
	r.Recovered, r.RecoveredMS = new(late < s.config.Duration), sinceThaw(late)
	r.DeliveryRecoveredMS = sinceThaw(s.load.LastLateDelivery(s.config.Duration/2, recoveredWait))
	if s.pauseFor > 0 {
		voted := s.voter.seenAt()
		if r.VotedAgain = new(voted > 0 && voted < s.config.Duration); !*r.VotedAgain {
			voted = s.config.Duration
		}
		r.VotedAgainMS = sinceThaw(voted)
	}
	return r
}

// followers returns the leader, and the other acceptors.
func (s *swap) followers(ctx context.Context) (leader string, others []string, _ error) {
	status, err := s.cluster.Operator.Status(ctx)
	if err != nil {
		return "", nil, err
	}
	if status.Leader == "" {
		return "", nil, errors.New("the cluster has no leader")
	}
	return status.Leader, slices.DeleteFunc(status.Acceptors, func(name string) bool { return name == status.Leader }), nil
}

// killMinority kills acceptors that do not lead.
func (s *swap) killMinority(ctx context.Context) error {
	_, others, err := s.followers(ctx)
	if err != nil {
		return err
	}
	for _, name := range others[:s.dead] {
		err = errors.Join(err, s.kill(name))
	}
	return err
}

// chooseMajority runs before the load, since a busy cluster's status can take so long that the freeze would miss it.
func (s *swap) chooseMajority(ctx context.Context) error {
	leader, others, err := s.followers(ctx)
	if err != nil {
		return err
	}
	s.majority = others[:swapAcceptors/2+1]
	if s.stallLeader {
		s.majority[0] = leader
	}
	return nil
}

// pauseVoter freezes one acceptor, and then looks out for its vote.
func (s *swap) pauseVoter(ctx context.Context, name string) error {
	enrolments := s.cluster.Operator.Enrolments()
	i := slices.IndexFunc(enrolments, func(e ledger.Enrolment) bool { return e.Name == name })
	if i < 0 {
		return fmt.Errorf("the cluster does not list the key of %s", name)
	}
	err := s.freeze(ctx, s.pauseFor, name)
	s.voter.sought.Store(&soughtVote{key: enrolments[i].Key, since: s.thawed, now: s.load.Elapsed})
	return err
}

func (s *swap) freeze(ctx context.Context, length time.Duration, names ...string) error {
	cli.Progress(s.cmd, "freezing %v for %v", names, length)
	err := s.signal(syscall.SIGSTOP, names...)
	sleep(ctx, length)
	s.thawed = s.load.Elapsed()
	return errors.Join(err, s.signal(syscall.SIGCONT, names...))
}

// dip narrows every link for a moment. The nodes are not told.
func (s *swap) dip(ctx context.Context) error {
	nodes, err := s.cluster.Nodes()
	if err != nil {
		return err
	}
	setAll := func(mb float64) error {
		errs := make([]error, len(nodes))
		var setting sync.WaitGroup
		for i, node := range nodes {
			setting.Go(func() { errs[i] = s.site.network.SetSpeed(node.Name, mb*1e6) })
		}
		setting.Wait()
		return errors.Join(errs...)
	}
	cli.Progress(s.cmd, "cutting every link to %v MB a second for %v", s.dipMB, dipFor)
	err = setAll(s.dipMB)
	sleep(ctx, dipFor)
	s.thawed = s.load.Elapsed()
	return errors.Join(err, setAll(s.site.linkMB))
}

// signal finds all the processes first, so that they get the signal at nearly the same moment.
func (s *swap) signal(signal syscall.Signal, names ...string) (err error) {
	var pids []int
	for _, name := range names {
		node, err := s.cluster.Node(name)
		if err != nil {
			return err
		}
		if node.PID == 0 {
			return fmt.Errorf("%s is not running", name)
		}
		pids = append(pids, node.PID)
	}
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

// A voterWatch finds the first receipt whose certificate holds one acceptor's vote. That the acceptor
// follows the log would prove less: only a vote that came in time to count makes the cluster safer.
type voterWatch struct {
	sought atomic.Pointer[soughtVote]

	mu    sync.Mutex
	found time.Duration
}

type soughtVote struct {
	key   ledger.Key
	since time.Duration // appends due before this may bear votes from before the pause
	now   func() time.Duration
}

func (w *voterWatch) see(due time.Duration, receipt *ledger.Receipt) {
	sought := w.sought.Load()
	if sought == nil || due < sought.since {
		return
	}
	for _, vote := range receipt.Commit.Certificate.Votes {
		if vote.By.Node == sought.key && w.sought.CompareAndSwap(sought, nil) {
			w.mu.Lock()
			w.found = sought.now()
			w.mu.Unlock()
		}
	}
}

// seenAt returns when the vote was seen, or 0 if it was not.
func (w *voterWatch) seenAt() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.found
}
