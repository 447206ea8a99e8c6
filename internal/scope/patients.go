package scope

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// ErrIncomplete reports that this node cannot tell what a hospital is owed. Another node may.
var ErrIncomplete = errors.New("this node's set of the hospital's patients is incomplete")

const (
	// wholeWithin is how long a question waits for the sets. It is under the Go client's limit on one attempt.
	wholeWithin = 3 * time.Second
	// A question about this many entries is taken for a scan of the log, and has the hospital's keys kept in memory.
	siftEntries = 32
)

// A Log reads committed blocks, as history.History does.
type Log interface {
	Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)
	Header(ctx context.Context, height ledger.Height) (*ledger.Header, error)
	GapAt(ctx context.Context, height ledger.Height) error
}

// Config is what the sets of patients, and a scoped node's entries, need of their node.
type Config struct {
	Folder disk.Folder // this package's own
	Self   *ledger.Enrolment
	// PrivateKey is that of Self.
	PrivateKey ed25519.PrivateKey
	Scoped     bool // this node is
	// OutlinesMayGo reports whether the log may come to lack old outlines. An acceptor then keeps the sets, though nobody needs them yet.
	OutlinesMayGo func() bool
	Log           Log
	// Head returns the last committed block, and a channel that is closed once there is a later one.
	Head       func() (*ledger.Header, <-chan struct{})
	Membership func() *state.Membership  // as of Head, or later
	Links      func() *state.Links       // likewise; nil if the log has none
	Recoveries func() []*ledger.Recovery // in order of era
	// Origins lists the hospitals that have written to the log, up to some committed block. The list may have [state.AnyHospital].
	Origins      func(context.Context) (ledger.Tip, []string, error)
	Source       func(*state.Member) Source // is cheap
	GainsPerHour int                        // unless the log sets that limit; 0 stands for the default
	Logger       *slog.Logger
}

// Patients knows each hospital's patients, for as long as the log has run. It is safe for concurrent use.
// It costs nothing until the log has a scoped member or may lose outlines, or it is asked something.
type Patients struct {
	config   Config
	gains    gains
	keys     recentKeys
	charts   recentCharts
	verdicts [recentBlocks]atomic.Pointer[verdict]

	asked   atomic.Bool
	refused atomic.Bool  // a question has met a hole whose outlines are gone
	waiting atomic.Int64 // questions
	hurry   await.Signal // wakes the follower for one
	problem atomic.Pointer[error]

	saveBelow atomic.Uint64 // the outlines below this height wait for their visits to be saved

	lacking sync.Map // by a node's key, its last refusal

	changing sync.Mutex
	view     atomic.Pointer[view]
}

// A view is the runs at some moment. Only its last run grows.
type view struct {
	runs    []run // in order of height, perhaps with holes between them
	era     uint64
	high    ledger.Height // the last block that has been added
	origins *origins
	known   *knownVisits // of this era
	signed  *signedSets  // of this era
	moved   chan struct{}

	gone     map[ledger.Height]bool // the tops of the holes that are declared gaps
	uncopied noCopyError            // why the highest hole could not be copied, when that was last tried
}

// A verdict is all that this node's own hospital is owed of a block. The node's walk and each of its readers ask for it.
type verdict struct {
	block ledger.Header
	owed  []ledger.Position
}

// NewPatients does no I/O.
func NewPatients(config Config) *Patients {
	p := &Patients{config: config, hurry: await.NewSignal()}
	p.gains = gains{accounts: map[string]*account{}}
	p.view.Store(&view{moved: make(chan struct{})})
	return p
}

// era changes as soon as a recovery is applied, which is before the era has a block.
func (p *Patients) era() uint64 { return p.config.Membership().Generation.Era() }

func (p *Patients) parting() parting { return partingOf(p.config.Membership()) }

// change publishes a changed copy of the view.
func (p *Patients) change(edit func(*view)) {
	p.changing.Lock()
	defer p.changing.Unlock()
	next := *p.view.Load()
	next.runs = slices.Clone(next.runs)
	next.moved = make(chan struct{})
	edit(&next)
	close(p.view.Swap(&next).moved)
}

