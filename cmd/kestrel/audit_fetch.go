package main

import (
	"bytes"
	"errors"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// complete returns the last report. If r leaves something open, and there is a profile, it asks the cluster for
// what is missing and judges again. Nobody named the cluster as a source, so it is no failure if that does not help.
func (s *sources) complete(r *audit.Report, judge func() *audit.Report) *audit.Report {
	if r.Fork != nil && len(r.VerdictOn(r.Fork.Era)) > 0 || len(r.Gaps)+len(r.Breaks) == 0 {
		return r
	}
	profile, err := s.flags.profile()
	if err != nil || profile.Genesis.ID() != s.log {
		return r
	}
	cli.Progress(s.cmd, "Asking the profile's cluster for what the evidence lacks.")
	c, err := client.Dial(s.cmd.Context(), profile, s.flags.options)
	if err != nil {
		cli.Progress(s.cmd, "could not ask the cluster: %v", err)
		return r
	}
	defer c.Close()
	if len(r.Gaps) > 0 {
		err = s.fetchCharters(c, r.Gaps)
		r = judge() // their bases may need headers
	}
	if len(r.Breaks) > 0 {
		err = errors.Join(err, s.fetchHeaders(c, r.Breaks))
		r = judge()
	}
	if err != nil {
		cli.Progress(s.cmd, "the cluster did not give it all: %v", err)
	}
	return r
}

// fetchCharters takes the line of the last gap. That holds the earlier gaps too, unless they are of a branch that the cluster lacks.
func (s *sources) fetchCharters(c *client.Client, gaps []audit.Gap) error {
	return c.Charters(s.cmd.Context(), gaps[len(gaps)-1].Charter, ledger.Round{}, func(charters []*ledger.Charter) error {
		for _, charter := range charters {
			s.each(audit.Record{Charter: charter})
		}
		return nil
	})
}

func (s *sources) fetchHeaders(c *client.Client, breaks []audit.Break) error {
	var ends []ledger.Header
	for _, b := range breaks {
		ends = append(ends, b.Low, b.High)
	}
	var bundle bytes.Buffer
	err := c.Descent(s.cmd.Context(), ends, &bundle)
	_, unread := audit.ReadBundle(&bundle, s.each)
	return errors.Join(err, unread)
}
