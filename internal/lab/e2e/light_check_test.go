package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A pharmacy makes the scoped hospital's lookups and conditional appends, and holds them against the old form and the model.
type pharmacy struct {
	*comparison
	light, old api.LogClient
}

func newPharmacy(c *comparison) pharmacy {
	return pharmacy{c, c.callAt(twinLight, c.hospital.Profile), c.callAt(twinOld, c.hospital.Profile)}
}

// chart is the model: the positions of a key's entries, and of those of the key that it is linked to now.
func (p pharmacy) chart(key string) (positions []ledger.Position) {
	partner := key
	for at := range ledger.Position(len(p.log) + 1) {
		for old, changes := range p.linked {
			if survivor, changed := changes[at]; changed && (old == key || old == partner) && survivor == "" {
				partner = key
			} else if changed && old == key {
				partner = survivor
			} else if changed && survivor == key {
				partner = old
			}
		}
	}
	for _, e := range p.log {
		if e.Key == key || e.Key == partner {
			positions = append(positions, e.Position)
		}
	}
	return positions
}

// isLocal is the model of rule and store: the hospital has lately written on the key, and is owed every entry of its chart.
func (p pharmacy) isLocal(key string) bool {
	owed, now := p.owed(0), p.log[len(p.log)-1].Time
	treats := slices.ContainsFunc(p.log, func(e client.Entry) bool {
		return e.Key == key && e.Origin == p.hospital.Hospital && now.Sub(e.Time) < 365*24*time.Hour
	})
	return treats && !slices.ContainsFunc(p.chart(key), func(at ledger.Position) bool { return !slices.Contains(owed, at) })
}

// lookUp joins a node's pages.
func lookUp(ctx context.Context, at api.LogClient, first *api.LookupRequest) (positions []ledger.Position, last *api.LookupResponse, err error) {
	for req := proto.CloneOf(first); ; req.From, req.AfterBlock, req.ChartChanged = last.Next, last.LastBlock, last.GetChart().GetChanged() {
		if last, err = at.Lookup(ctx, req); err != nil {
			return nil, nil, err
		}
		for _, e := range last.Entries {
			positions = append(positions, ledger.Position(e.Position))
		}
		if last.AsOf != "" {
			return positions, last, nil
		}
	}
}

// matchLookup requires the model's answer from both nodes. The light node must come to answer by itself if the model says that it can,
// and must never do so otherwise.
func (p pharmacy) matchLookup(after, key string) {
	p.Helper()
	want, local := p.chart(key), p.isLocal(key)
	wholeInScope := !slices.ContainsFunc(want, func(at ledger.Position) bool { return !slices.Contains(p.owed(0), at) })
	var charts [2]*api.Chart
	for i, at := range []api.LogClient{p.light, p.old} {
		p.until(fmt.Sprintf("node %d's lookup of %s after %s", i, key, after), func(ctx context.Context) error {
			given, last, err := lookUp(ctx, at, &api.LookupRequest{Key: key, Fresh: true, Links: true, User: "pharmacist", Purpose: "to dispense"})
			if err != nil {
				return err
			} else if charts[i] = last.Chart; !slices.Equal(given, want) || last.CompleteFrom > 0 && len(last.Entries) == len(want) {
				p.Fatalf("after %s, node %d gives %v for %s from %d, want %v", after, i, given, key, last.CompleteFrom, want)
			} else if i == 0 && local && last.Node != twinLight {
				return fmt.Errorf("it was passed on to %s", last.Node)
			}
			_, _, err = lookUp(ctx, at, &api.LookupRequest{Key: key, Fresh: true, Links: true})
			if refused := api.FailureOf(err).GetReason() == api.Reason_REASON_OUT_OF_SCOPE; err != nil && !refused {
				return err
			} else if refused == wholeInScope {
				p.Fatalf("after %s, node %d answers a lookup of %s that names no user with %v", after, i, key, err)
			}
			return nil
		})
	}
	if !proto.Equal(charts[0], charts[1]) {
		p.Fatalf("after %s, the nodes give the charts %v for %s", after, charts, key)
	}
}

