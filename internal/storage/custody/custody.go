// Package custody moves the log into the archive, and says when nodes may drop their copies.
// docs/storage.md describes it. No append waits for anything here.
//
// Every node cuts the committed log into the same pieces, and the membership gives each piece an uploader and
// a checker of different hospitals. Each signs a [ledger.Custody]. An acceptor can do without the blocks that an
// unbroken run of such pairs covers, if each pair ends on its own chain. So no one hospital can have anything
// dropped. Who does the work is only an agreement among honest nodes: where it fails, a stand-in does the piece again.
//
//	cut.go       pieces
//	crew.go      who takes part, and in which order for each piece
//	claims.go    the signatures, and how they travel
//	work.go      uploading and checking
//	pace.go      how much of the link that takes
//	marker.go    whether the place is the log's archive
//	scrub.go     looking at the archive before each drop, and for ever after; mending it
//	snapshot.go  archiving the replicated state
package custody

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/ledger"
)

const (
	busyTick = 20 * time.Millisecond
	idleTick = 100 * time.Millisecond
	restTick = time.Second // on a node that takes no part

	// An archive that is this far behind is a problem.
	behindAfter = 30 * time.Second
	// transferTimeout bounds the work on one piece.
	transferTimeout = time.Minute
)

// Config is what a Keeper needs of its node.
type Config struct {
	Archive *archive.Archive
	Lineage *ledger.Lineage
	Key     ed25519.PrivateKey
	Discard bool // the operator lets entries go that the archive has not taken, so gaps are no fault
	Logger  *slog.Logger

	Status   func() *paxos.Status
	Outline  func(ledger.Height) (*ledger.Block, error)    // a committed block, from this node alone
	Proposal func(ledger.Height) (*ledger.Proposal, error) // likewise
	Send     func(to ledger.Key, frame []byte)             // never blocks, and may lose the frame

	// These take bytes from what the live log leaves spare of the link, and return how long to wait for them.
	SpareIn, SpareOut func(bytes int) time.Duration

	// Read returns whole committed blocks, up to a certified one, from any node but never from the archive.
	Read func(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)
}

// A Keeper is one node's part in archiving. It is safe for concurrent use.
type Keeper struct {
	config   Config
	self     ledger.Key
	archive  *archive.Archive // paced
	reader   *archive.Reader
	up, down *pacer
	wake     chan struct{}
	tasks    sync.WaitGroup

	marker   atomic.Pointer[ledger.Hash] // set while the place is known to be the log's archive
	marked   bool                        // findMarker has found one before
	standing atomic.Pointer[Standing]
	scrub    scrub
	kept     kept
	reports  reports

	mu   sync.Mutex
	crew *crew
	cut  cutter
	claims
	work
}

// A Standing is what a node knows of the archive's progress.
type Standing struct {
	// InCrew says that the node takes part. If it does not, it knows none of the rest.
	InCrew bool
	// Below is the end of the unbroken run of checked pieces from KeepFrom, in the archive
	// with that Marker. Both are zero while this node cannot find the log's archive.
	Below  ledger.Height
	Marker ledger.Hash
	// Lag is the age of the oldest entry that KeepFrom has not passed.
	Lag time.Duration
	// Faulty says that Problems is not empty.
	Faulty bool
}

// New does no I/O.
func New(config Config) *Keeper {
	k := &Keeper{config: config, self: ledger.KeyOf(config.Key), wake: make(chan struct{}, 1)}
	k.up, k.down = newPacer(config.SpareOut), newPacer(config.SpareIn)
	k.archive = config.Archive.Paced(k.up.wait, k.down.wait)
	k.reader = archive.NewReader(k.archive, config.Lineage.Branch())
	k.reader.Accept = func(p *archive.Piece) error { return p.CheckBranch(config.Proposal) }
	k.scrub.budget = rate.NewLimiter(guardBytesPerSecond, guardBurstBytes)
	k.reports.logger = config.Logger
	k.crew = newCrew(config.Status())
	k.standing.Store(new(Standing))
	k.forget()
	return k
}

// Run does this node's part until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for _, chore := range []func(context.Context) time.Duration{k.findMarker, k.probeStore, k.listAll, k.readAll, k.mend, k.keepSnapshots} {
		k.tasks.Go(func() { repeat(ctx, nil, chore) })
	}
	repeat(ctx, k.wake, k.tick)
	k.tasks.Wait()
}

