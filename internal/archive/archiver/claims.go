package archiver

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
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
	maxClaimSignatures = 2
)

// A notice is the first message between keepers. It says whether its sender can do its share, and passes on signatures.
type notice struct {
	Ready  bool
	Claims []signed
	End    *ledger.Certificate // of the last block of a segment that the receiver is to upload, or nil
}

type signed struct {
	Attestation ledger.Attestation
	Signatures  []signature // the uploader's, and then a checker's
}

type signature struct {
	By        ledger.Key
	Signature ledger.Signature
}

func (n *notice) Code(c *ledger.Codec) {
	c.Bool(&n.Ready)
	ledger.Each(c, &n.Claims, func(s *signed) {
		s.Attestation.Code(c)
		ledger.Each(c, &s.Signatures, func(s *signature) {
			s.By.Code(c)
			s.Signature.Code(c)
		})
	})
	ledger.Optional(c, &n.End)
}

// A claim is an attestation, with the verified signatures that this node has for it.
type claim struct {
	signed
	seenAt, pairedAt time.Time
	onChain          bool // its tip is this node's block

	check    duty
	rejected bool // no segment waits on it any more
}

func (c *claim) heights() disk.Range {
	return disk.Range{Low: c.Attestation.First, High: c.Attestation.Tip.Height}
}

func (c *claim) uploader() ledger.Key { return c.Signatures[0].By }

// A colleague is another archiver.
type colleague struct {
	budget  *rate.Limiter
	heardAt time.Time
	ready   bool
	falseAt time.Time             // when a claim of its last failed this node's check
	took    time.Duration         // over its last task
	checks  int                   // of its claims, under way here
	ends    []*ledger.Certificate // the last that it has sent
}

func (c *colleague) saysReady(now time.Time) bool { return c.ready && now.Sub(c.heardAt) < silentAfter }

// claims is what a Keeper has heard of the segments from KeepFrom up.
type claims struct {
	claimsMarker ledger.Hash // they are all of this archive; zero while this node cannot find one
	table        map[ledger.Attestation]*claim
	colleagues   map[ledger.Key]*colleague
	busy         bool // entries are waiting for the archive
	busySince    time.Time
	toldAt       time.Time
}

