package upload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// While entries wait, each archiver tells the rest this often that it is ready. One that is silent for longer is passed over.
	tellEvery   = 500 * time.Millisecond
	silentAfter = 3 * tellEvery

	// These bound what one key can make a node keep, and verify. An honest key signs a few claims a second.
	maxClaimsOfSigner  = 2 * windowSegments
	maxNoticeClaims    = 192  // a longer notice is malformed
	costPerSecond      = 1000 // a notice costs one, and so does each signature to verify
	maxCost            = 4 * maxNoticeClaims
	maxNoticeBytes     = maxNoticeClaims << 10
	maxClaimSignatures = 3
)

// A claim is an attestation, with the verified signatures that this node has for it.
type claim struct {
	signed
	seenAt   time.Time
	pairedAt time.Time // when the signatures came to suffice: a pair's, or three hospitals' for blocks from before the deal
	onChain  bool      // its tip is this node's block

	check    duty
	rejected bool // no segment waits on it any more
}

func (c *claim) heights() disk.Range {
	return disk.Range{Low: c.Attestation.First, High: c.Attestation.Tip.Height}
}

func (c *claim) uploader() ledger.Key { return c.Signatures[0].By }

func (c *claim) signers() (nodes []ledger.Key) {
	for _, s := range c.Signatures {
		nodes = append(nodes, s.By)
	}
	return nodes
}

// A colleague is another archiver.
type colleague struct {
	budget  *rate.Limiter
	heardAt time.Time
	ready   bool
	falseAt time.Time             // when a claim of its last failed this node's check
	began   time.Time             // its last task
	took    time.Duration         // over that
	lagged  bool                  // it has been far behind, and has finished nothing since
	checks  int                   // of its claims, under way here
	ends    []*ledger.Certificate // the last that it has sent
}

func (c *colleague) saysReady(now time.Time) bool { return c.ready && now.Sub(c.heardAt) < silentAfter }

// claims is what an Uploader has heard of the segments from its start up.
type claims struct {
	marker     ledger.Hash // they are all of the store with this marker; zero while this node cannot find the store
	table      map[ledger.Attestation]*claim
	colleagues map[ledger.Key]*colleague
	busy       bool // entries are waiting for the store
	busySince  time.Time
	toldAt     time.Time
}

// forget drops every claim, since the store has been away and may not be as it was.
func (u *Uploader) forget() {
	u.table = map[ledger.Attestation]*claim{}
	for _, p := range u.cut.segments {
		p.upload = duty{}
		p.offer = nil
	}
	for _, t := range u.running {
		t.cancel()
	}
	for _, c := range u.colleagues {
		c.falseAt = time.Time{}
	}
	u.toldAt = time.Time{}
}

func (u *Uploader) colleague(node ledger.Key) *colleague {
	if u.colleagues == nil {
		u.colleagues = map[ledger.Key]*colleague{}
	}
	if u.colleagues[node] == nil {
		u.colleagues[node] = &colleague{budget: rate.NewLimiter(costPerSecond, maxCost)}
	}
	return u.colleagues[node]
}

// hear takes another archiver's notice.
func (u *Uploader) hear(from ledger.Key, n *notice) error {
	now := time.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.archivers == nil || !u.archivers.Has(from) || !u.colleague(from).budget.AllowN(now, 1) {
		return nil
	}
	sender := u.colleague(from)
	sender.heardAt = now
	sender.ready = n.Ready
	u.keepEnd(from, n.End)
	for _, s := range n.Claims {
		c := &s.Attestation
		ordered := 0 < c.First && c.First <= c.Tip.Height && c.Tip.Height <= c.Through
		if c.Marker != u.marker || c.Tip.Height < u.start.from || !ordered {
			continue
		}
		for _, sig := range s.Signatures[:min(len(s.Signatures), maxClaimSignatures)] {
			if !u.wants(&s.Attestation, sig.By, len(s.Signatures) > 1) {
				continue
			} else if !sender.budget.AllowN(now, 1) {
				return nil // an honest sender repeats itself
			} else if err := s.Attestation.Verify(u.config.Lineage.ID(), sig.By, sig.Signature); err != nil {
				return fmt.Errorf("a notice of attestations: %w", err)
			}
			u.add(s.Attestation, sig, now)
		}
	}
	return nil
}

// wants reports whether a node's signature would begin a claim, or bring one nearer to counting. A signer
// that has begun too many may begin more only together with another, whose word it cannot flood.
func (u *Uploader) wants(attestation *ledger.Attestation, by ledger.Key, accompanied bool) bool {
	if c := u.table[*attestation]; c != nil {
		return c.pairedAt.IsZero() && u.archivers.Adds(c.heights(), c.signers(), by)
	}
	begun := 0
	for _, c := range u.table {
		if c.uploader() == by && c.pairedAt.IsZero() {
			begun++
		}
	}
	if accompanied {
		begun /= 2
	}
	return u.archivers.Has(by) && u.marker != (ledger.Hash{}) && begun < maxClaimsOfSigner
}

