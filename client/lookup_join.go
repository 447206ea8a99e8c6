package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// lookupPages are several nodes' answers for one page of a lookup.
type lookupPages []answer[*History]

func (pages lookupPages) panel() (p panel) {
	for _, page := range pages {
		p = append(p, page.node)
	}
	return p
}

// lookupsWait reports whether a node has refused a lookup for its load alone. That is no failure of the node, and no reason to ask another.
func lookupsWait(err error) bool {
	r, refused := errors.AsType[refusal](err)
	return refused && errors.Is(r, ErrBusy) && strings.HasSuffix(r.message, api.LookupsWait)
}

// patientPage is furthestPage, and asks again while a node says that lookups must wait.
func (c *reading) patientPage(ctx context.Context, asked pageRequest, asOf ledger.Mark, options LookupOptions, dog *watchdog) (*History, error) {
	backoff := pace.NewBackoff(firstBusyWait, busyPatience)
	for began := time.Now(); ; {
		page, err := c.furthestPage(ctx, asked, asOf, options, dog)
		if !lookupsWait(err) {
			return page, err
		}
		wait := backoff.Next()
		if time.Since(began)+wait > busyPatience || !await.Sleep(ctx, wait/2+rand.N(wait/2)) { //nolint:gosec // no secret
			return nil, err
		}
	}
}

// furthestPage is believedPage. The own node may keep more than the others do, so a page that is incomplete while its word has lapsed is asked for again once it is back.
func (c *reading) furthestPage(ctx context.Context, asked pageRequest, asOf ledger.Mark, options LookupOptions, dog *watchdog) (*History, error) {
	lapsed := c.ownWordLapsed()
	page, err := c.believedPage(ctx, asked, asOf, options, dog)
	if err != nil || page.CompleteFrom == asked.from || !lapsed && !c.ownWordLapsed() || !c.awaitOwnWord(ctx, dog) {
		return page, err
	}
	return c.believedPage(ctx, asked, asOf, options, dog)
}

// believedPage returns the start of a key's history, on the word of a [panel].
func (c *reading) believedPage(ctx context.Context, asked pageRequest, asOf ledger.Mark, options LookupOptions, dog *watchdog) (*History, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	askFor := func(ctx context.Context, n *node, positions, witness bool) (*History, error) {
		partial := options.Partial && (c.named(n) || time.Since(began) > partialAfter)
		terms := lookupTerms{0, partial, options.User, options.Purpose, options.OwedOnly, options.ChartAt, positions, witness}
		if options.OwnWord && c.trusts(n) {
			terms.briefs = options.Briefs
		}
		return c.verifier.lookupPage(ctx, n, asked, asOf, terms)
	}
	ask := func(ctx context.Context, n *node) (*History, error) { return askFor(ctx, n, false, false) }
	check := func(ctx context.Context, n *node) (*History, error) { return askFor(ctx, n, asked.origin == "", false) }
	mayAnswer := func(n *node) bool { return (c.named(n) || c.hasOwnWord(n)) && (c.servesReads(n) || c.isOwnLight(n)) }
	brings := func(n *node) bool {
		return asked.origin == "" && c.mayAskBeside(options) && c.trusts(n) && !c.suffices(panel{n}, options.OwnWord)
	}
	early := c.askBeside(ctx, mayAnswer, brings, options, check)
	first := pickAfter(ctx, c.nodes, lookupHedge, mayAnswer, func(ctx context.Context, n *node) (*History, error) {
		witness := brings(n)
		page, err := askFor(ctx, n, false, witness)
		if err == nil && witness {
			n.witnessless.Store(page.witness == nil)
		}
		return page, err
	})
	if second := c.witnessOf(first); second != nil {
		early = second
	}
	if first.err != nil && c.ownNodeInDoubt() {
		return nil, noting(first.err, errNoStanding)
	} else if first.err != nil || c.suffices(panel{first.node}, options.OwnWord) {
		return first.value, first.err
	} else if len(first.value.Briefs) > 0 { // the node's word has lapsed meanwhile, and only entries can be joined
		options.Briefs = 0
		return c.believedPage(ctx, asked, asOf, options, dog)
	}
	heard, pages := lookupPages{first}, lookupPages{first}
	for !c.suffices(pages.panel(), options.OwnWord) {
		dog.feed() // on a thin link, the last page may have taken all the time
		next := c.nextPage(ctx, heard, early, check, ask)
		early = nil
		if next.err != nil && len(pages) < len(heard) {
			return nil, noting(next.err, errChartsDiffer)
		} else if next.err != nil || len(next.value.Briefs) > 0 { // the own node was only slow, and may be unable to read the entries
			return next.value, next.err
		}
		heard = append(heard, next)
		pages = c.ofOneChart(heard)
	}
	for _, page := range heard {
		if !page.value.Chart.equal(&pages[0].value.Chart) {
			_ = c.nodes.blame(page.node, errChartsDiffer)
		}
	}
	c.blameDawdlers(pages)
	return c.join(c.reachFurther(ctx, pages, ask), asOf), nil
}

