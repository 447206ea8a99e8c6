package ledger

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// FeedLeaverMillis is for how much of the log's time a leaver's signature can count, from the round that unseated it.
	// Headers and charters do not show a release, so this bounds what an old key can do to a reader that has not heard of that.
	// A newcomer has its table in minutes.
	FeedLeaverMillis = 60 * 60 * 1000
	// maxFeedCharters bounds the charters that are searched for leavers.
	maxFeedCharters = 256
	// MaxFeedSignatures bounds those of one root.
	MaxFeedSignatures = 2 * MaxGroupSeats
)

// A FeedSignature is one node's, on a FeedRoot.
type FeedSignature struct {
	Node      Key
	Signature Signature
}

// Code codes the signature.
func (s *FeedSignature) Code(c *Codec) {
	s.Node.Code(c)
	s.Signature.Code(c)
}

// A WitnessedFeed is a root with the signatures that make it count.
type WitnessedFeed struct {
	Root       FeedRoot
	Signatures []FeedSignature
}

// Code codes the root and its signatures.
func (w *WitnessedFeed) Code(c *Codec) {
	w.Root.Code(c)
	List(c, &w.Signatures)
}

// FeedSigners says whose signatures count for the root of one block: those of the acceptors of the block's charter, and of recent leavers.
// It takes as many as a majority of those acceptors. A hospital counts once for each seat that it has, or once if it has none,
// so a replacement gives no hospital a second voice.
type FeedSigners struct {
	Needed    int
	hospitals map[Key]string
	seats     map[string]int
}

// FeedSigners returns the signers for a committed block. Leavers are found in the earlier charters of the era, as far as the lineage has those.
// A caller that knows the members passes out, which reports a node that was released before the block, or is revoked.
// It is asked only about leavers, and may be nil.
func (l *Lineage) FeedSigners(h *Header, out func(Key) bool) (FeedSigners, error) {
	c := l.Charter(h.Charter)
	if c == nil {
		return FeedSigners{}, ErrUnknownCharter
	}
	s := FeedSigners{c.Acceptors.Majority(), map[Key]string{}, map[string]int{}}
	for _, node := range c.Acceptors.Nodes() {
		s.hospitals[node] = hospitalIn(c, node)
		s.seats[s.hospitals[node]]++
	}
	for range maxFeedCharters {
		if c.Recovery != nil || c.Base.Height == 0 || c.Base.Time+FeedLeaverMillis < h.Time {
			break
		}
		c = l.Charter(c.Base.Charter)
		if c == nil {
			break
		}
		for _, node := range c.Acceptors.Nodes() {
			if !s.Has(node) && (out == nil || !out(node)) {
				s.hospitals[node] = hospitalIn(c, node)
			}
		}
	}
	return s, nil
}

// hospitalIn returns the hospital of one of a verified charter's acceptors.
func hospitalIn(c *Charter, node Key) string {
	if i := slices.IndexFunc(c.Enrolments, func(e Enrolment) bool { return e.Key == node }); i >= 0 {
		return c.Enrolments[i].Hospital
	}
	return ""
}

// Has reports whether the node's signature can count.
func (s FeedSigners) Has(node Key) bool {
	_, ok := s.hospitals[node]
	return ok
}

// Count returns how many voices some nodes have. Repeats and outsiders have none.
func (s FeedSigners) Count(nodes []Key) (voices int) {
	used := map[string]int{}
	for i, node := range nodes {
		if hospital, ok := s.hospitals[node]; ok && used[hospital] < max(1, s.seats[hospital]) && !slices.Contains(nodes[:i], node) {
			used[hospital]++
			voices++
		}
	}
	return voices
}

// ErrFeedSigners means that a root lacks the signatures that would make it count. Another node, or a later root, may have them.
var ErrFeedSigners = errors.New("too few nodes have signed the feed's root")

// CheckFeed requires that a root is that of a header, which the caller knows to be committed, and that enough nodes have signed it.
// An outsider's signature is passed over, since the sender may know of more leavers. See [Lineage.FeedSigners] for out.
func (l *Lineage) CheckFeed(h *Header, w *WitnessedFeed, out func(Key) bool) error {
	if w.Root.Header != h.Hash() || w.Root.Height != h.Height || w.Root.Era != h.Round.Generation.Era() {
		return fmt.Errorf("the feed's root is not that of block %d", h.Height)
	} else if len(w.Signatures) > MaxFeedSignatures {
		return fmt.Errorf("the feed's root has over %d signatures", MaxFeedSignatures)
	}
	signers, err := l.FeedSigners(h, out)
	if err != nil {
		return err
	}
	var signed []Key
	for _, s := range w.Signatures {
		if !signers.Has(s.Node) {
			continue
		} else if err := w.Root.Verify(l.id, s.Node, s.Signature); err != nil {
			return fmt.Errorf("the feed's root of block %d: %w", h.Height, err)
		}
		signed = append(signed, s.Node)
		if signers.Count(signed) >= signers.Needed {
			return nil
		}
	}
	return fmt.Errorf("%w: %d of the %d that block %d needs", ErrFeedSigners, signers.Count(signed), signers.Needed, h.Height)
}
