package custody

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

const (
	// While entries wait, each of the crew tells the rest this often that it is ready. One that is silent for longer is passed over.
	tellEvery   = 500 * time.Millisecond
	silentAfter = 3 * tellEvery

	// These bound what one key can make a node keep, and verify. An honest key signs a few claims a second.
	maxClaimsOfSigner  = 2 * windowPieces
	maxNoticeClaims    = 2 * windowPieces
	costPerSecond      = 1000 // a notice costs one, and so does each signature to verify
	maxCost            = 4 * maxNoticeClaims
	maxNoticeBytes     = maxNoticeClaims << 10
	maxClaimSignatures = 2
)

// A notice is the one message. It says whether its sender can do its share, and passes on signatures.
type notice struct {
	Ready  bool
	Doing  []task // now, so that no other node starts the same
	Claims []signed
}

// A task is the upload of the piece that ends at a height, or its check.
type task struct {
	Height ledger.Height
	Check  bool
}

type signed struct {
	Custody    ledger.Custody
	Signatures []signature // the uploader's, and then a checker's
}

type signature struct {
	By        ledger.Key
	Signature ledger.Signature
}

func (n *notice) Code(c *ledger.Codec) {
	c.Bool(&n.Ready)
	ledger.Each(c, &n.Doing, func(t *task) {
		ledger.Uint64(c, &t.Height)
		c.Bool(&t.Check)
	})
	ledger.Each(c, &n.Claims, func(s *signed) {
		s.Custody.Code(c)
		ledger.Each(c, &s.Signatures, func(s *signature) {
			s.By.Code(c)
			s.Signature.Code(c)
		})
	})
}

// A claim is a custody, with the verified signatures that this node has for it.
type claim struct {
	signed
	seenAt, pairedAt time.Time
	onChain          bool // its tip is this node's block

	checking bool
	retryAt  time.Time
}

func (c *claim) heights() disk.Range {
	return disk.Range{Low: c.Custody.First, High: c.Custody.Tip.Height}
}

func (c *claim) uploader() ledger.Key { return c.Signatures[0].By }

// A colleague is another of the crew.
type colleague struct {
	budget       *rate.Limiter
	heardAt      time.Time
	ready        bool
	doing        []task
	falseAt      time.Time // when a claim of its last failed this node's check
	overstayedAt time.Time // when it was last too long at a task
	checks       int       // of its claims, under way here
}

// claims is what a Keeper has heard of the pieces from KeepFrom up.
type claims struct {
	claimsMarker ledger.Hash // they are all of this archive; zero while this node cannot find one
	table        map[ledger.Custody]*claim
	colleagues   map[ledger.Key]*colleague
	busy         bool // entries are waiting for the archive
	busySince    time.Time
	toldAt       time.Time
}

// forget drops every claim, since the archive has been away and may not be as it was.
func (k *Keeper) forget() {
	k.table = map[ledger.Custody]*claim{}
	for _, p := range k.cut.pieces {
		p.dueAt, p.retryAt = time.Time{}, time.Time{}
		clear(p.takenAt)
	}
	for _, c := range k.colleagues {
		c.falseAt = time.Time{}
	}
	k.toldAt = time.Time{}
}

func (k *Keeper) colleague(node ledger.Key) *colleague {
	if k.colleagues == nil {
		k.colleagues = map[ledger.Key]*colleague{}
	}
	if k.colleagues[node] == nil {
		k.colleagues[node] = &colleague{budget: rate.NewLimiter(costPerSecond, maxCost)}
	}
	return k.colleagues[node]
}

// Receive takes a frame from another node's Keeper.
func (k *Keeper) Receive(from ledger.Key, frame []byte) error {
	keepFrom, now := k.config.Status().Membership.KeepFrom, time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.crew.has(from) || !k.crew.has(k.self) || !k.colleague(from).budget.AllowN(now, 1) {
		return nil
	}
	var n notice
	if len(frame) > maxNoticeBytes || ledger.Unmarshal(frame, &n) != nil {
		return fmt.Errorf("a notice of custody: %w", ledger.ErrMalformed)
	}
	sender := k.colleague(from)
	sender.heardAt, sender.ready, sender.doing = now, n.Ready, n.Doing[:min(len(n.Doing), maxUploads+maxChecks)]
	for _, s := range n.Claims {
		if c := &s.Custody; c.Marker != k.claimsMarker || c.Tip.Height < keepFrom || c.First == 0 || c.First > c.Tip.Height || c.Through < c.Tip.Height {
			continue
		}
		for _, sig := range s.Signatures[:min(len(s.Signatures), maxClaimSignatures)] {
			if !k.wants(&s.Custody, sig.By, len(s.Signatures) > 1) {
				continue
			} else if !sender.budget.AllowN(now, 1) {
				return nil // an honest sender repeats itself
			} else if err := s.Custody.Verify(k.config.Lineage.ID(), sig.By, sig.Signature); err != nil {
				return fmt.Errorf("a notice of custody: %w", err)
			}
			k.add(s.Custody, sig, now)
		}
	}
	return nil
}