// A pageAsker asks one node for the page.
type pageAsker = func(context.Context, *node) (*History, error)

// A witnessPage is the positions that a node has signed. Nothing is known yet of whose key that is.
type witnessPage struct {
	signer ledger.Key
	page   *History
}

// witnessOf returns the page that came with the first node's, as if its signer had been asked. It returns nil unless the signer is an acceptor that could have been.
func (c *reading) witnessOf(first answer[*History]) <-chan answer[*History] {
	if first.err != nil || first.value.witness == nil {
		return nil
	}
	w, strengthens := first.value.witness, c.strengthens(panel{first.node})
	signers := c.nodes.bestOfAll(func(n *node) bool {
		return n.info.Enrolment.Key == w.signer && c.nodes.votes(w.signer) && strengthens(n)
	})
	if len(signers) == 0 {
		return nil
	}
	w.page.Sources = []string{signers[0].name()}
	ready := make(chan answer[*History], 1)
	ready <- answer[*History]{node: signers[0], value: w.page}
	return ready
}

// mayAskBeside is false of a lookup that may be refused for its scope, since the second node would record it as answered.
func (c *reading) mayAskBeside(options LookupOptions) bool {
	return !c.Scoped() || options.User != "" && !options.OwedOnly
}

// askBeside begins to ask a second hospital, unless the node that will be asked first suffices or brings a witness. It then returns nil.
func (c *reading) askBeside(ctx context.Context, mayAnswer, brings filter, options LookupOptions, check pageAsker) <-chan answer[*History] {
	if !c.mayAskBeside(options) {
		return nil
	}
	likely := c.nodes.best(func(n *node) bool { return !n.inBackoff() && mayAnswer(n) })
	if len(likely) == 0 || c.suffices(likely[:1], options.OwnWord) || brings(likely[0]) && !likely[0].witnessless.Load() {
		return nil
	}
	early := make(chan answer[*History], 1)
	go func() { early <- pickFor(ctx, c.core, likely[:1], check) }()
	return early
}

// nextPage returns one more node's page. That node gives only positions, unless they differ from the entries of the first page.
// Positions have no proof, so any difference is settled by asking for the entries.
func (c *reading) nextPage(ctx context.Context, heard lookupPages, early <-chan answer[*History], check, ask pageAsker) (next answer[*History]) {
	if early != nil {
		next = <-early
	}
	if early == nil || next.err != nil || !c.strengthens(heard.panel())(next.node) { // the first page may have come from another node than was likely
		next = pickFor(ctx, c.core, heard.panel(), check)
	}
	if next.err != nil || len(next.value.positions) == 0 {
		return next
	} else if first := heard[0].value; bearsOut(next.value, first) {
		same := *first
		same.Sources, same.Entries = next.value.Sources, slices.Clip(first.Entries)
		next.value = &same
		return next
	}
	return pickFor(ctx, c.core, heard.panel(), ask)
}