// matchMark appends on a mark that the light node must judge. The entry must fail on the chart's first entry since, and otherwise land with its mark moved.
func (p pharmacy) matchMark(after, key string, since ledger.Position) {
	p.Helper()
	p.append(1, "") // so that the mark is behind the end
	p.readLog()
	h, err := p.other.Lookup(p.ctx, key, client.LookupOptions{Fresh: true})
	p.must(err)
	mark, chart := h.AsOf, p.chart(key)
	mark.Position = since
	first, _ := slices.BinarySearch(chart, since)
	p.matchStore(ledger.Position(len(p.log))) // the node then knows how long the log is
	receipt, err := p.writers[0].AppendIf(p.ctx, key, mark, []byte("dispensed"))
	refused, _ := errors.AsType[*client.ConditionError](err)
	switch {
	case first < len(chart) && refused == nil:
		p.Fatalf("after %s, an append on %s since %d has passed position %d: %v", after, key, since, chart[first], err)
	case first < len(chart):
		if winner, _ := refused.Winner(); winner != chart[first] { // the acceptors alone would name the last
			p.Fatalf("after %s, an append on %s since %d: %v, want position %d", after, key, since, err, chart[first])
		}
	case err != nil:
		p.Fatalf("after %s, an append on %s since %d: %v", after, key, since, err)
	case p.markOf(receipt) <= since:
		p.Fatalf("after %s, the mark %d on %s was not moved", after, since, key)
	}
	p.readLog()
}

// markOf returns the mark that the acceptors were given for an entry.
func (p pharmacy) markOf(r *ledger.Receipt) ledger.Position {
	var span ledger.Span
	p.until("the entry's outline", func(ctx context.Context) error {
		page, err := p.callAt(twinReplica, p.ProfilePath()).ReadPage(ctx, &api.ReadRequest{From: uint64(r.Position), Limit: 1, Fresh: true, Spans: true})
		return errors.Join(err, ledger.Unmarshal(page.GetSpan(), &span))
	})
	for _, b := range span.Blocks {
		for i := range b.Packs {
			if b.Packs[i].ID() == r.Pack.ID() {
				summary, err := pack.SharedSummary(&b.Packs[i].Pack)
				p.must(err)
				return summary.Keys[r.Index].Mark.Position
			}
		}
	}
	p.Fatal("no block has the entry's pack")
	return 0
}

// check looks up the given keys and some others, and appends on each with a mark just before its last entry, and one just after.
func (p pharmacy) check(after string, keys ...string) {
	p.Helper()
	p.readLog()
	for range 4 {
		keys = append(keys, fmt.Sprint("patient-", p.rng.IntN(40)))
	}
	for _, key := range keys {
		p.matchLookup(after, key)
	}
	for _, key := range keys {
		since := ledger.Position(0)
		if chart := p.chart(key); len(chart) > 0 {
			p.matchMark(after, key, chart[p.rng.IntN(len(chart))])
			since = chart[len(chart)-1] + 1
		}
		if p.rng.IntN(2) == 0 || len(keys) == 4 {
			p.matchMark(after, key, since)
		}
	}
}

func (p pharmacy) link(old, survivor string) {
	link, err := p.other.Link(p.ctx, client.LinkRequest{Old: old, Survivor: survivor, User: "clerk", Reason: "one person"})
	p.must(err)
	p.linked[old] = map[ledger.Position]string{link.Position: survivor}
}

func (p pharmacy) undo(old, survivor string) {
	undo, err := p.other.Unlink(p.ctx, client.LinkRequest{Old: old, Survivor: survivor, User: "clerk", Reason: "two persons"})
	p.must(err)
	p.linked[old][undo.Position+2] = ""
}

// lookUpAll is check with no append, which would gain the hospital a patient.
func (p pharmacy) lookUpAll(after string, keys ...string) {
	p.Helper()
	p.readLog()
	for _, key := range keys {
		p.matchLookup(after, key)
	}
}