// wants reports whether a node's signature would begin a claim, or make a pair of one. A signer
// that has begun too many may begin more only together with another, whose word it cannot flood.
func (k *Keeper) wants(custody *ledger.Custody, by ledger.Key, accompanied bool) bool {
	if c := k.table[*custody]; c != nil {
		return c.pairedAt.IsZero() && by != c.uploader() && k.crew.pairs(c.uploader(), by)
	}
	begun := 0
	for _, c := range k.table {
		if c.uploader() == by && c.pairedAt.IsZero() {
			begun++
		}
	}
	if accompanied {
		begun /= 2
	}
	return k.crew.has(by) && k.claimsMarker != (ledger.Hash{}) && begun < maxClaimsOfSigner
}

// add records a signature that has been verified, and that wants has passed.
func (k *Keeper) add(custody ledger.Custody, s signature, now time.Time) *claim {
	c := k.table[custody]
	if c == nil {
		c = &claim{signed: signed{Custody: custody}, seenAt: now}
		k.table[custody] = c
	}
	if c.Signatures = append(c.Signatures, s); k.crew.pairs(c.uploader(), s.By) {
		c.pairedAt = now
	}
	k.poke()
	return c
}

// review drops the claims that can no longer count, and returns the blocks that pairs on this node's own chain cover.
func (k *Keeper) review(status *paxos.Status) (covered disk.Ranges) {
	maps.DeleteFunc(k.colleagues, func(node ledger.Key, c *colleague) bool { return !k.crew.has(node) && c.checks == 0 })
	for custody, c := range k.table {
		paired, tip := !c.pairedAt.IsZero(), custody.Tip
		stale := tip.Height < status.Membership.KeepFrom || !paired && time.Since(c.seenAt) > transferTimeout ||
			paired && !k.crew.pairs(c.uploader(), c.Signatures[len(c.Signatures)-1].By) || custody.Era < status.Committed.Round.Generation.Era() && k.void(&custody)
		if !stale && !c.onChain && tip.Height <= status.Committed.Height {
			if own, err := k.config.Proposal(tip.Height); err == nil {
				c.onChain = own.Tip() == tip
				stale = !c.onChain
			}
		}
		if stale {
			delete(k.table, custody)
		} else if paired && c.onChain {
			covered = covered.With(c.heights())
		}
	}
	return covered
}

// void reports whether a later era has given up part of a piece, which no reader will then use.
func (k *Keeper) void(c *ledger.Custody) bool {
	return slices.ContainsFunc(k.config.Lineage.Recoveries(), func(r *ledger.Recovery) bool { return c.Era < r.Era() && c.Through > r.Base.Height })
}

// sign vouches for a custody, and tells the crew.
func (k *Keeper) sign(custody ledger.Custody) {
	if custody.Marker != k.claimsMarker || !k.wants(&custody, k.self, false) {
		return
	}
	c := k.add(custody, signature{k.self, custody.Sign(k.config.Lineage.ID(), k.config.Key)}, time.Now())
	k.send(maps.Keys(k.crew.hospitals), c.signed)
}

// tell says that this node is ready, or is not, and repeats what may have been lost. The crew hear its own
// signatures. The acceptors also hear any pair that KeepFrom is slow to pass, which a liar may have kept from them.
func (k *Keeper) tell(below ledger.Height, now time.Time) {
	if now.Sub(k.toldAt) < tellEvery {
		return
	}
	k.toldAt = now
	var own, slow []signed
	for _, c := range slices.SortedFunc(maps.Values(k.table), func(a, b *claim) int { return cmp.Compare(a.Custody.First, b.Custody.First) }) {
		switch mine := slices.ContainsFunc(c.Signatures, func(s signature) bool { return s.By == k.self }); {
		case mine && len(own) < maxNoticeClaims:
			own = append(own, c.signed)
		case !c.pairedAt.IsZero() && now.Sub(c.pairedAt) > silentAfter && c.Custody.First < below && len(slow) < maxNoticeClaims:
			slow = append(slow, c.signed)
		}
	}
	k.send(maps.Keys(k.crew.hospitals), own...)
	if len(slow) > 0 {
		k.send(slices.Values(k.crew.acceptors), slow...)
	}
}

func (k *Keeper) send(to iter.Seq[ledger.Key], claims ...signed) {
	ready := k.claimsMarker != ledger.Hash{} && time.Now().After(k.restUntil)
	frame := ledger.Marshal(&notice{Ready: ready, Doing: k.doing, Claims: claims})
	for node := range to {
		if node != k.self {
			k.config.Send(node, frame)
		}
	}
}
