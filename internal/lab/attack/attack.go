// Package attack runs attacks on a cluster of real processes. It is for the lab, and is never part of `kestrel`.
//
// In each of the [Abuses], one corrupt key tries to do harm while honest writers go on. Each is one file, which
// registers an [Attack]. In each of the [Forks], corrupt nodes fork the log. An attack reports the harm
// that only it can see. After every attack, [Attack.Run] also requires that
//
//   - every honest append was acknowledged and reads back right,
//   - no honest node has ended, or has had over 1 GiB of memory,
//   - a new client can append, and
//   - an audit of the honest disks, and of all that the attacker kept, names no honest node.
//
// An abuse also names the source edits that take its fix out, so that anyone can
// see it do its harm. A program that runs attacks must be able to run as a node.
package attack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

const (
	// Timeout bounds one attack on a very busy machine. An attack takes a few seconds.
	Timeout = 2 * time.Minute
	// HarmTimeout is how long the honest may wait before the wait counts as lasting harm.
	HarmTimeout = 10 * time.Second

	defaultAcceptors = 5
	defaultRate      = 500
	noLoad           = -1
	honestHospitals  = 3 // the load is from those of n1 to n3, so attacks corrupt n4 and above
)

// As a cluster's archive, these stand for a folder and for an S3 bucket that last as long as the attack.
const ownArchive, ownBucket = "own", "own bucket"

// An Attack is one thing that a corrupt key may try.
type Attack struct {
	Name  string
	Story string // one sentence

	Cluster dev.Options // five acceptors, n1 to n5, unless it says otherwise
	Rate    float64     // of the honest load: 0 is the default, and noLoad is none
	Timed   bool        // the honest load has a process of its own, so that its figures mean something

	// Lockstep puts the nodes on machines whose clocks the attack can hold back: see lockstep.go.
	Lockstep bool

	// Fork, if set, is the fork to stage. It brings its own cluster.
	Fork *forks.Attack
	// Keep is a folder for a fork's genesis.json and sources/, which otherwise go with the cluster.
	Keep string

	// Play is the attack. It returns an error only if the attack could not be
	// staged. Harm goes to [Scene.Harm], and a refusal by the cluster is neither.
	Play func(context.Context, *Scene) error

	// WithoutFix takes out of the source whatever defeats the attack.
	WithoutFix []plant.Edit
}

// A Result is what came of an attack.
type Result struct {
	Attack           string   `json:"attack"`
	Harm             []string `json:"harm"`
	HonestNamed      []string `json:"honest_named"`
	WorstSecondP99MS float64  `json:"worst_second_p99_ms"`
	OfferedPerS      float64  `json:"offered_per_s"`
	AckedPerS        float64  `json:"acked_per_s"`
	MemoryMiB        int64    `json:"memory_mib"` // the most that any running node has had

	*ForkResult // nil unless the attack is a fork
}

// Err is nil if the attack did no harm.
func (r *Result) Err() error {
	if len(r.Harm)+len(r.HonestNamed) == 0 {
		return nil
	}
	return fmt.Errorf("the attack did harm: %s", strings.Join(r.Harm, "; "))
}

var attacks = map[string]Attack{}

// register adds an attack to the list. Each attack's file calls it from an init function.
func register(a Attack) {
	if _, taken := attacks[a.Name]; taken {
		panic("attack: two attacks are named " + a.Name)
	}
	attacks[a.Name] = a
}

// A Catalogue is the attacks of one kind.
type Catalogue []Attack

// Abuses lists the attacks by one corrupt key, in order of name.
func Abuses() Catalogue {
	return slices.SortedFunc(maps.Values(attacks), func(a, b Attack) int { return cmp.Compare(a.Name, b.Name) })
}

// Named returns the attack with the given name.
func (c Catalogue) Named(name string) (Attack, error) {
	var names []string
	for _, a := range c {
		if a.Name == name {
			return a, nil
		}
		names = append(names, a.Name)
	}
	return Attack{}, fmt.Errorf("there is no attack %q: choose from %s", name, strings.Join(names, ", "))
}