// bearsOut reports whether a page of positions says of a page's range just what that page's entries do.
func bearsOut(witness, page *History) bool {
	if witness.CompleteFrom != page.CompleteFrom || witness.AsOf.Position < page.AsOf.Position || !witness.Chart.equal(&page.Chart) {
		return false
	}
	within := slices.DeleteFunc(slices.Clone(witness.positions), func(p uint64) bool { return p >= uint64(page.AsOf.Position) })
	return len(page.Entries) > 0 && slices.EqualFunc(within, page.Entries, func(p uint64, e Entry) bool { return p == uint64(e.Position) })
}

var errChartsDiffer = errors.New("nodes differ on which keys are linked, so one of them lies")

// ofOneChart returns the pages that have the same chart as the last. Charts have no proofs, so they are never joined: one liar could add a stranger's key.
// Nor do other hospitals overrule the client's own node, since two could then hide a key from it.
func (c *reading) ofOneChart(heard lookupPages) lookupPages {
	believed := heard[len(heard)-1]
	if own := slices.IndexFunc(heard, func(page answer[*History]) bool { return c.trusts(page.node) }); own >= 0 {
		believed = heard[own]
	}
	return slices.DeleteFunc(slices.Clone(heard), func(page answer[*History]) bool { return !page.value.Chart.equal(&believed.value.Chart) })
}

// furthest sorts pages by how far back they reach, and returns the fewest of the first whose nodes suffice.
func (c *reading) furthest(pages lookupPages) lookupPages {
	slices.SortStableFunc(pages, func(a, b answer[*History]) int { return cmp.Compare(a.value.CompleteFrom, b.value.CompleteFrom) })
	for count := 1; count < len(pages); count++ {
		if c.suffices(pages[:count].panel(), true) { // a hospital may keep more history than the acceptors do
			return pages[:count]
		}
	}
	return pages
}

// reachFurther asks one more node if the pages differ on where the history begins. One node's word must not make it incomplete.
func (c *reading) reachFurther(ctx context.Context, pages lookupPages, ask func(context.Context, *node) (*History, error)) lookupPages {
	believed := c.furthest(pages)
	agree := believed[0].value.CompleteFrom == believed[len(believed)-1].value.CompleteFrom
	if agree || len(c.nodes.bestOfAll(c.strengthens(pages.panel()))) == 0 {
		return pages
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	another := pickFor(ctx, c.core, pages.panel(), ask)
	if another.err == nil && len(another.value.Briefs) == 0 && another.value.Chart.equal(&pages[0].value.Chart) {
		return append(pages, another)
	}
	return pages
}

// join returns every entry that any page has, over the positions that enough of them cover.
func (c *reading) join(pages lookupPages, asOf ledger.Mark) *History {
	believed := c.furthest(pages)
	h := &History{AsOf: asOf, Chart: pages[0].value.Chart, CompleteFrom: believed[len(believed)-1].value.CompleteFrom}
	for _, page := range pages {
		h.AsOf.Position = max(min(h.AsOf.Position, page.value.AsOf.Position), h.CompleteFrom)
		h.Sources = append(h.Sources, page.value.Sources...)
		h.Entries = append(h.Entries, page.value.Entries...)
	}
	h.Entries = slices.DeleteFunc(h.Entries, func(e Entry) bool { return e.Position < h.CompleteFrom || e.Position >= h.AsOf.Position })
	slices.SortFunc(h.Entries, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
	h.Entries = slices.CompactFunc(h.Entries, func(a, b Entry) bool { return a.Position == b.Position })
	return h
}

var errDawdles = errors.New("it ended a page of a lookup early, with nothing in it")

// blameDawdlers has other nodes asked for the next page. A lookup goes only as far as the shortest of its pages,
// so a liar could otherwise lead it through the log one position at a time.
func (c *reading) blameDawdlers(pages lookupPages) {
	for _, page := range pages {
		longer := func(other answer[*History]) bool { return page.value.AsOf.Position < other.value.AsOf.Position }
		if len(page.value.Entries) == 0 && slices.ContainsFunc(pages, longer) {
			_ = c.nodes.blame(page.node, errDawdles)
		}
	}
}
