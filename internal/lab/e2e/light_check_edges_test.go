package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

// settleAt repeats a lookup until a node has answered its last page itself. Each answer must have the wanted positions.
func (p pharmacy) settleAt(name string, req *api.LookupRequest, want ...ledger.Position) {
	p.Helper()
	at, end := p.callAt(name, p.hospital.Profile), uint64(p.end())
	p.until(fmt.Sprint(name, "'s own answer to ", req), func(ctx context.Context) error {
		var given []ledger.Position
		page, next := new(api.LookupResponse), proto.CloneOf(req)
		for next.Links, next.AsOf = true, fmt.Sprint(end); page.Next < end; next.From, next.ChartChanged = page.Next, page.GetChart().GetChanged() {
			var err error
			if page, err = at.Lookup(ctx, next); err != nil {
				return err
			}
			for _, e := range page.Entries {
				given = append(given, ledger.Position(e.Position))
			}
		}
		if !slices.Equal(given, want) {
			p.Fatalf("%s answers %v with %v, want %v", name, req, given, want)
		} else if page.Node != name {
			return errors.New("it was passed on")
		}
		return nil
	})
}

func TestALightNodesLookupOfAReferredPatientIsWholeAndTrulyRecorded(t *testing.T) {
	slowtest.Mark(t)
	p := newPharmacy(newComparison(t, 0, 0))
	p.must(p.AllowOwnLinks(p.ctx))
	merge := func(key string) ledger.Position { // with a stranger, whose entry the hospital is not owed
		p.append(1, key+" before")
		own := p.append(0, key)
		p.link(key+" before", key)
		return own
	}
	merge("owed only")
	own := merge("unnamed")
	p.settleAt(twinLight, &api.LookupRequest{Key: "named", Origin: p.hospital.Hospital, User: "pharmacist", Purpose: "to dispense"}, merge("named"))
	p.wantRefusal(p.light, &api.LookupRequest{Key: "owed only", Fresh: true, Links: true, OwedOnly: true, User: "pharmacist", Purpose: "to dispense"}, api.Reason_REASON_OUT_OF_SCOPE)
	p.settleAt(twinLight, &api.LookupRequest{Key: "unnamed", Origin: p.hospital.Hospital}, own) // as the HL7 bridge asks for each message
	for _, key := range []string{"unnamed", "named", "owed only"} {
		records, err := p.other.Disclosures(p.ctx, key+" before")
		p.must(err)
		for _, d := range records {
			if refused := strings.Contains(d.Detail, "refused"); refused && key != "owed only" || d.OutOfScope && !refused {
				t.Errorf("the patient %q has a record of what never happened: %+v", key, d)
			}
		}
	}

	earlier := p.append(1, "referred")
	p.matchOwnAndAll(twinLight, "referred")
	whole := &api.LookupRequest{Key: "referred", User: "pharmacist", Purpose: "to dispense"}

	// Positions stand for all of a page's entries, though its earlier part is passed on.
	for _, signed := range []bool{false, true} {
		req := proto.CloneOf(whole)
		req.Links, req.AsOf, req.Selections, req.Positions, req.SignedPositions = true, fmt.Sprint(p.end()), true, !signed, signed
		p.until("a page with the node's own part", func(ctx context.Context) error {
			page, err := p.light.Lookup(ctx, req)
			if err != nil {
				return err
			} else if len(page.Positions) == 1 {
				t.Fatalf("the positions %v lack %d", page.Positions, earlier)
			} else if page.Node != twinLight {
				return errors.New("it was all passed on")
			}
			return nil
		})
	}
	p.wantRefusal(p.callAt(twinLight, p.ProfilePath()), whole, api.Reason_REASON_OTHER_HOSPITAL)
}

// wantRefusal waits out other failures. An answer fails the test.
func (p pharmacy) wantRefusal(at api.LogClient, req *api.LookupRequest, want api.Reason) {
	p.Helper()
	p.until(want.String(), func(ctx context.Context) error {
		_, err := at.Lookup(ctx, req)
		if err == nil {
			p.Fatalf("%v is answered, want %v", req, want)
		} else if api.FailureOf(err).GetReason() == want {
			return nil
		}
		return err
	})
}