// add records a signature that has been verified, and that wants has passed.
func (u *Uploader) add(attestation ledger.Attestation, s signature, now time.Time) *claim {
	c := u.table[attestation]
	if c == nil {
		c = &claim{signed: signed{Attestation: attestation}, seenAt: now}
		u.table[attestation] = c
	}
	c.Signatures = append(c.Signatures, s)
	if u.archivers.Suffice(c.heights(), c.signers()...) {
		c.pairedAt = now
	} else {
		c.check.archivers = nil // the next checker has another rota
	}
	u.wake.Raise()
	return c
}

// recount keeps the signatures that count under new archivers. If those are too few, another check will do.
func (u *Uploader) recount(c *claim, now time.Time) {
	blocks, checks := c.heights(), c.Signatures[1:]
	c.Signatures = c.Signatures[:1:1]
	for _, s := range checks {
		if !u.archivers.Suffice(blocks, c.signers()...) && u.archivers.Adds(blocks, c.signers(), s.By) {
			c.Signatures = append(c.Signatures, s)
		}
	}
	switch suffice := u.archivers.Suffice(blocks, c.signers()...); {
	case suffice && c.pairedAt.IsZero():
		c.pairedAt = now
	case !suffice && !c.pairedAt.IsZero():
		c.pairedAt, c.check = time.Time{}, duty{}
	}
}

// review drops the claims that can no longer count, and returns the blocks that pairs on this node's own chain cover.
func (u *Uploader) review(committed *ledger.Header, from ledger.Height) (covered disk.Ranges) {
	maps.DeleteFunc(u.colleagues, func(node ledger.Key, c *colleague) bool { return !u.archivers.Has(node) && c.checks == 0 })
	for attestation, c := range u.table {
		paired := !c.pairedAt.IsZero()
		tip := attestation.Tip
		// No signature can make a pair with that of an uploader that has been released.
		stale := tip.Height < from || !u.archivers.Has(c.uploader()) || !paired && !c.onChain && time.Since(c.seenAt) > archive.ReadTimeout ||
			attestation.Era < committed.Round.Generation.Era() && u.givenUp(&attestation)
		// A segment may run on past its tip. Until this node has committed that far, the segment may end in a block that is left out.
		if !stale && !c.onChain && max(tip.Height, attestation.Through) <= committed.Height {
			if own, err := u.config.Chain.Proposal(tip.Height); err == nil {
				c.onChain = own.Tip() == tip
				stale = !c.onChain
			}
		}
		if stale {
			delete(u.table, attestation)
		} else if paired && c.onChain {
			covered = covered.With(c.heights())
		}
	}
	return covered
}

// givenUp reports whether a later era has given up part of a segment, which no reader will then use.
func (u *Uploader) givenUp(c *ledger.Attestation) bool {
	return slices.ContainsFunc(u.config.Lineage.Recoveries(), func(r *ledger.Recovery) bool { return c.Era < r.Era() && c.Through > r.Base.Height })
}

// sign vouches for an attestation, and tells the archivers.
func (u *Uploader) sign(attestation ledger.Attestation) {
	if u.archivers == nil || attestation.Marker != u.marker || !u.wants(&attestation, u.self, false) {
		return
	}
	c := u.add(attestation, signature{u.self, attestation.Sign(u.config.Lineage.ID(), u.config.Key)}, time.Now())
	u.send(u.archivers.All(), c.signed)
}

// tell says that this node is ready, or is not, and repeats what may have been lost. The archivers hear its own
// signatures. The acceptors also hear any pair that the log is slow to record, which a liar may have kept from them.
func (u *Uploader) tell(below ledger.Height, now time.Time) {
	if now.Sub(u.toldAt) < tellEvery {
		return
	}
	u.toldAt = now
	var own, slow []signed
	for _, c := range slices.SortedFunc(maps.Values(u.table), func(a, b *claim) int { return cmp.Compare(a.Attestation.First, b.Attestation.First) }) {
		switch mine := slices.ContainsFunc(c.Signatures, func(s signature) bool { return s.By == u.self }); {
		case mine && len(own) < maxNoticeClaims:
			own = append(own, c.signed)
		case !c.pairedAt.IsZero() && now.Sub(c.pairedAt) > silentAfter && c.Attestation.First < below && len(slow) < maxNoticeClaims:
			slow = append(slow, c.signed)
		}
	}
	u.send(u.archivers.All(), own...)
	if len(slow) > 0 {
		u.send(u.archivers.Acceptors(), slow...)
	}
}

func (u *Uploader) ready() bool {
	return u.marker != ledger.Hash{} && u.able(u.self, time.Now())
}

func (u *Uploader) send(to []ledger.Key, claims ...signed) {
	frame := ledger.Marshal(&notice{Store: u.name, Ready: u.ready(), Claims: claims})
	for _, node := range to {
		if node != u.self {
			u.config.Send(node, frame)
		}
	}
}
