package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// withPatients has one entry in each block: the letters a to f. The client's hospital is owed b, d and f.
func withPatients(t *testing.T) *fakeCluster { return newFakeCluster(t, 3).addPatients() }

func (f *fakeCluster) addPatients() *fakeCluster {
	f.do(func() {
		for i, key := range []string{"ann", "ann", "bob", "ann", "bob", "ann"} {
			e := ledgertest.Entry(1, string(rune('a'+i)))
			e.Key, e.Writer = key, string(e.Payload)
			if i != 1 {
				e.Origin = "south"
			}
			f.log.Add(state.Controls{}, e)
		}
	})
	return f
}

func (f *fakeCluster) scopeKey() {
	c := enroltest.Credentials(f.t, f.authority, enrol.Identity{Name: "pharmacy", Hospital: "hospital-n1", Reader: true, Scoped: true})
	f.profile.Certificate, f.profile.Key = c.Certificate, c.PrivateKey
}

// gives has a node send outlines or selections, with only the entries whose payloads are among the letters.
func (n *fakeNode) gives(letters string) {
	given := func(position uint64) bool { return slices.Contains([]byte(letters), 'a'+byte(position)) }
	n.do(func() {
		n.onPage = func(r *api.ReadResponse) {
			if r.Selection != nil && !given(r.From) {
				r.Selection.Packs = nil
			}
			var span ledger.Span
			if ledger.Unmarshal(r.Span, &span) != nil {
				return
			}
			r.Proved = new(api.ProvedEntries)
			if b := span.Blocks[0]; b.Count > 0 && given(uint64(b.First)) {
				proved, err := pack.Prove(b, []ledger.Position{b.First})
				check(n.t, err)
				r.Proved.Add(proved...)
			}
			span.Blocks[0] = span.Blocks[0].Outline()
			r.Span = ledger.Marshal(&span)
		}
	})
}

// ReadPage selects one block's entries.
func (n *fakeNode) ReadPage(_ context.Context, request *api.ReadRequest) (*api.ReadResponse, error) {
	from := ledger.Position(request.GetFrom())
	response := &api.ReadResponse{From: request.GetFrom()}
	var hook func(*api.ReadResponse)
	n.do(func() {
		b := n.log.Blocks[slices.IndexFunc(n.log.Blocks, func(b *state.Block) bool { return from < b.End() })]
		response.Selection, response.Next, hook = n.selection(b.Height, from, b.End()), uint64(b.End()), n.onPage
	})
	hook(response)
	return response, nil
}

// readPast reads with new clients until one has used the liar, since a client may pass a node over by chance.
func (f *fakeCluster) readPast(t *testing.T, liar *fakeNode, query client.Query, want string) {
	t.Helper()
	for ctx, asked := deadline(t), false; !asked; {
		check(t, ctx.Err())
		if got, err := read(t, f.dial(client.Options{}), query); got != want || err != nil {
			t.Fatalf("it read %q, want %q: %v", got, want, err)
		}
		f.do(func() { asked = liar.read })
	}
}

func TestOutlinesShowUpANodeThatFiltersWrongly(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"bdf", "abf", "abd", "", "abcdf"} {
		f := withPatients(t)
		f.nodes[0].gives(lie)
		f.nodes[1].gives("abdf")
		f.nodes[2].gives("abdf")
		f.readPast(t, f.nodes[0], client.Query{Key: "ann"}, "abdf")
	}
}

func TestAnAlteredEntryBesideAnOutlineIsNotBelieved(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	liar := f.nodes[0]
	liar.gives("abdf")
	f.do(func() {
		outline := liar.onPage
		liar.onPage = func(r *api.ReadResponse) {
			outline(r)
			for _, e := range r.GetProved().GetEntries() {
				e.Entry[len(e.Entry)-1] = 'x'
			}
		}
	})
	f.readPast(t, liar, client.Query{Key: "ann"}, "abdf")
}

func TestAReaderOfTheWholeLogTakesNoPartOfItForAll(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.do(func() { f.nodes[0].onSpan = func(*ledger.Span) error { return nil } }) // so that it sends no selections
	f.nodes[0].gives("bdf")
	f.readPast(t, f.nodes[0], client.Query{}, "abcdef")
}