// matchOwnAndAll requires the model's answer to a lookup of the hospital's own entries, and then of all, and then of its own again.
func (p pharmacy) matchOwnAndAll(name string, keys ...string) {
	p.Helper()
	for _, key := range keys {
		p.append(0, key) // so that the store has a part
		p.readLog()
		all := p.chart(key)
		own := slices.DeleteFunc(slices.Clone(all), func(at ledger.Position) bool { return p.log[at].Origin != p.hospital.Hospital })
		p.settleAt(name, &api.LookupRequest{Key: key, Origin: p.hospital.Hospital}, own...)
		p.settleAt(name, &api.LookupRequest{Key: key, User: "pharmacist", Purpose: "to dispense"}, all...)
		p.settleAt(name, &api.LookupRequest{Key: key, Origin: p.hospital.Hospital}, own...)
	}
}

func TestALightNodesChecksOutliveItsAbsenceAGapAndAnUpgrade(t *testing.T) {
	slowtest.Mark(t)
	p := newPharmacy(newComparison(t, 0, 0))
	p.must(p.AllowOwnLinks(p.ctx))
	p.append(1, "referred")
	p.matchOwnAndAll(twinLight, "settled", "referred", "married")

	// Each resend, through the gap too, is told of its first copy. That copy fails the resend's own condition.
	writer, err := p.own.NewWriter(p.ctx)
	p.must(err)
	marks, landed := make([]ledger.Mark, 20), make([]ledger.Position, 20)
	for i := range marks {
		marks[i].Position = p.end()
		p.append(1, "")
		receipt, err := writer.AppendIf(p.ctx, "resent", marks[i], []byte("dispensed"))
		p.must(err)
		landed[i] = receipt.Position
	}
	resend := func() {
		again, err := p.own.ResumeWriter(writer.ID(), 1)
		p.must(err)
		for i, mark := range marks {
			if receipt, err := again.AppendIf(p.ctx, "resent", mark, []byte("dispensed")); err != nil || receipt.Position != landed[i] {
				t.Fatalf("the resend of position %d ends in %v, %v", landed[i], receipt, err)
			}
		}
		p.readLog()
		if !slices.Equal(p.chart("resent"), landed) {
			t.Fatalf("the log has %v, want %v", p.chart("resent"), landed)
		}
	}
	p.lookUpAll("some appends", "resent")
	resend()

	// The hospital writes elsewhere while its node is down, and the node then has a gap there.
	p.disconnect()
	p.stop(twinLight)
	p.other, p.own = p.dial(p.ProfilePath(), client.Options{}), p.dial(p.hospital.Profile, client.Options{Node: twinOld})
	for i, from := range []*client.Client{p.own, p.other} {
		p.writers[i], err = from.NewWriter(p.ctx)
		p.must(err)
	}
	missed := p.append(1, "settled")
	p.append(0, "referred")
	p.append(0, "gained")
	p.append(1, "gained")
	p.append(1, "maiden")
	p.link("maiden", "married")
	for _, name := range []string{"n1", "n2", "n3"} {
		p.others = append(p.others, p.newFront(p.settings(name), p.settings(twinLight).Credentials))
	}
	for _, f := range append(p.others, p.front) {
		f.play(func(res *api.FeedResponse) bool {
			return relist(res, func(l *owed.List) { l.Start, l.Blocks, res.Skips = l.End(), nil, true })
		})
	}
	resumed := p.end()
	p.disconnect()
	p.start(twinLight)
	p.matchStore(resumed)
	p.stop(twinLight)
	p.others = nil
	p.front.play(nil)
	p.start(twinLight)
	p.connect()

	resend()
	since := p.append(1, "maiden")
	for _, key := range []string{"settled", "referred", "gained", "married"} {
		p.readLog()
		p.until("a lookup after the gap", func(ctx context.Context) error {
			given, _, err := lookUp(ctx, p.light, &api.LookupRequest{Key: key, Fresh: true, Links: true, User: "pharmacist", Purpose: "to dispense"})
			if err == nil && !slices.Equal(given, p.chart(key)) {
				t.Fatalf("after the gap %s has %v, want %v", key, given, p.chart(key))
			}
			return err
		})
	}
	p.matchMark("a gap", "settled", missed)
	p.matchMark("a link in the gap", "married", since)
	p.matchOwnAndAll(twinLight, "settled", "referred", "gained", "new")
	p.matchMark("a settlement after the gap", "settled", missed)

	p.must(p.TurnOutlinesOff(p.ctx))
	p.awaitLight()
	p.matchOwnAndAll(twinOld, "settled", "referred", "gained", "newer")
	p.race("referred")
}
