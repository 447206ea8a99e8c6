package scope

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A new node copies the sets as of some block. That is far less to read than the outlines, and those may have been discarded.
// Each page takes the word of the node's own hospital, or of two others. A copy that only one other hospital has
// must match a second hospital's signature (patients_proved.go).

const (
	copyPageRows       = 1 << 14
	copyBytesPerSecond = 8 << 20
	copyPageTimeout    = 10 * time.Second
	maxCopySources     = 12 // asked for one page, besides the seated
	maxNarrowings      = 3
)

var (
	errCopyUnsettled = errors.New("the sets of patients changed while they were being copied")
	errLacks         = errors.New("it has no sets of patients for that block")
	errNotYet        = errors.New("it is still reading its sets of patients")
)

// A refusal is a source's last word on the sets through some block. It stands while the source is silent.
type refusal struct {
	through ledger.Height
	err     error
}

// refusesForGood reports whether a source's error is one that no release should wait out. A node that is busy or starting may yet give a page.
// One of release 0a5b7b2 says only that its sets are incomplete.
func refusesForGood(err error) bool {
	code := connect.CodeOf(err)
	passing := code == connect.CodeUnavailable || code == connect.CodeResourceExhausted || code == connect.CodeDeadlineExceeded
	return errors.Is(err, errLacks) || connect.IsWireError(err) && (!passing || strings.Contains(err.Error(), ErrIncomplete.Error()))
}

// A noCopyError says that the nodes which answer cannot give a copy.
type noCopyError struct {
	through ledger.Height
	silent  []string        // seated nodes whose answer may allow a copy
	holders []string        // as in [Offer]
	sources []*state.Member // that gave a page
}

func (noCopyError) Error() string {
	return "no node of this hospital, nor two of others, gave the same sets of patients"
}

// A copyPage is the next rows of one hospital. It ends with the last row of some key. The page after the last has no rows.
type copyPage struct {
	covered  extent // by all the pages together
	hospital string
	rows     []row
}

func (p *copyPage) Code(c *ledger.Codec) {
	p.covered.Code(c)
	c.String(&p.hospital)
	ledger.List(c, &p.rows)
}