func TestOutlinesShowUpNodesThatAllHideAnEntryFromAScopedReader(t *testing.T) {
	t.Parallel()
	for lie, want := range map[string]string{"bf": "b", "df": ""} {
		f := withPatients(t)
		f.scopeKey()
		for _, n := range f.nodes {
			n.gives(lie)
		}
		if got, err := read(t, f.dial(client.Options{Timeout: time.Second}), client.Query{}); got > want || !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("given %q, it read %q: %v", lie, got, err)
		}
	}
}

// The read begins after the hospital's own entry, so no outline shows that the patient is its own.
func TestNoOneOtherHospitalCanHideAnEntryFromAScopedReader(t *testing.T) {
	t.Parallel()
	for _, liar := range []int{1, 2} {
		f := withPatients(t)
		f.scopeKey()
		f.nodes[0].kill()
		f.nodes[liar].gives("bf")
		f.nodes[3-liar].gives("bdf")
		f.readPast(t, f.nodes[liar], client.Query{From: 2}, "df")
	}
}

func TestAScopedReadersRangesAndLandmarks(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.scopeKey()
	for _, n := range f.nodes {
		n.gives("bdf")
	}
	c := f.dial(client.Options{})
	for query, want := range map[client.Query]string{{Fresh: true}: "bdf", {Limit: 2}: "bd", {From: 2, Before: 5}: "d", {Last: 2}: "f", {From: 2, Before: 3}: ""} {
		if got, err := read(t, c, query); got != want || err != nil {
			t.Errorf("%+v gave %q, want %q: %v", query, got, want, err)
		}
	}
	var reached client.Landmark
	_, err := letters(t, c.ReadWithProgress(deadline(t), client.Query{Before: 5}, func(at client.Landmark) { reached = at }))
	check(t, err)
	if survived, err := c.Survived(deadline(t), 0, []client.Landmark{reached}); survived != 5 || err != nil {
		t.Errorf("after an entry that it was not given, the landmark %v gave position %d: %v", reached, survived, err)
	}
}

func TestAWholeReadNamesAnEntryThatIsNotOwed(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.scopeKey()
	for _, n := range f.nodes {
		n.gives("bdf")
	}
	c := f.dial(client.Options{})
	for range 2 {
		if got, err := read(t, c, client.Query{Key: "ann", From: 1, Whole: true}); got != "bdf" || err != nil {
			t.Errorf("the owed entries are %q: %v", got, err)
		}
		_, err := read(t, c, client.Query{Key: "ann", Whole: true})
		if outside, ok := errors.AsType[*client.ScopeError](err); !ok || outside.Position != 0 {
			t.Errorf("a read from before the hospital's care ended with %v", err)
		}
		f.nodes[0].kill()
	}
}

// givesUnlisted is gives for a log whose outlines are off.
func (n *fakeNode) givesUnlisted(letters string, whole bool) {
	n.do(func() {
		n.onPage = func(r *api.ReadResponse) {
			var span ledger.Span
			if ledger.Unmarshal(r.Span, &span) == nil {
				b := span.Blocks[0]
				r.Span, r.From, r.Selection = nil, uint64(b.First), n.selection(b.Height, b.First, b.End())
			}
			if r.Selection != nil && !slices.Contains([]byte(letters), 'a'+byte(r.From)) {
				r.Selection.Packs = nil
			}
			r.Unlisted, r.Whole = new(true), &whole
		}
	})
}

func TestWithoutOutlinesNoOneNodeCanHideAnEntryFromAScopedReader(t *testing.T) {
	t.Parallel()
	for liar := range 3 { // the first is the hospital's own
		f := withPatients(t)
		f.scopeKey()
		for _, n := range f.nodes[1:] {
			n.givesUnlisted("bdf", false)
		}
		f.nodes[liar].givesUnlisted("f", false)
		if liar > 0 {
			f.nodes[0].kill()
		}
		f.readPast(t, f.nodes[liar], client.Query{}, "bdf")
	}
}

func TestWithoutOutlinesAWholeReadTakesASecondHospitalsWord(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.scopeKey()
	f.nodes[0].givesUnlisted("bdf", true)
	f.nodes[1].givesUnlisted("bdf", false)
	f.nodes[2].kill()
	query := client.Query{Key: "ann", From: 1, Whole: true}
	if got, err := read(t, f.dial(client.Options{Timeout: time.Second}), query); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("on one node's word it read %q: %v", got, err)
	}
	f.nodes[1].givesUnlisted("bdf", true)
	if got, err := read(t, f.dial(client.Options{}), query); got != "bdf" || err != nil {
		t.Errorf("on two hospitals' word it read %q: %v", got, err)
	}
}
