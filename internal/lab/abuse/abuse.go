// Package abuse sets one corrupt key against a cluster of real processes, while
// honest writers go on. It is for the lab, and is never part of `kestrel`.
//
// Each attack is one file, which registers an [Attack]. The attack reports the harm
// that only it can see. After every attack, [Attack.Run] also requires that
//
//   - every honest append was acknowledged and reads back right,
//   - no honest node has ended,
//   - a new client can append, and
//   - an audit of the honest disks, and of all that the attacker kept, names no honest node.
//
// An attack also names the source edits that take its fix out, so that anyone can
// see it do its harm. A program that runs attacks must be able to run as a node.
package abuse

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
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

const (
	// Timeout bounds one attack on a very busy machine. An attack takes a few seconds.
	Timeout = 2 * time.Minute
	// Patience is how long the honest may wait before the wait counts as lasting harm.
	Patience = 10 * time.Second

	defaultAcceptors = 5
	defaultRate      = 500
	honestHospitals  = 3 // the load is from those of n1 to n3, so attacks corrupt n4 and above
)

// ownArchive, as a cluster's archive, stands for a folder that lasts as long as the attack.
const ownArchive = "own"

// An Attack is one thing that a corrupt key may try.
type Attack struct {
	Name  string
	Story string // one sentence

	Cluster dev.Options // five acceptors, n1 to n5, unless it says otherwise
	Rate    float64     // of the honest load: 0 is the default, and below 0 is none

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
		panic("abuse: two attacks are named " + a.Name)
	}
	attacks[a.Name] = a
}

// All lists the attacks, in order of name.
func All() []Attack {
	return slices.SortedFunc(maps.Values(attacks), func(a, b Attack) int { return cmp.Compare(a.Name, b.Name) })
}

// Named returns the attack with the given name.
func Named(name string) (Attack, error) {
	a, ok := attacks[name]
	if !ok {
		return a, fmt.Errorf("there is no attack %q: choose from %s", name, strings.Join(slices.Sorted(maps.Keys(attacks)), ", "))
	}
	return a, nil
}

// Run carries out the attack on a cluster of its own, and removes the cluster. It tells progress what happens.
func (a Attack) Run(ctx context.Context, progress func(string)) (_ *Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	s := &Scene{progress: progress, result: Result{Attack: a.Name, Harm: []string{}, HonestNamed: []string{}}}
	a.Cluster.Acceptors = cmp.Or(a.Cluster.Acceptors, defaultAcceptors)
	if a.Cluster.Archive == ownArchive {
		dir, err := os.MkdirTemp("", "kestrel-archive-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		a.Cluster.Archive = "file://" + dir
	}
	if s.Cluster, err = scratch.Start(ctx, a.Cluster); err != nil {
		return nil, err
	}
	defer func() { cancel(); err = errors.Join(err, s.close()) }()
	s.auditor = audit.New(ledger.NewLineage(s.Operator.Genesis()))
	if a.Rate >= 0 {
		config := bench.Defaults()
		config.Rate, config.Duration, config.Clients, config.Drain = cmp.Or(a.Rate, defaultRate), Timeout, honestHospitals, Patience
		if s.Honest, err = s.Load(ctx, config); err != nil {
			return nil, err
		}
	}
	if err := a.Play(ctx, s); err != nil {
		return nil, errors.Join(fmt.Errorf("staging %s: %w", a.Name, err), s.CheckRunning(s.stopped...))
	}
	s.EndLoad()
	if err := s.CheckRunning(s.stopped...); err != nil {
		s.Harm("%v", err)
	}
	if err := s.appendAsNewClient(ctx); err != nil && !s.ExpectHalt {
		s.Harm("a new client cannot append: %v", err)
	}
	return &s.result, s.audit()
}

func (s *Scene) appendAsNewClient(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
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
		var bundle bytes.Buffer
		if err := store.ExportEvidence(node.DataDir, s.Operator.Genesis().ID(), &bundle); err != nil {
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
