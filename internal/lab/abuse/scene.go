package abuse

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

// A Scene is the cluster that an attack is played on. Say, Harm and Keep are safe for concurrent use.
type Scene struct {
	*scratch.Cluster
	Honest *bench.Load // the honest writers and their reader, until EndLoad

	// ExpectHalt is for an attack that forks the log in the open, after which no append need succeed.
	ExpectHalt bool
	// Forker is the node that has forked the log, if one has. The final audit must then find the fork, and name that node.
	Forker string

	corrupt  []string // nodes that evidence may name
	stopped  []string // nodes that need not be running at the end
	cleanups []func()

	mu       sync.Mutex
	progress func(string)
	auditor  *audit.Auditor
	result   Result
}

// Say tells the person who runs the attack what is happening.
func (s *Scene) Say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress(fmt.Sprintf(format, args...))
}

// Harm records a broken promise.
func (s *Scene) Harm(format string, args ...any) {
	s.Say("HARM: "+format, args...)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.Harm = append(s.result.Harm, fmt.Sprintf(format, args...))
}

// Keep gives the final audit something that the attacker has seen or made.
func (s *Scene) Keep(record audit.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.auditor.AddRecord(record)
}

// Cleanup has f run before the cluster is removed.
func (s *Scene) Cleanup(f func()) { s.cleanups = append(s.cleanups, f) }

func (s *Scene) close() error {
	for _, f := range slices.Backward(s.cleanups) {
		f()
	}
	if s.Honest != nil {
		s.Honest.Wait() // its context has ended
	}
	return s.Remove()
}

// SwitchOff stops nodes that need not run again.
func (s *Scene) SwitchOff(names ...string) error {
	s.stopped = append(s.stopped, names...)
	for _, name := range names {
		if err := s.Stop(name); err != nil {
			return err
		}
	}
	return nil
}

// Pause freezes nodes, and returns. They go on after the given time.
func (s *Scene) Pause(d time.Duration, names ...string) error {
	for _, name := range names {
		node, err := s.Node(name)
		if err != nil || node.PID == 0 {
			return errors.Join(fmt.Errorf("%s is not running", name), err)
		}
		if err := syscall.Kill(node.PID, syscall.SIGSTOP); err != nil {
			return err
		}
		thaw := time.AfterFunc(d, func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) }) // it may have been killed since
		s.Cleanup(func() { thaw.Stop() })
	}
	return nil
}

// Steal stops a node, and returns its configuration with its key. The node counts as corrupt from then on.
func (s *Scene) Steal(name string) (*config.Node, error) {
	node, err := s.Node(name)
	if err != nil {
		return nil, err
	}
	s.corrupt = append(s.corrupt, name)
	if err := s.SwitchOff(name); err != nil {
		return nil, err
	}
	return config.Load(node.Config)
}

// Corrupt puts a rogue in a node's place. If the node had seats, it returns once the rogue has them.
func (s *Scene) Corrupt(ctx context.Context, name string) (*liar.Rogue, error) {
	c, err := s.Steal(name)
	if err != nil {
		return nil, err
	}
	rogue, err := liar.NewRogue(c)
	if err != nil {
		return nil, err
	}
	s.Cleanup(rogue.Close)
	return rogue, rogue.Await(ctx, name+" is seated again", func(status *paxos.Status) bool {
		_, seated := status.Charter.Acceptors.SeatOf(rogue.Seat.Node)
		return !seated || status.Charter.Acceptors.Has(rogue.Seat) && status.Charter.Matchmakers().Has(rogue.Seat)
	})
}

// Dial returns a writer and reader of the hospital, which is closed with the scene.
func (s *Scene) Dial(ctx context.Context, hospital string, options client.Options) (*client.Client, error) {
	profile, err := s.Profile(hospital)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, profile, options)
	if err == nil {
		s.Cleanup(func() { _ = c.Close() }) // nothing is in flight that matters
	}
	return c, err
}

// EndLoad stops the honest load, records its figures and any harm to it, and returns them.
// It returns nil if there is no load. It is called after Play, unless Play has called it.
func (s *Scene) EndLoad() *bench.Result {
	if s.Honest == nil {
		return nil
	}
	s.Honest.Stop()
	r := s.Honest.Wait()
	s.Honest = nil
	s.result.WorstSecondP99MS, s.result.OfferedPerS, s.result.AckedPerS = r.WorstSecondP99MS, r.OfferedPerS, r.AckedPerS
	if err := r.Err(); err != nil && !s.ExpectHalt {
		s.Harm("of the honest load: %v", err)
	}
	return r
}
