package bench

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// checksOnly has two hospitals make checks for long enough that patients return.
func checksOnly() Config {
	config := Defaults()
	config.Rate, config.Checks, config.Duration, config.Writers, config.Clients = 10, 400, 1500*ms, 1, 2
	return config
}

func TestChecksOfAnHonestLogPass(t *testing.T) {
	r := begin(t.Context(), t, new(fakeLog), checksOnly()).Wait()
	c := r.Checks
	if r.Err() != nil || r.Acked != 15 || r.Refused != 0 || c.Offered != 600 || c.Count != 600 || c.ReturningLookups.Count == 0 || c.Entries == 0 {
		t.Errorf("%v: %v", r, r.Err())
	}
}

func TestACheckThatLosesIsMadeAgain(t *testing.T) {
	f, l := new(fakeLog), &Load{config: checksOnly(), checker: newChecker(0), start: time.Now()}
	l.connections = []connection{f, f}
	p, err := l.newPharmacy(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	both := new(patient)
	f.answer = func(*client.History) { // the other hospital comes between the lookup and its append
		f.answer = nil
		err = p.check(t.Context(), p.counters[1], visit{patient: both, nth: 1}, 0)
	}
	if failed := p.check(t.Context(), p.counters[0], visit{patient: both}, 0); failed != nil || err != nil {
		t.Fatal(failed, err)
	}
	if p.totals.Conflicts != 1 || p.totals.Balance != 0 || len(f.entries) != 2 || l.checker.verdict.Wrong+l.checker.losers.Load() > 0 {
		t.Errorf("the totals are %+v, and the verdict is %+v", p.totals, l.checker.verdict)
	}
}

func TestEveryWrongLookupFailsTheRun(t *testing.T) {
	for finding, answer := range map[string]func(*client.History){
		"had been acknowledged": func(h *client.History) { h.Entries = nil },
		"does not belong":       func(h *client.History) { h.Entries = slices.Repeat(h.Entries, 2) },
		"a fresh read ended":    func(h *client.History) { h.AsOf.Position /= 2 },
		"known only from":       func(h *client.History) { h.CompleteFrom = 1 },
	} {
		t.Run(finding, func(t *testing.T) {
			t.Parallel()
			if err := begin(t.Context(), t, &fakeLog{answer: answer}, checksOnly()).Wait().Err(); err == nil || !strings.Contains(err.Error(), finding) {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestAHistoryIsJudgedByItsIndexes(t *testing.T) {
	entry := func(position ledger.Position, index byte) client.Entry {
		return client.Entry{Position: position, Entry: ledger.Entry{Key: "k", Payload: []byte{9, 0, 0, 0, 0, 0, 0, 0, index}}}
	}
	known, winner := []ledger.Position{0, 6}, ledger.Position(7)
	for fault, entries := range map[string][]client.Entry{
		"":                        {entry(3, 0), entry(5, 1), entry(7, 2)},
		"had been given 1":        {entry(5, 1), entry(7, 2)},
		"position 4 in place of":  {entry(3, 0), entry(4, 1), entry(7, 2)},
		"an append had lost to":   {entry(3, 0), entry(5, 1)},
		"position 9, which does ": {entry(3, 0), entry(5, 1), entry(7, 2), entry(9, 3)},
	} {
		got := faultOf(&client.History{Entries: entries, AsOf: ledger.Mark{Position: 9}}, "k", known, &winner)
		if !strings.Contains(got, fault) || (got == "") != (fault == "") {
			t.Errorf("the fault is %q, want %q", got, fault)
		}
	}
}

// Each machine knows only its own receipts, so only the sum can show that a stranger's last entry was left out.
func TestTheBalanceShowsAStrangersEntryLeftOut(t *testing.T) {
	for _, hides := range []bool{false, true} {
		f := new(fakeLog)
		var tallies []*checkTally
		for hospital := range 2 {
			l := &Load{config: checksOnly(), checker: newChecker(0), connections: []connection{f}, start: time.Now()}
			l.config.Clients, l.config.Share = 1, &Share{Hospital: hospital, Hospitals: 2}
			p, err := l.newPharmacy(t.Context())
			if err == nil {
				err = p.check(t.Context(), p.counters[hospital], visit{patient: &patient{number: 1}, nth: uint64(hospital)}, 0)
			}
			if err != nil || l.checker.verdict.Wrong > 0 {
				t.Fatal(err, l.checker.verdict)
			}
			tallies = append(tallies, p.tally())
			if hides {
				f.answer = func(h *client.History) { h.Entries = nil }
			}
		}
		var v Verdict
		if addChecks(tallies...).judge(&v); v.Wrong > 0 != hides {
			t.Errorf("with an entry left out %v, the verdict is %+v", hides, v)
		}
	}
}

func TestVisitsAreUnevenAndTheSameOnEveryMachine(t *testing.T) {
	const rate, seconds, stay = 2000, 120, 30 * time.Second
	var shares []float64
	for hospital := range Hospitals {
		shares = append(shares, ShareOf(hospital, Hospitals))
	}
	one, other := newVisitPlan(7, shares, stay), newVisitPlan(7, shares, stay)
	var kinds [visitKinds]float64
	var entries, most uint64
	for i := range rate * seconds {
		due := time.Duration(i) * time.Second / rate
		v, same := one.next(due), other.next(due)
		if v.hospital != same.hospital || v.patient.number != same.patient.number || due-v.patient.admitted > stay+time.Second {
			t.Fatalf("at %v one machine has %+v, and another %+v", due, v, same)
		}
		kinds[v.kind] += 1.0 / rate / seconds
		entries, most = entries+v.nth, max(most, v.nth)
	}
	mean := float64(entries) / rate / seconds
	t.Logf("new, returning and strangers are %.3f, with %.1f entries on average, and %d at most", kinds, mean, most)
	if kinds[newPatient] < 0.1 || kinds[returning] < 0.75 || kinds[stranger] < 0.03 || mean < 3 || float64(most) < 3*mean {
		t.Error("that is not the traffic that the manual describes")
	}
}

func TestAScopedReaderIsOwedAPharmacysLaterEntries(t *testing.T) {
	origins := []string{"south", "north", "south", "south"}
	for name, c := range map[string]struct {
		given []byte
		wrong uint64
	}{"all that is owed": {[]byte{1, 2, 3}, 0}, "an omission": {[]byte{1, 3}, 1}, "before the scope": {[]byte{0, 1, 2, 3}, 1}} {
		l, a := &Load{checker: newChecker(0)}, &Account{Hospital: "north"}
		for _, i := range c.given {
			l.seeScoped(a, &client.Entry{Entry: ledger.Entry{Origin: origins[i], Key: pharmacyPrefix, Payload: []byte{0, 0, 0, 0, 0, 0, 0, i}}})
		}
		if l.checker.verdict.Wrong != c.wrong {
			t.Errorf("%s: the verdict is %+v", name, l.checker.verdict)
		}
	}
}

func (f *fakeLog) Lookup(_ context.Context, key string, _ client.LookupOptions) (*client.History, error) {
	entries := f.snapshot()
	h := &client.History{AsOf: ledger.Mark{Position: ledger.Position(len(entries))}}
	for position, e := range entries {
		if e.Key == key {
			h.Entries = append(h.Entries, client.Entry{Position: ledger.Position(position), Entry: e})
		}
	}
	if answer := f.answer; answer != nil {
		answer(h)
	}
	return h, nil
}