// forget drops every claim, since the archive has been away and may not be as it was.
func (k *Keeper) forget() {
	k.table = map[ledger.Attestation]*claim{}
	for _, p := range k.cut.segments {
		p.upload = duty{}
		p.offer = nil
	}
	for _, t := range k.running {
		t.cancel()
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
	if len(frame) > 0 && frame[0] == wordTag {
		return k.receiveWord(from, frame)
	}
	keepFrom := k.workFrom(k.config.Status())
	now := time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.archivers.has(from) || !k.archivers.has(k.self) || !k.colleague(from).budget.AllowN(now, 1) {
		return nil
	}
	var n notice
	if len(frame) > maxNoticeBytes || ledger.Unmarshal(frame, &n) != nil {
		return fmt.Errorf("a notice of attestations: %w", ledger.ErrMalformed)
	}
	sender := k.colleague(from)
	sender.heardAt = now
	sender.ready = n.Ready
	if s := k.speakers[from]; s != nil && n.Ready {
		s.unanswered = time.Time{}
	}
	k.keepEnd(from, n.End)
	for _, s := range n.Claims {
		c := &s.Attestation
		ordered := 0 < c.First && c.First <= c.Tip.Height && c.Tip.Height <= c.Through
		if c.Marker != k.claimsMarker || c.Tip.Height < keepFrom || !ordered {
			continue
		}
		for _, sig := range s.Signatures[:min(len(s.Signatures), maxClaimSignatures)] {
			if !k.wants(&s.Attestation, sig.By, len(s.Signatures) > 1) {
				continue
			} else if !sender.budget.AllowN(now, 1) {
				return nil // an honest sender repeats itself
			} else if err := s.Attestation.Verify(k.config.Lineage.ID(), sig.By, sig.Signature); err != nil {
				return fmt.Errorf("a notice of attestations: %w", err)
			}
			k.add(s.Attestation, sig, now)
		}
	}
	return nil
}

// wants reports whether a node's signature would begin a claim, or make a pair of one. A signer
// that has begun too many may begin more only together with another, whose word it cannot flood.
func (k *Keeper) wants(attestation *ledger.Attestation, by ledger.Key, accompanied bool) bool {
	if c := k.table[*attestation]; c != nil {
		return c.pairedAt.IsZero() && by != c.uploader() && k.archivers.pairs(c.uploader(), by)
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
	return k.archivers.has(by) && k.claimsMarker != (ledger.Hash{}) && begun < maxClaimsOfSigner
}

// add records a signature that has been verified, and that wants has passed.
func (k *Keeper) add(attestation ledger.Attestation, s signature, now time.Time) *claim {
	c := k.table[attestation]
	if c == nil {
		c = &claim{signed: signed{Attestation: attestation}, seenAt: now}
		k.table[attestation] = c
	}
	c.Signatures = append(c.Signatures, s)
	if k.archivers.pairs(c.uploader(), s.By) {
		c.pairedAt = now
	}
	k.wake.Raise()
	return c
}

// review drops the claims that can no longer count, and returns the blocks that pairs on this node's own chain cover.
func (k *Keeper) review(status *paxos.Status, keepFrom ledger.Height) (covered disk.Ranges) {
	maps.DeleteFunc(k.colleagues, func(node ledger.Key, c *colleague) bool { return !k.archivers.has(node) && c.checks == 0 })
	for attestation, c := range k.table {
		paired := !c.pairedAt.IsZero()
		tip := attestation.Tip
		// No signature can make a pair with that of an uploader that has been released.
		stale := tip.Height < keepFrom || !k.archivers.has(c.uploader()) || !paired && !c.onChain && time.Since(c.seenAt) > archive.ReadTimeout ||
			paired && !k.archivers.pairs(c.uploader(), c.Signatures[len(c.Signatures)-1].By) || attestation.Era < status.Committed.Round.Generation.Era() && k.givenUp(&attestation)
		// A segment may run on past its tip. Until this node has committed that far, the segment may end in a block that is left out.
		if !stale && !c.onChain && max(tip.Height, attestation.Through) <= status.Committed.Height {
			if own, err := k.config.Proposal(tip.Height); err == nil {
				c.onChain = own.Tip() == tip
				stale = !c.onChain
			}
		}
		if stale {
			delete(k.table, attestation)
		} else if paired && c.onChain {
			covered = covered.With(c.heights())
		}
	}
	return covered
}

// givenUp reports whether a later era has given up part of a segment, which no reader will then use.
func (k *Keeper) givenUp(c *ledger.Attestation) bool {
	return slices.ContainsFunc(k.config.Lineage.Recoveries(), func(r *ledger.Recovery) bool { return c.Era < r.Era() && c.Through > r.Base.Height })
}

// sign vouches for an attestation, and tells the archivers.
func (k *Keeper) sign(attestation ledger.Attestation) {
	if attestation.Marker != k.claimsMarker || !k.wants(&attestation, k.self, false) {
		return
	}
	c := k.add(attestation, signature{k.self, attestation.Sign(k.config.Lineage.ID(), k.config.Key)}, time.Now())
	k.send(maps.Keys(k.archivers.hospitals), c.signed)
}

// tell says that this node is ready, or is not, and repeats what may have been lost. The archivers hear its own
// signatures. The acceptors also hear any pair that KeepFrom is slow to pass, which a liar may have kept from them.
func (k *Keeper) tell(below ledger.Height, now time.Time) {
	if now.Sub(k.toldAt) < tellEvery {
		return
	}
	k.toldAt = now
	var own, slow []signed
	for _, c := range slices.SortedFunc(maps.Values(k.table), func(a, b *claim) int { return cmp.Compare(a.Attestation.First, b.Attestation.First) }) {
		switch mine := slices.ContainsFunc(c.Signatures, func(s signature) bool { return s.By == k.self }); {
		case mine && len(own) < maxNoticeClaims:
			own = append(own, c.signed)
		case !c.pairedAt.IsZero() && now.Sub(c.pairedAt) > silentAfter && c.Attestation.First < below && len(slow) < maxNoticeClaims:
			slow = append(slow, c.signed)
		}
	}
	k.send(maps.Keys(k.archivers.hospitals), own...)
	if len(slow) > 0 {
		k.send(slices.Values(k.archivers.acceptors), slow...)
	}
}

func (k *Keeper) ready() bool {
	return k.claimsMarker != ledger.Hash{} && k.able(k.self, time.Now())
}

func (k *Keeper) send(to iter.Seq[ledger.Key], claims ...signed) {
	frame := ledger.Marshal(&notice{Ready: k.ready(), Claims: claims})
	for node := range to {
		if node != k.self {
			k.config.Send(node, frame)
		}
	}
}