func TestAPharmacysCheckAtALightNodeIsThatOfTheOldFormAndOfAModel(t *testing.T) {
	slowtest.Mark(t)
	p := newPharmacy(newComparison(t, 0, -400*24*time.Hour))
	p.append(0, "lapses")
	p.append(0, "returns")
	p.append(1, "referred")
	p.append(0, "referred")
	p.append(1, "stranger")
	p.order(100, 100)
	p.check("the first orders", "lapses", "returns", "referred")
	p.lookUpAll("the first orders", "stranger", "no one")

	p.disconnect()
	p.stopAll()
	p.skew.Store(0)
	p.startAll()
	p.connect()
	missed := p.append(1, "lapses")
	p.lookUpAll("a year", "lapses")
	p.matchMark("a year", "lapses", missed)
	missed = p.append(1, "returns")
	p.append(0, "returns")
	p.lookUpAll("a scope that has resumed", "returns")
	p.matchMark("a scope that has resumed", "returns", missed)
	p.order(100, 100)
	p.check("a year")

	p.must(p.AllowOwnLinks(p.ctx))
	p.append(1, "born")
	p.link("born", "adopted")
	since := p.append(0, "adopted") + 1
	p.append(1, "born")
	p.matchMark("a link from before the hospital's care", "adopted", since)
	p.lookUpAll("a link from before the hospital's care", "adopted", "born")
	p.matchMark("its settlement", "adopted", since)

	p.append(0, "married")
	p.append(1, "maiden")
	p.append(0, "twice")
	p.append(0, "registered")
	p.append(1, "registered")
	p.lookUpAll("no link", "married", "twice", "registered")
	p.link("maiden", "married")
	p.link("twice", "registered")
	p.lookUpAll("a link", "married", "maiden", "twice", "registered")
	p.append(1, "twice")
	p.check("a link", "registered", "married")
	p.undo("maiden", "married")
	p.undo("twice", "registered")
	p.append(1, "twice")
	p.lookUpAll("an undo", "married", "maiden")
	p.check("an undo", "registered", "twice")

	p.race("twice")
	p.race("stranger")
	p.restoreAfter(func() { p.lookUpAll("orders that will be given up", "gained in vain", "twice") })
	p.lookUpAll("a restore", "gained in vain", "twice", "adopted", "returns")
	p.check("a restore")
	p.beCutOff("twice", "maiden")
}

// race has both hospitals append on one mark at once, through every kind of node.
func (p pharmacy) race(key string) {
	atOld := p.dial(p.hospital.Profile, client.Options{Node: twinOld})
	defer atOld.Close()
	for range 5 {
		h, err := p.own.Lookup(p.ctx, key, client.LookupOptions{Fresh: true, User: "pharmacist", Purpose: "to dispense"})
		p.must(err)
		p.order(5, 100)
		racers := []*client.Client{p.own, p.own, p.own, atOld, p.other}
		results := make(chan error, len(racers))
		for _, from := range racers {
			writer, err := from.NewWriter(p.ctx)
			p.must(err)
			delay := time.Duration(p.rng.IntN(30)) * time.Millisecond
			time.AfterFunc(delay, func() {
				_, err := writer.AppendIf(p.ctx, key, h.AsOf, []byte("dispensed"))
				results <- err
			})
		}
		landed := 0
		for range racers {
			if err := <-results; err == nil {
				landed++
			} else if !errors.Is(err, client.ErrConditionFailed) {
				p.Fatal(err)
			}
		}
		if landed != 1 {
			p.Fatalf("%d racing appends on %s have landed", landed, key)
		}
	}
}

// beCutOff requires that a Go client chooses its light node, and that the node answers for a settled patient, and no other, with no acceptor.
func (p pharmacy) beCutOff(patient, stranger string) {
	p.disconnect()
	p.stop(twinLight)
	for _, name := range twinFullNodes {
		if name != twinReplica {
			p.others = append(p.others, p.newFront(p.settings(name), p.settings(twinLight).Credentials))
		}
	}
	p.start(twinLight)
	p.connect()
	p.stop(twinOld)
	p.readLog()
	chooser := p.dial(p.hospital.Profile, client.Options{})
	defer chooser.Close()
	for _, options := range []client.LookupOptions{{Fresh: true}, {Fresh: true, OwnWord: true, Briefs: client.BriefDigests}} {
		p.until("a lookup at the light node", func(ctx context.Context) error {
			h, err := chooser.Lookup(ctx, patient, options)
			if err != nil {
				return err
			} else if len(h.Entries)+len(h.Briefs) != len(p.chart(patient)) {
				p.Fatalf("the client is given %+v, want %v", h, p.chart(patient))
			} else if !slices.Contains(h.Sources, twinLight) || options.OwnWord && (len(h.Sources) > 1 || len(h.Entries) > 0) {
				return fmt.Errorf("it has %d entries, on the word of %v", len(h.Entries), h.Sources)
			} else if !options.OwnWord && len(h.Sources) < 2 {
				p.Fatal("the client took one hospital's word")
			}
			return nil
		})
	}
	// The nodes stop one by one, so a block may get no root. A light node that heard of it would know that it lags, and rightly answer nothing.
	for _, f := range append(p.others, p.front) {
		f.hidesHead.Store(true)
	}
	p.matchStore(ledger.Position(len(p.log))) // so it has a root for every head that it has heard of
	for _, name := range twinFullNodes {
		p.stop(name)
	}
	p.until("a lookup with no acceptor", func(ctx context.Context) error {
		given, _, err := lookUp(ctx, p.light, &api.LookupRequest{Key: patient, Links: true})
		if err == nil && !slices.Equal(given, p.chart(patient)) {
			p.Fatalf("cut off, the node gives %v", given)
		}
		return err
	})
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	if given, _, err := lookUp(ctx, p.light, &api.LookupRequest{Key: stranger, Links: true, User: "pharmacist", Purpose: "to dispense"}); err == nil {
		p.Fatalf("cut off, the node gives %v for a stranger", given)
	}
}

