package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// A Scene is the cluster that an attack is played on. Say, Harm and Keep are safe for concurrent use.
type Scene struct {
	*scratch.Cluster

	// ExpectHalt is for an attack that forks the log in the open, after which no append need succeed.
	ExpectHalt bool
	// Forker is the node that has forked the log, if one has. The final audit must then find the fork, and name that node.
	Forker string

	endLoad       endLoad // nil if there is no honest load, or it has ended
	memoryCeiling int64   // if it is to be lower than the usual

	corrupt  []string // nodes that evidence may name
	stopped  []string // nodes that need not be running at the end
	cleanups []func()
	bucket   *lockingBucket   // nil unless the archive is ownBucket
	machines *machine.Control // nil unless the attack sets Lockstep

	fork       *forks.Fork // nil unless the attack is a fork
	sourcesDir string      // where the fork's evidence goes
	log        ledger.Hash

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

func (s *Scene) start(ctx context.Context, a Attack) error {
	if a.Fork != nil {
		return s.startFork(ctx, a)
	}
	dir, err := os.MkdirTemp("", "kestrel-")
	if err != nil {
		return err
	}
	if a.Lockstep {
		s.machines, err = machine.NewControl(dir)
		if err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
		s.Cleanup(func() { _ = s.machines.Close() }) // it only unmaps a page
	}
	s.Cluster, err = scratch.StartIn(ctx, dir, a.Cluster)
	return err
}

func (s *Scene) close() error {
	for _, f := range slices.Backward(s.cleanups) {
		f()
	}
	if s.endLoad != nil {
		_, _ = s.endLoad() // its context has ended
	}
	if s.fork != nil {
		return s.fork.Remove()
	}
	return s.Remove()
}

// checkRunning requires that no node has ended by itself.
func (s *Scene) checkRunning() error {
	if s.fork != nil {
		return s.fork.CheckRunning()
	}
	return s.CheckRunning(s.stopped...)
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
	thaw, err := s.freeze(names...)
	timer := time.AfterFunc(d, thaw)
	s.Cleanup(func() { timer.Stop() })
	return err
}

// freeze stops nodes' processes until thaw is called.
func (s *Scene) freeze(names ...string) (thaw func(), _ error) {
	var frozen []int
	thaw = func() {
		for _, pid := range frozen {
			_ = syscall.Kill(pid, syscall.SIGCONT) // it may have been killed since
		}
	}
	for _, name := range names {
		node, err := s.Node(name)
		if err != nil || node.PID == 0 {
			return thaw, errors.Join(fmt.Errorf("%s is not running", name), err)
		}
		if err := syscall.Kill(node.PID, syscall.SIGSTOP); err != nil {
			return thaw, err
		}
		frozen = append(frozen, node.PID)
	}
	return thaw, nil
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

// EndLoad stops the honest load, if there is one, and records its figures and any harm to it.
// It is called after Play, unless Play has called it.
func (s *Scene) EndLoad() {
	if s.endLoad == nil {
		return
	}
	figures, err := s.endLoad()
	s.endLoad = nil
	s.result.WorstSecondP99MS = figures.WorstSecondP99MS
	s.result.OfferedPerS = figures.OfferedPerS
	s.result.AckedPerS = figures.AckedPerS
	if err != nil && !s.ExpectHalt {
		s.Harm("of the honest load: %v", err)
	}
}