// Owed returns those of a committed block's positions, given in order, whose entries a hospital is owed.
// Sets that are not whole can show that an entry is owed, but not that it is not. Owed then waits a little, and returns [ErrIncomplete].
func (p *Patients) Owed(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position) ([]ledger.Position, error) {
	if hospital != p.config.Self.Hospital || b.Count > maxRecentEntries || !isAll(b, among) {
		return p.owed(ctx, hospital, b, among)
	}
	slot := &p.verdicts[b.Height%recentBlocks]
	if known := slot.Load(); known != nil && known.block == b.Header {
		return slices.Clone(known.owed), nil
	}
	owed, err := p.owed(ctx, hospital, b, among)
	if err == nil {
		slot.Store(&verdict{b.Header, slices.Clone(owed)})
	}
	return owed, err
}

func (p *Patients) owed(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position) ([]ledger.Position, error) {
	keys, own, err := p.keys.at(b, among, hospital)
	if err != nil {
		return nil, err
	}
	return p.owedByKeys(ctx, hospital, b, among, keys, own)
}

// owedByKeys is Owed, given what [recentKeys.at] returns. It needs only the block's header, and so does admitByKeys.
func (p *Patients) owedByKeys(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position, keys []entryKey, own []bool,
) (owed []ledger.Position, _ error) {
	if !slices.Contains(own, false) {
		return slices.Clone(among), nil
	}
	linked, err := p.linkedAt(ctx, b, among, keys)
	if err != nil {
		return nil, err
	}
	err = p.ask(ctx, b.Height, func(v *view) (err error) {
		owed, err = p.judge(v, hospital, &b.Header).owed(among, keys, own, linked)
		return err
	})
	return owed, err
}

// Admit returns how many of the owed entries of a block, from the first, this node may give the hospital now.
// The caller must know that they are owed. If that is not all, the error is usually [ErrTooFast].
func (p *Patients) Admit(ctx context.Context, hospital string, b *ledger.Block, owed []ledger.Position) (int, error) {
	keys, own, err := p.keys.at(b, owed, hospital)
	if err != nil {
		return 0, err
	}
	return p.admitByKeys(ctx, hospital, b, owed, keys, own)
}

func (p *Patients) admitByKeys(ctx context.Context, hospital string, b *ledger.Block, owed []ledger.Position, keys []entryKey, own []bool) (int, error) {
	if p.config.Scoped && hospital == p.config.Self.Hospital { // its sources have applied the limit
		return len(owed), nil
	}
	for i := range owed {
		if own[i] || p.gains.serves(hospital, keys[i].hash) {
			continue
		}
		linked, err := p.linkedAt(ctx, b, owed[i:i+1], keys[i:i+1])
		if err != nil {
			return i, err
		}
		err = p.ask(ctx, b.Height, func(v *view) error {
			j := p.judge(v, hospital, &b.Header)
			by, found, err := j.findInChart(&keys[i], linked[owed[i]], owed[i])
			if err != nil {
				return err
			} else if !found { // a signed list shows more than these sets do, so the patient counts as gained at this entry
				by.began = b.Time
			}
			perHour := p.config.Membership().Limits.Count(state.LimitGains, cmp.Or(p.config.GainsPerHour, DefaultGainsPerHour))
			return p.gains.admit(hospital, keys[i].hash, time.UnixMilli(int64(by.began)), time.Now(), perHour) //nolint:gosec // a time
		})
		if err != nil {
			return i, err
		}
	}
	return len(owed), nil
}

// ask puts a question to a view that has reached a height. It puts it again if a later view may do better.
func (p *Patients) ask(ctx context.Context, height ledger.Height, question func(*view) error) error {
	p.asked.Store(true)
	var late <-chan time.Time
	for {
		v := p.view.Load()
		var err error
		if v.high < height || v.era != p.era() {
			err = fmt.Errorf("%w: it has yet to reach block %d", ErrIncomplete, height)
		} else if err = question(v); errors.Is(err, errDamaged) { // or a merge has just replaced the file
			err = fmt.Errorf("%w: %w", ErrIncomplete, err)
		} else if !errors.Is(err, ErrIncomplete) {
			return err
		}
		if len(v.gone) > 0 && v.high >= height {
			p.refused.Store(true)
		}
		if late == nil {
			late = time.After(wholeWithin)
			p.waiting.Add(1)
			defer p.waiting.Add(-1)
		}
		p.hurry.Raise()
		select {
		case <-v.moved:
		case <-late:
			return p.withProblem(err)
		case <-ctx.Done():
			return err
		}
	}
}

// Problem returns what has kept the sets from growing, if their last step failed.
func (p *Patients) Problem() error {
	if err := p.problem.Load(); err != nil {
		return *err
	}
	return nil
}