// checkDiscarded requires that the light node gives no entry of a settled patient that the log has discarded, and goes on answering for later ones.
func (p pharmacy) checkDiscarded(key string, discarded ledger.Position) {
	p.until("a refusal of the discarded entry", func(ctx context.Context) error {
		_, _, err := lookUp(ctx, p.light, &api.LookupRequest{Key: key, Fresh: true, Links: true})
		if api.FailureOf(err).GetReason() != api.Reason_REASON_GONE {
			return fmt.Errorf("it ends in %w", err)
		}
		return nil
	})
	later := p.append(0, key)
	p.readLog()
	p.until("a lookup of the later entry", func(ctx context.Context) error {
		given, last, err := lookUp(ctx, p.light, &api.LookupRequest{Key: key, Fresh: true, Links: true, From: uint64(later)})
		if err == nil && !slices.Equal(given, []ledger.Position{later}) {
			p.Fatalf("after the discard of position %d the node gives %v, want %d", discarded, given, later)
		} else if err == nil && last.Node != twinLight {
			return errors.New("it was passed on")
		}
		return err
	})
}

func TestNoOneAcceptorCanFalsifyASettlementOrAMark(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 0, 0)
	p := newPharmacy(c)
	for i, name := range []string{"n1", "n2", "n3"} { // one of them is the node's upstream
		c.disconnect()
		c.stop(twinLight)
		c.others = []*front{c.newFront(c.settings(name), c.settings(twinLight).Credentials)}
		c.others[0].hidesPositions.Store(true)
		c.start(twinLight)
		c.connect()
		referred, stranger := fmt.Sprint("referred-", i), fmt.Sprint("stranger-", i)
		p.append(1, referred)
		own := p.append(0, referred)
		p.matchMark("a lie", stranger, p.append(1, stranger))
		p.until("a settlement", func(ctx context.Context) error {
			given, last, err := lookUp(ctx, p.light, &api.LookupRequest{Key: referred, Fresh: true, Links: true, User: "pharmacist", Purpose: "to dispense"})
			if err == nil && !slices.Equal(given, []ledger.Position{own - 1, own}) {
				t.Fatalf("the node gives %v, want %d and the entry before", given, own)
			} else if err == nil && last.Node != twinLight {
				return errors.New("it was all passed on")
			}
			return err
		})
	}

	// The node's key is given only positions, and its question about a stranger is on record.
	asNode := p.callAs(p.settings(twinLight).Credentials.ClientTLS(), p.settings("n1").ClientAdvertise)
	req := &api.LookupRequest{Key: "stranger-0", Links: true, Selections: true, User: "pharmacist", Purpose: "to dispense"}
	if _, err := asNode.Lookup(p.ctx, req); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("the node's key asks for entries: %v", err)
	}
	p.until("the record", func(ctx context.Context) error {
		records, err := p.other.Disclosures(ctx, "stranger-0")
		if err != nil || slices.ContainsFunc(records, func(d client.Disclosure) bool {
			return d.System == twinLight && d.OutOfScope && d.Purpose == api.MarkPurpose
		}) {
			return err
		}
		return errors.New("there is none")
	})
}
