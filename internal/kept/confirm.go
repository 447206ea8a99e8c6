package kept

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A holder asks one node after another about its commits, by the Head call. The answer has signed heads of
// up to two hospitals, and the headers that lead down from those heads to the commits.

const (
	// ConfirmEvery is how often a holder asks, unless its set is crowded.
	ConfirmEvery = time.Second
	// ConfirmPause is the least time between two requests, however fast commits come.
	ConfirmPause = 20 * time.Millisecond
	// ConfirmTimeout bounds one request, on a path that is quick.
	ConfirmTimeout = 2 * time.Second
	// MaxConfirmTimeout is how far that grows while requests run out of time.
	MaxConfirmTimeout = 4 * ConfirmTimeout

	// OverdueAfter is how long a commit waits before it may be above the end of an idle log. The
	// holder then makes the log grow, with fresh reads, until nodes can judge that commit.
	OverdueAfter = 4 * ConfirmEvery

	// maxAskedHeaders bounds the descent that one request calls for.
	maxAskedHeaders = 1500
)

// A Question is what a node is asked about its head.
type Question struct {
	Fresh   bool
	Confirm api.Confirm
}

// Crowded is signalled when the holder should ask at once.
func (k *Set) Crowded() <-chan struct{} { return k.crowded }

// Ask returns the question for a holder's turn, given the longest that any of its commits has waited.
func Ask(turn int, waited time.Duration, crowded bool) Question {
	switch {
	case waited == 0:
		return Question{}
	case waited > OverdueAfter:
		return Question{Fresh: turn%2 == 0, Confirm: api.Confirm_CONFIRM_SOON} // only a fresh one needs a quorum
	case crowded:
		return Question{Confirm: api.Confirm_CONFIRM_SOON}
	default:
		return Question{Confirm: api.Confirm_CONFIRM_AS_KNOWN}
	}
}

// A Sample is what a node is asked about.
type Sample struct {
	Highest *ledger.Commit
	Commits []*ledger.Commit // each of one block
	Headers ledger.Headers   // that the node's descent may lean on
}

// Sample returns the highest commit, and lower ones for a node that is behind it to judge.
// For confirmation it returns as many as one request can ask about.
func (k *Set) Sample(q Question) *Sample {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := &Sample{Highest: k.highest, Headers: ledger.Headers{}}
	s.add(k.highest)
	s.add(k.confirmed)
	if len(k.rivals) > 0 {
		s.add(k.rivals[0])
	}
	if u := k.waiting[k.given]; u != nil {
		s.add(u.Commit)
	}
	if q.Confirm == api.Confirm_CONFIRM_UNSPECIFIED {
		return s
	}
	ends := k.ends()
	asked := 0
	for i := 0; i < len(ends) && asked < maxAskedHeaders && len(s.Commits) < api.MaxSeenHeaders-1; i++ {
		s.add(ends[i].Commit)
		asked += len(ledger.Descent(tipOf(ends[i].Commit).Height, tipOf(ends[max(i-1, 0)].Commit).Height))
	}
	for _, u := range k.waiting {
		for hash, i := tipOf(u.Commit).Hash, len(u.Proposals)-1; i >= 0; i-- {
			s.Headers[hash] = &u.Proposals[i].Header
			hash = u.Proposals[i].Parent
		}
	}
	return s
}

func (s *Sample) add(c *ledger.Commit) {
	if c != nil && s.Headers[tipOf(c).Hash] == nil {
		c = Last(c)
		s.Commits = append(s.Commits, c)
		s.Headers[tipOf(c).Hash] = &c.Proposals[0].Header
	}
}

// Seen encodes the sample for a request. The list begins with genesis, so that even a holder
// of nothing sends one, and is told of any fork that the node knows of.
func (s *Sample) Seen(lineage *ledger.Lineage) [][]byte {
	start := lineage.Start()
	headers := [][]byte{ledger.Marshal(&start.Header)}
	for _, c := range s.Commits {
		headers = append(headers, ledger.Marshal(&c.Proposals[0].Header))
	}
	return headers
}

// Link adds the headers of an answer's commit and descent. Each goes under its own hash, so a false one links nothing.
func (s *Sample) Link(commit *ledger.Commit, descent [][]byte) error {
	for i := range commit.Proposals {
		s.Headers[commit.Proposals[i].Hash()] = &commit.Proposals[i].Header
	}
	for _, encoded := range descent {
		h := new(ledger.Header)
		if err := ledger.Unmarshal(encoded, h); err != nil {
			return err
		}
		s.Headers[h.Hash()] = h
	}
	return nil
}

// Witnesses says whose signed heads count.
type Witnesses struct {
	Lineage *ledger.Lineage
	Barred  func(ledger.Key) bool
	Enough  int // hospitals: two, unless the whole cluster is one hospital's
}

// Credit counts each signed head of an answer for the commits that the sample shows it to descend from.
func (k *Set) Credit(s *Sample, heads [][]byte, w Witnesses) {
	for _, encoded := range heads[:min(len(heads), 2)] {
		var head ledger.Head
		if ledger.Unmarshal(encoded, &head) == nil && w.Lineage.CheckHead(&head) == nil && !w.Barred(head.Node.Key) {
			k.credit(head.Node.Hospital, s.Headers.Ancestry(head.Tip.Hash), w.Enough)
		}
	}
	k.thinByDescent(s)
}

// thinByDescent lets a large set give up the commits between its lowest and one that is proved to descend from them.
// The proof is hashes, so any node can give it. Without this the set would fill while only one hospital's nodes are up.
func (k *Set) thinByDescent(s *Sample) {
	k.mu.Lock()
	defer k.mu.Unlock()
	heir := k.waiting[tipOf(s.Highest).Height]
	if k.bytes <= thinBytes || heir == nil || tipOf(heir.Commit) != tipOf(s.Highest) {
		return
	}
	ancestors, lowest := s.Headers.Ancestry(tipOf(s.Highest).Hash), slices.Min(slices.Collect(maps.Keys(k.waiting)))
	heir.first, heir.last = k.firstUnsaved(), k.added
	for height, u := range k.waiting {
		if u != heir && height != lowest && height != k.given && ancestors[tipOf(u.Commit).Hash] {
			heir.inherited = heir.inherited && u.inherited
			k.drop(u)
		}
	}
}

// credit notes that a hospital has the given blocks on a disk, and lets go of each commit that enough hospitals have.
func (k *Set) credit(hospital string, blocks map[ledger.Hash]bool, enough int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	floor := tipOf(k.confirmed)
	descends := k.confirmed == nil || blocks[floor.Hash]
	for height, u := range k.waiting {
		if !blocks[tipOf(u.Commit).Hash] || height > floor.Height && !descends {
			continue
		}
		u.hospital = cmp.Or(u.hospital, hospital)
		if u.hospital != hospital || enough <= 1 {
			k.confirm(u)
		}
	}
	if len(k.waiting) >= api.MaxSeenHeaders && tipOf(k.confirmed) != floor && len(k.ends()) >= api.MaxSeenHeaders {
		k.crowded.Raise()
	}
	k.tidy()
}
