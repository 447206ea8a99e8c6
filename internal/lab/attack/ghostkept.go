package attack

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-kept",
		Story:    "ghost-hidden, audited from what two default readers kept and nothing else",
		Lockstep: true,
		Play:     playGhostKept,
		WithoutFix: []plant.Edit{
			{File: "internal/kept/set.go", Old: "older := charters[:max(0, len(charters)-maxKeptCharters)]", New: "older := charters"},
		},
	})
}

func playGhostKept(ctx context.Context, s *Scene) error {
	hidden := ghostStory{voters: 2, query: client.Query{Limit: 1}, hides: true}
	if err := hidden.play(ctx, s); err != nil {
		return err
	} else if s.Forker == "" {
		return errors.New("the log has not forked")
	}
	const stranger = "hospital-40"
	reader, err := s.Dial(ctx, stranger, client.Options{})
	if err != nil {
		return err
	}
	for _, err := range reader.Read(ctx, client.Query{Fresh: true}) {
		if err != nil {
			return err
		}
	}
	if err := reader.Close(); err != nil {
		return err
	}

	auditor := audit.New(ledger.NewLineage(reader.Genesis()))
	for _, hospital := range []string{ghostHospital, stranger} {
		profile, err := s.Profile(hospital)
		if err == nil {
			err = readFolder(profile.KeptDir, auditor.AddRecord)
		}
		if err != nil {
			return err
		}
	}
	report := auditor.Report()
	findings := audit.Findings(report.Verdict)
	if report.Fork == nil || !slices.ContainsFunc(findings, func(f audit.Finding) bool { return f.Node == s.Forker }) {
		s.Harm("an audit of what the two readers kept finds the fork %v, names %v, and cannot judge %d commits", report.Fork, findings, len(report.Unjudged))
	}
	return nil
}