// repeat runs a chore again after the rest that it asks for, or when it is woken.
func repeat(ctx context.Context, wake <-chan struct{}, chore func(context.Context) time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-wake:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
		timer.Reset(chore(ctx))
	}
}

func (k *Keeper) poke() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// tick decides all that there is to decide about the pieces from KeepFrom up. It does no slow I/O.
func (k *Keeper) tick(ctx context.Context) time.Duration {
	status, now := k.config.Status(), time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.crew.suits(status) {
		k.crew = newCrew(status)
	}
	if !status.Following || !k.crew.has(k.self) {
		k.cut = cutter{}
		k.busy = false
		k.standing.Store(new(Standing))
		k.report(behind, nil)
		k.report(failing, nil)
		if status.Relayed {
			return restTick
		}
		return idleTick
	}
	keepFrom := status.Membership.KeepFrom
	k.cut.advance(keepFrom, status.Committed.Height, k.config.Outline, now)
	busy := k.cut.waiting()
	if !k.busy {
		k.busySince = now
	}
	k.busy = busy

	standing := &Standing{InCrew: true, Lag: k.cut.lag(&status.Committed, now)}
	if marker := k.foundMarker(status); marker != k.claimsMarker {
		k.forget()
		k.claimsMarker, k.busySince = marker, now
	}
	covered := k.review(status)
	if k.claimsMarker != (ledger.Hash{}) {
		standing.Marker, standing.Below = k.claimsMarker, keepFrom
		if run, ok := covered.Around(keepFrom); ok {
			standing.Below = run.High + 1
		}
		k.pace(standing.Lag, now)
		k.assign(ctx, keepFrom, covered, now)
	}
	// A node that still fails would have failed again by now, unless it is given no work.
	if k.uploads+k.checks == 0 && now.Sub(k.restUntil) > forgiveAfter {
		k.report(failing, nil)
	}
	standing.Faulty = len(k.Problems()) > 0
	k.standing.Store(standing)

	var late error
	if standing.Lag > behindAfter {
		late = fmt.Errorf("the archive is over %v behind the log, so disks are filling", behindAfter)
	}
	if k.report(behind, late); !busy {
		k.report(failing, nil)
		return idleTick
	}
	k.tell(standing.Below, now)
	return busyTick
}

// Standing is cheap.
func (k *Keeper) Standing() Standing { return *k.standing.Load() }

// A topic has at most one sentence at a time.
type topic int

const (
	unmarked topic = iota
	failing
	behind
	unlisted
	gapped
	problemTopics

	// The rest are lacks that no node can put right, and that leave the cluster healthy.
	unprotected = problemTopics
	topics      = unprotected + 1
)

type reports struct {
	logger *slog.Logger
	mu     sync.Mutex
	open   [topics]string
}

// report opens a topic, or closes it if err is nil.
func (k *Keeper) report(t topic, err error) {
	sentence := ""
	if err != nil {
		sentence = err.Error()
	}
	r := &k.reports
	r.mu.Lock()
	before := r.open[t]
	r.open[t] = sentence
	r.mu.Unlock()
	if before == "" && sentence != "" && t < problemTopics {
		r.logger.Warn("the archive needs attention", "problem", sentence)
	} else if before != "" && sentence == "" && t < problemTopics {
		r.logger.Info("the archive is in order again", "was", before)
	}
}

func (r *reports) list(from, to topic) (list []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, sentence := range r.open[from:to] {
		if sentence != "" {
			list = append(list, sentence)
		}
	}
	return list
}

// Problems says, in sentences, what is wrong with the archive as this node sees it. It is cheap.
func (k *Keeper) Problems() []string { return k.reports.list(0, problemTopics) }

// Caveats says what the archive, though it is sound, does not protect against.
func (k *Keeper) Caveats() []string {
	caveats := k.reports.list(problemTopics, topics)
	k.mu.Lock()
	defer k.mu.Unlock()
	if caveat := k.crew.caveat(); caveat != "" {
		caveats = append(caveats, caveat)
	}
	if expire := k.archive.Expire; expire > 0 {
		caveats = append(caveats, fmt.Sprintf("entries may expire from the archive after %v", expire))
	}
	return caveats
}
