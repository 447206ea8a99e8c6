package scope

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Each seated node keeps a second hospital's signature on the sum of its sets. So its disk alone has the word of two hospitals.
// It lets no outline go until it has asked for a signature that covers the outline. If none can be had the discard goes ahead,
// since a disk must not fill, and a lone copy then waits for an operator.

const (
	signedFile = "countersigned"

	// A signer gets signWithin, and signSlack times as long as this node's own sum took.
	signWithin = 3 * time.Second
	signSlack  = 10
	// signAgainWithin is the longest pause after a failure, while no discard waits.
	signAgainWithin = time.Hour
)

// A countersignature is one node's word on the sum of the sets as of a block.
type countersignature struct {
	setsSum
	signer    ledger.Key
	signature ledger.Signature
}

// A setsSum is the same at all honest nodes.
type setsSum struct {
	tip    ledger.Tip
	time   uint64 // that block's
	parted parting
	sum    ledger.Hash
}

func (s *setsSum) Code(c *ledger.Codec) {
	s.tip.Code(c)
	ledger.Uint64(c, &s.time)
	ledger.Uint64(c, &s.parted)
	s.sum.Code(c)
}

// hash is what the signature is of.
func (s *countersignature) hash() ledger.Hash {
	return sha256.Sum256(ledger.Marshal(&s.setsSum))
}

func (s *countersignature) Code(c *ledger.Codec) {
	s.setsSum.Code(c)
	s.signer.Code(c)
	c.Fixed(s.signature[:])
}

// seconds reports whether a countersignature is true, and by a full node of another hospital than the given one. That node may since have left.
func (p *Patients) seconds(s *countersignature, hospital string) bool {
	membership := p.config.Membership()
	signer := membership.Member(s.signer)
	return signer != nil && !signer.Scoped && signer.Enrolment.Hospital != hospital && !membership.IsRevoked(s.signer) &&
		s.parted == partingOf(membership) && ledger.VerifySets(p.config.Folder.Log, s.hash(), s.signer, s.signature) == nil
}

// keptSignatures is a node's two countersignatures. Either may be zero.
// A recovery may give up the block of the latest, which is near the log's end. That of the other is well below.
type keptSignatures struct{ forDiscard, latest countersignature }

// signedSets is what a node knows of its sets' sums, in one era.
type signedSets struct {
	past    atomic.Pointer[pastSums]
	kept    atomic.Pointer[keptSignatures]
	summing chan struct{} // has an item while a sum is being made

	askedThrough atomic.Uint64 // a signature has been asked for as of this height, for a discard
	wantedBelow  atomic.Uint64 // a discard waits for the outlines below this height
	wanted       await.Signal
}

// savedSums is the file of a signedSets.
type savedSums struct {
	version uint8
	past    pastSums
	kept    keptSignatures
}

func (s *savedSums) Code(c *ledger.Codec) {
	ledger.Byte(c, &s.version)
	if s.version != formatVersion {
		c.Reject("unknown version")
	}
	s.past.Code(c)
	s.kept.forDiscard.Code(c)
	s.kept.latest.Code(c)
}

// readSigned leaves out what is as of a block that a recovery has given up.
func (p *Patients) readSigned(ctx context.Context) (*signedSets, error) {
	saved, err := disk.ReadItem[savedSums](p.config.Folder, signedFile)
	if err = disk.UnlessUnreadable(err); err != nil {
		return nil, err
	} else if saved == nil {
		saved = new(savedSums)
	}
	isLost := func(tip ledger.Tip) bool {
		if tip.Height == 0 {
			return false
		}
		survives, failure := p.survives(ctx, tip)
		err = errors.Join(err, failure)
		return !survives
	}
	if isLost(saved.past.tip) {
		saved.past = pastSums{}
	}
	for _, s := range []*countersignature{&saved.kept.forDiscard, &saved.kept.latest} {
		if isLost(s.tip) {
			*s = countersignature{}
		}
	}
	signed := &signedSets{summing: make(chan struct{}, 1), wanted: await.NewSignal()}
	signed.past.Store(&saved.past)
	signed.kept.Store(&saved.kept)
	signed.askedThrough.Store(uint64(saved.kept.forDiscard.tip.Height))
	return signed, err
}

// give answers a node that has been offered this one's copy. The sets may be yet to open.
func (s *signedSets) give() *api.CopyPatientsResponse {
	if s == nil {
		return &api.CopyPatientsResponse{NotYet: true}
	}
	kept := s.kept.Load()
	return &api.CopyPatientsResponse{Countersignatures: [][]byte{ledger.Marshal(&kept.forDiscard), ledger.Marshal(&kept.latest)}}
}