// CopyPatients answers another node. The sets show nothing that the outlines do not. A page never waits for them, and begins none.
func (p *Patients) CopyPatients(ctx context.Context, req *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	v := p.view.Load()
	switch {
	case req.GetWritersBy() > 0:
		return p.writersBy(ctx, ledger.Height(req.GetWritersBy()))
	case req.GetSign():
		return p.sign(ctx, req)
	case req.GetCountersignatures():
		return v.signed.give(), nil
	}
	height := ledger.Height(req.GetHeight())
	below, _ := v.holeBelow(height)
	runs := slices.DeleteFunc(slices.Clone(v.runs), func(r run) bool { return r.extent().Low <= below.high || r.extent().Low > height })
	if height > v.high || len(runs) == 0 {
		lacks := v.gone[below.high] && height <= v.high || p.keepsNone()
		return &api.CopyPatientsResponse{Lacks: lacks, NotYet: !lacks}, nil
	}
	last, err := p.config.Log.Header(ctx, height)
	if err != nil {
		return nil, err
	} else if hash := last.Hash(); !slices.Equal(hash[:], req.GetTip()) || last.Round.Generation.Era() > v.era {
		return nil, fmt.Errorf("%w: it has another block at height %d", ErrIncomplete, height)
	}
	page := copyPage{covered: runs[0].extent().through(extentOf(last))}
	if page.covered.From == 0 { // nodes differ in how many of the empty blocks at the start they cover
		page.covered.Low, page.covered.Since = 1, 0
	}
	if low := ledger.Height(req.GetLow()); page.covered.Low < low && low <= height {
		first, err := p.config.Log.Header(ctx, low)
		if err != nil {
			return nil, err
		}
		page.covered = extentOf(first).through(page.covered)
		runs = slices.DeleteFunc(runs, func(r run) bool { return r.extent().Tip.Height < low })
	}
	for _, hospital := range hospitalsOf(runs) {
		switch {
		case len(page.rows) > 0 || hospital < req.GetHospital():
		case hospital == req.GetHospital():
			err = page.fill(runs, p.parting(), hospital, req.GetAfter())
		default:
			err = page.fill(runs, p.parting(), hospital, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	return &api.CopyPatientsResponse{Page: ledger.Marshal(&page)}, nil
}

// keepsNone reports whether this node has no sets, and no reason to begin them.
func (p *Patients) keepsNone() bool {
	if p.needed() {
		return false
	}
	files, err := p.config.Folder.List(runsDir)
	return err == nil && len(files) == 0
}

// fill adds a hospital's rows on the keys after the given one, if any is given. A visit that goes on beyond the last block is cut at its time.
func (p *copyPage) fill(runs []run, parted parting, hospital string, after []byte) error {
	var from pack.KeyHash
	copy(from[:], after)
	for r, err := range mergedRows(runs, parted, hospital, from) {
		switch n := len(p.rows); {
		case err != nil || n >= copyPageRows && r.key != p.rows[n-1].key:
			return err
		case r.first < p.covered.End && r.last >= p.covered.Since && !slices.Equal(r.key[:], after):
			r.last = min(r.last, p.covered.Until)
			p.hospital, p.rows = hospital, append(p.rows, r)
		}
	}
	return nil
}

// agree returns what two nodes' pages both say. One node may be further on, and know that a visit goes on beyond the last block.
// The earlier end is then taken, since the copier will see the rest of the visit for itself.
// One may also reach further back, and know that a visit began before the first block. It is then taken to begin with that block.
// After a recovery any visit may have been cut, which ends it a little late.
func (c *copier) agree(a, b *copyPage) (*copyPage, bool) {
	if a.covered != b.covered || a.hospital != b.hospital || len(a.rows) != len(b.rows) {
		return nil, false
	}
	both := &copyPage{a.covered, a.hospital, make([]row, len(a.rows))}
	for i, earlier := range a.rows {
		later := b.rows[i]
		if min(earlier.first, later.first) <= a.covered.From && max(earlier.began, later.began) <= a.covered.Since+visitGapMillis && a.covered.From > 0 {
			earlier.first, earlier.began = a.covered.From, a.covered.Since
			later.first, later.began = earlier.first, earlier.began
		}
		if later.last < earlier.last {
			earlier, later = later, earlier
		}
		if (later.last == a.covered.Until || c.recovered) && later.last <= earlier.last+visitGapMillis {
			later.last = earlier.last
		}
		if earlier != later {
			return nil, false
		}
		both.rows[i] = earlier
	}
	return both, true
}

// agreeButForEnds is [copier.agree] for sources of which one has a proved copy, whose visits last to the end of their half-days.
// It takes the later ends, so no entry is missed.
func (c *copier) agreeButForEnds(a, b *copyPage) (*copyPage, bool) {
	if len(a.rows) != len(b.rows) {
		return nil, false
	}
	x, y := *a, *b
	x.rows, y.rows = slices.Clone(a.rows), slices.Clone(b.rows)
	for i := range x.rows {
		if r, last := &x.rows[i], max(x.rows[i].last, y.rows[i].last); r.began >= uint64(c.parted) && last == min(endOfHalfDay(r.began), a.covered.Until) {
			r.last, y.rows[i].last = last, last
		}
	}
	return c.agree(&x, &y)
}

// A copier asks for one copy's pages.
type copier struct {
	lacking    *sync.Map // as in [Patients]
	config     *Config
	sources    []*state.Member // best first
	sole       bool            // one hospital has all the acceptors
	low        ledger.Height   // if not 0, where the copy begins, since only one source reaches further back
	narrowings int             // how often low has been raised
	recovered  bool            // the log has been
	parted     parting
	hole       hole // which the copy is to fill
}

// copyThrough replaces the runs up to the top of a hole, as far down as other nodes' sets are unbroken.
func (p *Patients) copyThrough(ctx context.Context, h hole) error {
	height := h.high
	last, err := ask.Within(ctx, copyPageTimeout, func(ctx context.Context) (*ledger.Header, error) { return p.config.Log.Header(ctx, height) })
	if isGone(err) {
		return noCopyError{through: height}
	} else if err != nil {
		return err
	}
	if err := p.copyRecent(ctx, h, last); !errors.As(err, new(noCopyError)) {
		return err
	}
	c := newCopier(&p.config)
	c.lacking, c.hole = &p.lacking, h
	err = p.copyAgreed(ctx, c, last)
	// A silent node may yet bear out a copy, which would have the visits' exact ends.
	if why, ok := errors.AsType[noCopyError](err); ok && len(why.silent) == 0 && p.copyProved(ctx, c, why.sources) {
		return nil
	}
	return err
}

// copyAgreed copies the sets as of a block, with each page as [copier.page] gives it.
func (p *Patients) copyAgreed(ctx context.Context, c *copier, last *ledger.Header) error {
	height := last.Height
	page, err := c.page(ctx, last.Tip(), new(copyPage))
	if err != nil {
		return err
	}
	covered := page.covered
	runs := p.view.Load().runs
	cutInTwo := func(r run) bool { return r.extent().Low < covered.Low && covered.Low <= r.extent().Tip.Height }
	if covered != covered.through(extentOf(last)) || covered.Low == 0 || covered.Low > height || slices.ContainsFunc(runs, cutInTwo) {
		return noCopyError{through: height}
	} else if slices.ContainsFunc(runs, func(r run) bool { return isUnsaved(r) && r.extent().Low <= height }) {
		return errCopyUnsettled
	}
	file, err := writeRun(ctx, p.config.Folder, covered, func(w *runWriter) error {
		for {
			if len(page.rows) == 0 {
				return nil
			}
			for _, r := range page.rows {
				w.add(page.hospital, r)
			}
			page.pace(ctx)
			if page, err = c.page(ctx, covered.Tip, page); err != nil {
				return err
			} else if page.covered != covered {
				return errCopyUnsettled
			}
		}
	})
	if err != nil {
		return err
	}
	return p.install(file)
}

// newCopier prefers the hospital's own nodes, whose word is enough. Then come full replicas, which have no votes to cast, and then acceptors.
func newCopier(config *Config) *copier {
	membership := config.Membership()
	c := &copier{config: config, sole: true, recovered: membership.Generation.Era() > 0, parted: partingOf(membership)}
	acceptors := membership.Acceptors()
	for _, m := range acceptors {
		c.sole = c.sole && m.Enrolment.Hospital == acceptors[0].Enrolment.Hospital
	}
	for i := range membership.Members {
		if m := &membership.Members[i]; config.mayAsk(m, membership) {
			c.sources = append(c.sources, m)
		}
	}
	rank := func(m *state.Member) int {
		return slices.Index([]bool{m.Enrolment.Hospital == config.Self.Hospital, m.Relayed() && !m.Scoped, !m.Scoped, true}, true)
	}
	rand.Shuffle(len(c.sources), func(i, j int) { c.sources[i], c.sources[j] = c.sources[j], c.sources[i] })
	slices.SortStableFunc(c.sources, func(a, b *state.Member) int { return cmp.Compare(rank(a), rank(b)) })
	if len(c.sources) > maxCopySources { // the seated may be alone in having the sets
		c.sources = append(c.sources[:maxCopySources], slices.DeleteFunc(c.sources[maxCopySources:], func(m *state.Member) bool { return !m.Seated() })...)
	}
	return c
}

// page returns the page after the given one. A source that fails is asked last from then on.
func (c *copier) page(ctx context.Context, tip ledger.Tip, before *copyPage) (*copyPage, error) {
	req := before.requestNext(tip, c.low)
	tally, looseTally := ask.NewTally(c.agree), ask.NewTally(c.agreeButForEnds)
	var silent, holders []string
	var sources []*state.Member
	var lows []ledger.Height // of each page that is given
	var loose *copyPage
	for _, m := range slices.Clone(c.sources) {
		page, err := c.askOne(ctx, m, req)
		remembered, _ := c.lacking.Load(m.Key())
		switch said, _ := remembered.(refusal); {
		case err == nil:
			c.lacking.Delete(m.Key())
		case refusesForGood(err):
			c.lacking.Store(m.Key(), refusal{tip.Height, err})
		case said.through == tip.Height && !errors.Is(err, errNotYet):
			err = said.err
		case m.Seated():
			silent = append(silent, m.Name())
		}
		if err != nil || !page.follows(before) {
			c.sources = append(slices.DeleteFunc(c.sources, func(other *state.Member) bool { return other == m }), m)
			continue
		}
		if !m.Scoped && c.hole.isWorthOffering(page.covered) {
			holders = append(holders, m.Name())
		}
		sources, lows = append(sources, m), append(lows, page.covered.Low)
		if agreed, ok := tally.Add(c.speaker(m), page); ok {
			return agreed, nil
		} else if agreed, ok := looseTally.Add(c.speaker(m), page); ok {
			loose = agreed
		}
	}
	if loose != nil {
		return loose, nil
	}
	slices.Sort(lows)
	if i := slices.IndexFunc(lows, func(low ledger.Height) bool { return low > max(lows[0], c.low) }); i > 0 && c.narrowings < maxNarrowings && len(before.rows) == 0 {
		c.low = lows[i]
		c.narrowings++
		return c.page(ctx, tip, before)
	}
	slices.Sort(silent)
	slices.Sort(holders)
	return nil, noCopyError{tip.Height, silent, holders, sources}
}

func (c *copier) speaker(m *state.Member) ask.Speaker {
	hospital := m.Enrolment.Hospital
	return ask.Speaker{Hospital: hospital, Own: hospital == c.config.Self.Hospital, Sole: c.sole && m.Acceptor}
}

func (c *copier) askOne(ctx context.Context, m *state.Member, req *api.CopyPatientsRequest) (*copyPage, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPageTimeout)
	defer cancel()
	res, err := c.config.Source(m).CopyPatients(ctx, req)
	if err != nil {
		return nil, err
	} else if res.GetLacks() {
		return nil, errLacks
	} else if res.GetNotYet() {
		return nil, errNotYet
	}
	page := new(copyPage)
	return page, ledger.Unmarshal(res.GetPage(), page)
}

// pace waits as long as the page takes at the rate of a copy.
func (p *copyPage) pace(ctx context.Context) {
	await.Sleep(ctx, pace.TimeFor(float64(len(p.rows)*rowBytes), copyBytesPerSecond))
}

// requestNext asks for the page after this one.
func (p *copyPage) requestNext(tip ledger.Tip, low ledger.Height) *api.CopyPatientsRequest {
	req := &api.CopyPatientsRequest{Height: uint64(tip.Height), Tip: tip.Hash[:], Hospital: p.hospital, Low: uint64(low)}
	if n := len(p.rows); n > 0 {
		req.After = p.rows[n-1].key[:]
	}
	return req
}

// follows reports whether the page's rows are in order, and after those of the page before.
func (p *copyPage) follows(before *copyPage) bool {
	if n := len(before.rows); n > 0 && len(p.rows) > 0 &&
		cmp.Or(cmp.Compare(p.hospital, before.hospital), compareKeys(p.rows[0].key, before.rows[n-1].key)) <= 0 {
		return false
	}
	return slices.IsSortedFunc(p.rows, compareRows)
}
