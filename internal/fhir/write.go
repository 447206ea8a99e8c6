package fhir

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	patientTurns = 1 << 16
	// After each lost race a write waits a random time, up to a limit that doubles from the first of these to the second.
	minRaceBackoff, maxRaceBackoff = time.Millisecond, 50 * time.Millisecond
)

// write serves a create or an update.
func (s *server) write(r *request) (*answer, error) {
	ch, err := s.parseChange(r)
	if err != nil {
		return nil, err
	}
	if err := s.reachBack(r.Context(), ch, r.by); err != nil {
		return nil, err
	}
	e, appended, err := s.apply(r.Context(), ch, r.by)
	if err != nil {
		return nil, err
	}
	a := answerWith(e)
	location := r.base + "/" + e.path() + "/_history/" + e.versionID.String()
	a.header.Set("Location", location)
	a.header.Set("Content-Location", location)
	how := "it was in the log already"
	if appended {
		how = "it was appended"
		if e.versionID.number == 1 {
			a.status = http.StatusCreated
		}
	}
	switch r.preference("return") {
	case "minimal":
		a.body = nil
	case "operationoutcome":
		a.body = outcome(issue("information", "informational", fmt.Sprintf("%s, at position %d", how, e.position))).JSON()
	}
	return a, nil
}

// apply judges a change by its patient's chart, and appends it only if the chart is still whole. Every copy of a change is appended
// in this way. So the first to take a position fails the condition of each copy that missed it, even one that a dead bridge left in flight.
func (s *server) apply(ctx context.Context, ch *change, by reader) (_ *entry, appended bool, _ error) {
	turn := s.turns[maphash.String(s.seed, ch.key)%patientTurns]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	name := ch.chartName()
	backoff := pace.NewBackoff(minRaceBackoff, maxRaceBackoff)
	for cached := s.charts.get(name); ; cached = nil {
		c, v, err := s.decide(ctx, ch, cached, by)
		if err == nil && v.next != nil {
			err = s.admit(ctx, ch, c, v, c == cached)
		}
		s.charts.forgetIfIncomplete(name, err)
		if err = s.makeFinal(ctx, ch, c, err); bridge.DecideAgain(err) {
			continue
		} else if err != nil || v.next == nil {
			return v.existing, false, err
		}
		receipt, err := s.log.AppendIf(ctx, ch.key, c.mark(), v.next.payload())
		if err == nil {
			at := time.UnixMilli(int64(receipt.Commit.Proposals[0].Time))
			e := &entry{position: receipt.Position, key: ch.key, hospital: ch.hospital, time: at, isOfItsEra: true, version: v.next}
			s.charts.put(name, c.with(ledger.Mark{Era: c.asOf.Era, Position: e.position + 1}, e.withoutText()))
			return e, true, nil
		}
		if !bridge.DecideAgain(err) || !await.Sleep(ctx, rand.N(backoff.Next())) {
			return nil, false, err
		}
	}
}

func (ch *change) chartName() chartName { return chartName{key: ch.key, toJudge: true} }

// decide lets a cached chart lead only to an append, whose condition fails if the chart is stale.
func (s *server) decide(ctx context.Context, ch *change, cached *chart, by reader) (*chart, verdict, error) {
	ch.flaws = ch.flawsBy(cached)
	if cached != nil && len(ch.flaws) == 0 {
		if v, err := ch.judge(cached, s.ResendWindow); err == nil && v.next != nil {
			return cached, v, nil
		}
	}
	c, err := s.lookUp(ctx, ch.chartName(), by)
	if err != nil {
		return nil, verdict{}, err
	}
	ch.flaws = ch.flawsBy(c)
	v, err := ch.judge(c, s.ResendWindow)
	if v.existing != nil {
		if err := s.checkIsCurrent(ctx, ch, by, c, v.existing); err != nil {
			return c, verdict{}, err
		}
		v.existing, err = s.show(ctx, ch, by, v.existing)
	} else if err == nil && len(ch.flaws) > 0 {
		err = s.checkFlawsAreOld(ctx, ch, by, v.replaced)
	}
	return c, v, err
}

// show reads the entry that answers a change. The bridge's own name serves to judge by another hospital's entry, but not to give it out.
func (s *server) show(ctx context.Context, ch *change, by reader, e *entry) (*entry, error) {
	if !s.log.Scoped() || by.user != bridgeUser || e.hospital == ch.hospital {
		return s.withText(ctx, ch.chartName(), by, e)
	}
	whole, err := s.withText(ctx, ch.chartName(), reader{}, e)
	if errors.As(err, new(*client.ScopeError)) {
		return nil, problemf(http.StatusForbidden, "forbidden",
			"another hospital's %s answers this request, so nothing was appended: to be given it, name a user in %s", ch.kind, userHeader)
	}
	return whole, err
}