// withProblem only quotes the problem. That may be a gap in old outlines, which must not pass for a gap in what was asked for.
func (p *Patients) withProblem(err error) error {
	if problem := p.Problem(); problem != nil {
		return fmt.Errorf("%w (%s)", err, problem.Error())
	}
	return err
}

// Whole returns [ErrIncomplete] unless the sets show all that this node's own hospital is owed of new blocks. It is cheap.
func (p *Patients) Whole() error {
	v := p.view.Load()
	head, _ := p.config.Head()
	if head.Height == 0 {
		return nil
	} else if v.high == 0 {
		return p.withProblem(fmt.Errorf("%w: it has yet to be read", ErrIncomplete))
	}
	if err := p.judge(v, p.config.Self.Hospital, head).doubt; err != nil {
		return p.withProblem(err)
	}
	return nil
}

// A hole is some blocks, with at least one entry, that no run covers.
type hole struct {
	low, high ledger.Height
	entries   ledger.Position
	until     uint64 // none of its blocks is later
}

func (h hole) explain() error {
	return fmt.Errorf("%w: it lacks blocks %d to %d", ErrIncomplete, h.low, h.high)
}

// holeBelow returns the highest hole that begins at or below a height.
func (v *view) holeBelow(height ledger.Height) (hole, bool) {
	for i, r := range slices.Backward(v.runs) {
		var below extent
		if i > 0 {
			below = v.runs[i-1].extent()
		}
		if above := r.extent(); below.End < above.From && below.Tip.Height < height {
			return hole{below.Tip.Height + 1, above.Low - 1, above.From - below.End, above.Since}, true
		}
	}
	return hole{}, false
}

// A judge applies the rule to one block, for one hospital.
type judge struct {
	hospital string
	block    *ledger.Header
	scopes   *state.Scopes
	known    *knownVisits
	runs     []run // those that may have a visit which grants an entry, newest first
	doubt    error // set if a hole may have such a visit too
}

func (p *Patients) judge(v *view, hospital string, b *ledger.Header) *judge {
	j := &judge{hospital: hospital, block: b, scopes: &p.config.Membership().Scopes, known: v.known}
	since := horizon(j.block, j.scopes)
	for _, r := range slices.Backward(v.runs) {
		if e := r.extent(); e.Low <= b.Height && e.Until >= since {
			j.runs = append(j.runs, r)
		}
	}
	if h, ok := v.holeBelow(b.Height); ok && h.until >= since && v.origins.mayHaveWritten(hospital, min(h.high, b.Height)) {
		j.doubt = h.explain()
	}
	return j
}

// find returns the latest visit that grants another hospital's entry.
func (j *judge) find(key *entryKey, position ledger.Position) (_ visit, found bool, _ error) {
	if !key.present {
		return visit{}, false, nil
	}
	for _, r := range j.runs {
		visits, err := r.visits(j.hospital, key.hash)
		if err != nil {
			return visit{}, false, err
		}
		for _, v := range slices.Backward(visits) {
			if v.grants(position, j.block, j.scopes) {
				return v, true, nil
			}
		}
	}
	return visit{}, false, nil
}

// granted reports whether any visit grants another hospital's entry.
func (j *judge) granted(key *entryKey, position ledger.Position) (bool, error) {
	p := patient{j.hospital, key.hash}
	if v, ok := j.known.get(p); ok && key.present && v.grants(position, j.block, j.scopes) {
		return true, nil
	}
	v, found, err := j.find(key, position)
	if found {
		j.known.put(p, v)
	}
	return found, err
}

// owed returns those of some positions that are owed, given each entry's key, the keys linked to that, and whether the entry is the hospital's own.
func (j *judge) owed(among []ledger.Position, keys []entryKey, own []bool, linked linkedKeys) (owed []ledger.Position, _ error) {
	sifts := len(among) >= siftEntries && j.doubt == nil
	maybe := make([]bool, len(among))
	for i := 0; sifts && i < len(j.runs); i++ {
		if err := j.runs[i].sift(j.hospital, keys, maybe); err != nil {
			return nil, err
		}
	}
	for i, position := range among {
		found := own[i]
		var err error
		if !found && (maybe[i] || !sifts) {
			found, err = j.granted(&keys[i], position)
		}
		for others := linked[position]; !found && err == nil && len(others) > 0; others = others[1:] {
			found, err = j.granted(&entryKey{others[0], true}, position)
		}
		if err != nil {
			return nil, err
		} else if found {
			owed = append(owed, position)
		} else if j.doubt != nil && keys[i].present {
			return nil, j.doubt
		}
	}
	return owed, nil
}