// Run carries out the attack, once, on a cluster of its own, and removes the cluster. It tells progress what happens.
// If an abuse could not be staged, there is no result. That of a fork says that no fork was seen.
func (a Attack) Run(ctx context.Context, progress func(string)) (*Result, error) {
	s := &Scene{progress: progress, result: Result{Attack: a.Name, Harm: []string{}, HonestNamed: []string{}}}
	timeout := Timeout
	if a.Fork != nil {
		timeout = forkTimeout
		s.result.ForkResult = &ForkResult{Liars: a.Fork.Liars, Named: []string{}, Offences: []ledger.Offence{}}
	}
	staged, err := s.run(ctx, a, timeout)
	if !staged && a.Fork == nil {
		return nil, err
	}
	return &s.result, err
}

func (s *Scene) run(ctx context.Context, a Attack, timeout time.Duration) (staged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a.Cluster.Acceptors = cmp.Or(a.Cluster.Acceptors, defaultAcceptors)
	if a.Cluster.Archive == ownArchive {
		dir, err := os.MkdirTemp("", "kestrel-archive-")
		if err != nil {
			return false, err
		}
		defer os.RemoveAll(dir)
		a.Cluster.Archive = "file://" + dir
	}
	if a.Cluster.Archive == ownBucket {
		s.bucket, err = startBucket(&a.Cluster)
		if err != nil {
			return false, err
		}
		defer func() { err = errors.Join(err, s.bucket.stop()) }()
	}
	if err := s.start(ctx, a); err != nil {
		return false, err
	}
	defer func() { cancel(); err = errors.Join(err, s.close()) }()
	profile, err := client.LoadProfile(s.ProfilePath())
	if err != nil {
		return false, err
	}
	s.log = profile.Genesis.ID()
	s.auditor = audit.New(ledger.NewLineage(profile.Genesis))
	if a.Rate >= 0 {
		start := startLoad
		if a.Timed {
			start = startLoadApart
		}
		s.endLoad, err = start(ctx, s.Cluster, a.Rate)
		if err != nil {
			return false, err
		}
	}
	if err := a.Play(ctx, s); err != nil {
		return false, fmt.Errorf("staging %s: %w", a.Name, errors.Join(err, s.checkRunning()))
	}
	s.EndLoad()
	if err := s.checkRunning(); err != nil { // it remembers a node that crashed before it was erased
		s.Harm("%v", err)
	}
	if s.fork != nil && s.fork.AllErased() { // no node is left to measure, to append at, or to give evidence
		return true, nil
	}
	s.checkMemory()
	if err := s.appendAsNewClient(ctx); err != nil && !s.ExpectHalt {
		s.Harm("a new client cannot append: %v", err)
	}
	return true, s.audit()
}

func (s *Scene) appendAsNewClient(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	c, err := s.Dial(ctx, bench.HospitalName(0), client.Options{})
	if err != nil {
		return err
	}
	w, err := c.NewWriter(ctx)
	if err == nil {
		_, err = w.Append(ctx, "", []byte("an order after the attack"))
	}
	return err
}

// audit adds the honest nodes' disks to what the attacker has kept, and notes each honest node that the evidence names.
func (s *Scene) audit() error {
	nodes, err := s.Nodes()
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(node dev.Node) bool { return slices.Contains(s.corrupt, node.Name) })
	for _, node := range nodes {
		if s.fork != nil && slices.Contains(s.fork.Erased, node.Name) {
			continue
		}
		var bundle bytes.Buffer
		if err := blockstore.ExportEvidence(node.DataDir, s.log, &bundle); err != nil {
			return fmt.Errorf("the evidence of %s: %w", node.Name, err)
		}
		if _, err := audit.ReadBundle(&bundle, s.Keep); err != nil {
			return err
		}
	}
	s.mu.Lock()
	report := s.auditor.Report()
	s.mu.Unlock()
	findings := audit.Findings(report.Verdict)
	if s.Forker != "" && (report.Fork == nil || !slices.ContainsFunc(findings, func(f audit.Finding) bool { return f.Node == s.Forker })) {
		s.Harm("the log has forked, and the audit does not lay that at the door of %s", s.Forker)
	}
	for _, found := range findings {
		s.Say("the audit says: %s", found.Sentence)
		if slices.ContainsFunc(nodes, func(node dev.Node) bool { return node.Name == found.Node }) {
			s.Harm("the honest node %s is named for %s", found.Node, found.Offence)
			s.result.HonestNamed = slices.Compact(append(s.result.HonestNamed, found.Node))
		}
	}
	return nil
}