// sign answers a node that wants its sets countersigned. It signs this node's own sum, whatever the other's is.
func (p *Patients) sign(ctx context.Context, req *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	if p.parting() == neverParted || p.keepsNone() {
		return &api.CopyPatientsResponse{Lacks: true}, nil
	}
	height := ledger.Height(req.GetHeight())
	var signed *signedSets
	err := p.ask(ctx, max(height, 1), func(v *view) error {
		signed = v.signed
		if h, ok := v.holeBelow(height); ok && !v.gone[h.high] && h.until >= uint64(p.parting()) { // it may soon be filled
			return h.explain()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	last, err := p.header(ctx, height)
	if err != nil {
		return nil, err
	}
	own := countersignature{signer: p.config.Self.Key}
	if own.setsSum, err = p.sumAt(ctx, signed, last); err != nil {
		return nil, err
	}
	own.signature = ledger.SignSets(p.config.Folder.Log, own.hash(), p.config.PrivateKey)
	return &api.CopyPatientsResponse{Countersignatures: [][]byte{ledger.Marshal(&own)}}, nil
}

func (p *Patients) sumAt(ctx context.Context, signed *signedSets, last *ledger.Header) (setsSum, error) {
	sum, err := p.sum(ctx, signed, last)
	return setsSum{last.Tip(), last.Time, p.parting(), sum}, err
}

// wantsCountersignatures reports whether this node's sets may come to be the last copy that the log relies on.
func (p *Patients) wantsCountersignatures() bool {
	self := p.config.Membership().Member(p.config.Self.Key)
	return self != nil && self.Seated() && p.parting() != neverParted && p.config.OutlinesMayGo()
}

// signedBelow lowers the height below which outlines would go to where a countersignature has been asked for, and has the next one asked for.
func (p *Patients) signedBelow(v *view, below ledger.Height) ledger.Height {
	if v.signed == nil || !p.wantsCountersignatures() {
		return below
	}
	asked := ledger.Height(v.signed.askedThrough.Load())
	if below > asked+1 {
		v.signed.wantedBelow.Store(uint64(below))
		v.signed.wanted.Raise()
	}
	return min(below, asked+1)
}

// A canvasser asks for this node's countersignatures.
type canvasser struct {
	*Patients
	signed     *signedSets
	lastSigner ledger.Key // is asked first
}

// countersign keeps the sets countersigned until ctx ends, or the disk fails.
func (p *Patients) countersign(ctx context.Context) error {
	c := &canvasser{Patients: p, signed: p.view.Load().signed}
	retry := pace.NewBackoff(pace.SlowestRetry, signAgainWithin)
	var retryAt time.Time
	for ctx.Err() == nil {
		high, kept := p.view.Load().high, *c.signed.kept.Load()
		wanted := ledger.Height(c.signed.wantedBelow.Load())
		got, began := false, time.Now()
		if uint64(wanted) > c.signed.askedThrough.Load()+1 {
			// Half way to the log's end serves many discards, and is seldom given up by a recovery.
			height := max(wanted-1, (wanted+high)/2)
			got = c.obtain(ctx, height, &kept.forDiscard)
			if err := c.keep(got, &kept); err != nil || ctx.Err() != nil {
				return err
			}
			c.signed.askedThrough.Store(uint64(height))
		} else if high > 0 && began.After(retryAt) && p.wantsCountersignatures() && c.isStale(&kept) {
			got = c.obtain(ctx, high, &kept.latest)
			if err := c.keep(got, &kept); err != nil {
				return err
			}
			retryAt = time.Now().Add(retry.Next())
		}
		if got {
			retry.Reset()
			await.Sleep(ctx, min(fillRest*time.Since(began), stepTime))
		}
		select {
		case <-c.signed.wanted:
		case <-time.After(pace.SlowestRetry):
		case <-ctx.Done():
		}
	}
	return nil
}

// isStale reports whether the later countersignature leaves out a half-day that is over, or blocks that may have been discarded.
// It is stale too once the log has revoked or forgotten its signer.
func (c *canvasser) isStale(kept *keptSignatures) bool {
	later := &kept.latest
	if kept.forDiscard.tip.Height > later.tip.Height {
		later = &kept.forDiscard
	}
	head, _ := c.config.Head()
	return halfDayOf(head.Time) > halfDayOf(later.time) || uint64(later.tip.Height) < c.signed.askedThrough.Load() ||
		!c.seconds(later, c.config.Self.Hospital)
}

// keep saves the countersignatures, if one is new.
func (c *canvasser) keep(isNew bool, kept *keptSignatures) error {
	if !isNew {
		return nil
	} else if err := disk.ReplaceItems(c.config.Folder, signedFile, &savedSums{formatVersion, *c.signed.past.Load(), *kept}); err != nil {
		return err
	}
	c.signed.kept.Store(kept)
	return nil
}

// obtain asks the other hospitals' acceptors in turn, until one signs this node's sum as of a height.
func (c *canvasser) obtain(ctx context.Context, height ledger.Height, into *countersignature) bool {
	signers := slices.DeleteFunc(c.config.Membership().Acceptors(), func(m *state.Member) bool { return m.Enrolment.Hospital == c.config.Self.Hospital })
	if len(signers) == 0 {
		return false
	}
	first := slices.IndexFunc(signers, func(m *state.Member) bool { return m.Key() == c.lastSigner })
	if first < 0 { // so that nodes ask different signers
		first = int(c.config.Self.Key[0]) % len(signers)
	}
	began := time.Now()
	last, err := c.header(ctx, height)
	var own setsSum
	if err == nil {
		own, err = c.sumAt(ctx, c.signed, last)
	}
	if err == nil {
		within := signWithin + signSlack*time.Since(began)
		for _, m := range slices.Concat(signers[first:], signers[:first]) {
			if err = c.askOne(ctx, m, within, own, into); err == nil {
				c.lastSigner = m.Key()
				return true
			}
		}
	}
	c.config.Logger.Debug("no second hospital has signed the sets of patients", "height", height, "why", err)
	return false
}

func (c *canvasser) askOne(ctx context.Context, m *state.Member, within time.Duration, own setsSum, into *countersignature) error {
	res, err := ask.Within(ctx, within, func(ctx context.Context) (*api.CopyPatientsResponse, error) {
		return c.config.Source(m).CopyPatients(ctx, &api.CopyPatientsRequest{Height: uint64(own.tip.Height), Sign: true})
	})
	if err != nil {
		return err
	}
	for _, encoded := range res.GetCountersignatures() {
		var s countersignature
		if ledger.Unmarshal(encoded, &s) == nil && s.setsSum == own && c.seconds(&s, c.config.Self.Hospital) {
			*into = s
			return nil
		}
	}
	return fmt.Errorf("%s has other sets, or none", m.Name())
}
