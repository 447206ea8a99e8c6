package attack

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// forkTimeout is for a machine that is very busy. A fork takes a few seconds.
const forkTimeout = 3 * time.Minute

// A ForkResult is what the readers of a forked log saw, and whom an audit of their evidence names.
type ForkResult struct {
	ForkSeen bool             `json:"fork_seen"` // two verifying clients read different entries at Position
	Position ledger.Position  `json:"position"`
	Liars    []string         `json:"liars"`
	Named    []string         `json:"named"`
	Offences []ledger.Offence `json:"offences"`
	AlarmMS  float64          `json:"alarm_ms,omitempty"` // from when the sides could talk until every honest node knew
}

// Forks lists the attacks in which corrupt nodes fork the log, and must be named for it.
func Forks() (all Catalogue) {
	for _, plan := range forks.All() {
		all = append(all, Attack{Name: plan.Name, Story: plan.Story, Fork: &plan, Rate: noLoad, Play: playFork})
	}
	return all
}

// startFork starts machines that can be cut apart. The scene gets no operator, which could carry news between the sides.
func (s *Scene) startFork(ctx context.Context, a Attack) (err error) {
	s.fork, err = a.Fork.Start(ctx)
	if err != nil {
		return err
	}
	cluster, err := dev.Open(s.fork.Dir())
	if err != nil {
		return errors.Join(err, s.fork.Remove())
	}
	s.Cluster = &scratch.Cluster{Cluster: cluster}
	s.sourcesDir = cmp.Or(a.Keep, filepath.Dir(s.GenesisPath()))
	s.corrupt = a.Fork.Liars
	return nil
}

// playFork forks the log, audits what the two readers kept, and then lets the sides meet.
func playFork(ctx context.Context, s *Scene) error {
	fork, result := s.fork, s.result.ForkResult
	if err := fork.Stage(ctx); err != nil {
		return err
	}
	s.ExpectHalt = fork.Survives()
	result.ForkSeen = true
	result.Position = fork.Position
	s.Say("the clients of %s and %s verified different entries at position %d", fork.Readers[0].Node, fork.Readers[1].Node, fork.Position)

	report, err := fork.Save(s.sourcesDir)
	if err != nil {
		return err
	}
	findings := audit.Findings(report.Verdict)
	for _, found := range findings {
		s.Say("%s: %s", found.Offence, found.Sentence)
		result.Named = append(result.Named, found.Node)
		result.Offences = append(result.Offences, found.Offence)
	}
	slices.Sort(result.Offences)
	result.Named = slices.Compact(result.Named)
	result.Offences = slices.Compact(result.Offences)
	if err := fork.Check(report.Fork != nil, findings); err != nil {
		s.Harm("%v", err)
		return nil
	}
	if !fork.Survives() {
		return nil
	}

	took, err := fork.Reunite(ctx)
	if err != nil {
		s.Harm("%v", err)
		return nil
	}
	result.AlarmMS = bench.Milliseconds(took)
	s.Say("%.0f ms after the sides could talk again, every honest node had raised the alarm", result.AlarmMS)
	return nil
}
