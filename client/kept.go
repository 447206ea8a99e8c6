package client

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A corrupt leader can have a block certified, show it to one client, and let the log go on without
// it. That client then holds the only evidence. So a client keeps each commit that it has verified until
// nodes of two hospitals have confirmed it (confirm.go), and keeps the highest one for ever (keeper.go).

const (
	// Beyond crowdedBytes the client asks for confirmation at once. Beyond thinBytes it gives up the
	// commits whose children it holds, since a child that is not in the log convicts the same liar.
	crowdedBytes = 512 << 10
	thinBytes    = 2 << 20
	// maxKeptBytes is reached only if no node will confirm anything. The client then believes no more.
	maxKeptBytes = 64 << 20

	// maxKeptCharters bounds the lineage that is kept below one commit. Only the newest can be unknown to honest nodes.
	maxKeptCharters = 64
	// maxAskedHeaders bounds the descent that one request calls for.
	maxAskedHeaders = 1500
)

var errTooMuchKept = fmt.Errorf("%w: too many commits await confirmation by a second hospital", ErrUnavailable)

// kept is the commits that a client must not forget. It is safe for concurrent use.
type kept struct {
	news    chan struct{} // there are unwritten records
	crowded chan struct{}

	mu        sync.Mutex
	highest   *ledger.Commit // of one block, confirmed or not; nil at first
	confirmed *ledger.Commit // the highest that is, and proved to descend from each one before it
	waiting   map[ledger.Height]*unconfirmed
	rivals    []*ledger.Commit // each at the height of another; they are never let go
	given     ledger.Height    // of [Options.Seen], which every node is asked about until it is confirmed; set before any use
	bytes     int              // of waiting
	thinAt    int

	charters  map[ledger.Hash]*ledger.Charter // of the rounds after confirmed's
	round     ledger.Round                    // the highest that has been kept
	unwritten []audit.Record
}

// An unconfirmed commit is filed under the height of its last block.
type unconfirmed struct {
	*ledger.Commit
	bytes     int
	since     time.Time
	inherited bool   // from another process
	hospital  string // that has confirmed it, if one has
}

func newKept() *kept {
	return &kept{
		news: make(chan struct{}, 1), crowded: make(chan struct{}, 1), thinAt: thinBytes,
		waiting: map[ledger.Height]*unconfirmed{}, charters: map[ledger.Hash]*ledger.Charter{},
	}
}

func tipOf(c *ledger.Commit) ledger.Tip {
	if c == nil {
		return ledger.Tip{}
	}
	return c.Certificate.Tip
}

// lastOf returns the commit of c's last block alone.
func lastOf(c *ledger.Commit) *ledger.Commit {
	if len(c.Proposals) == 1 {
		return c
	}
	return &ledger.Commit{Proposals: slices.Clone(c.Proposals[len(c.Proposals)-1:]), Certificate: c.Certificate}
}

// add keeps a verified commit, with the charters that are new.
func (k *kept) add(lineage *ledger.Lineage, commit *ledger.Commit) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	hash := commit.Proposals[len(commit.Proposals)-1].Charter
	for n := 0; n < maxKeptCharters && k.round.Less(tipOf(commit).Round); n++ {
		c := lineage.Charter(hash)
		if c == nil || !k.round.Less(c.Round) {
			break
		}
		k.charters[hash], hash = c, c.Base.Charter
		k.unwritten = append(k.unwritten, audit.Record{Charter: c})
	}
	if k.file(commit, false) {
		k.unwritten = append(k.unwritten, audit.Record{Commit: commit})
		signal(k.news)
	}
	if k.bytes > crowdedBytes {
		signal(k.crowded)
	}
	if k.bytes > k.thinAt {
		k.thin()
	}
	if k.bytes > maxKeptBytes {
		return errTooMuchKept
	}
	return nil
}

// inherit keeps a record from the file of another process. The client trusts its own disk.
func (k *kept) inherit(r audit.Record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if r.Charter != nil {
		k.charters[r.Charter.Hash()] = r.Charter
	} else if isWhole(r.Commit) {
		k.file(r.Commit, true)
	}
}

func isWhole(c *ledger.Commit) bool {
	return c != nil && len(c.Proposals) > 0 && c.Certificate.Tip == c.Proposals[len(c.Proposals)-1].Tip()
}

// file adds a commit to those that wait, and reports whether it is new.
func (k *kept) file(commit *ledger.Commit, inherited bool) bool {
	tip := tipOf(commit)
	switch old := k.waiting[tip.Height]; {
	case tip == tipOf(k.confirmed), slices.ContainsFunc(k.rivals, func(c *ledger.Commit) bool { return tipOf(c) == tip }):
		return false
	case old != nil && tipOf(old.Commit) == tip:
		old.inherited = old.inherited && inherited
		return false
	case old != nil:
		k.rivals = append(k.rivals, lastOf(commit))
		return true
	}
	u := &unconfirmed{Commit: commit, bytes: ledger.Size(commit), since: time.Now(), inherited: inherited}
	k.waiting[tip.Height], k.bytes, k.round = u, k.bytes+u.bytes, ledger.MaxRound(k.round, tip.Round)
	if tip.Height > tipOf(k.highest).Height {
		k.highest = lastOf(commit)
	}
	return true
}

func (k *kept) drop(u *unconfirmed) {
	delete(k.waiting, tipOf(u.Commit).Height)
	k.bytes -= u.bytes
}

// ends returns, lowest first, the lowest commit and each one whose child is not kept. They stand for the rest.
func (k *kept) ends() (ends []*unconfirmed) {
	parents := map[ledger.Hash]bool{}
	for _, u := range k.waiting {
		for i := range u.Proposals {
			parents[u.Proposals[i].Parent] = true
		}
	}
	for i, height := range slices.Sorted(maps.Keys(k.waiting)) {
		if u := k.waiting[height]; i == 0 || !parents[tipOf(u.Commit).Hash] {
			ends = append(ends, u)
		}
	}
	return ends
}

func (k *kept) thin() {
	ends := k.ends()
	k.waiting, k.bytes = map[ledger.Height]*unconfirmed{}, 0
	for _, u := range ends {
		u.Commit = lastOf(u.Commit)
		u.bytes = ledger.Size(u.Commit)
		k.waiting[tipOf(u.Commit).Height], k.bytes = u, k.bytes+u.bytes
	}
	k.thinAt = max(thinBytes, 2*k.bytes)
}

// near returns the kept commits, each of one block, that are most likely to contradict a new one.
func (k *kept) near(commit *ledger.Commit) (near []*ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for height := commit.Proposals[0].Height - 1; height <= tipOf(commit).Height; height++ {
		if u := k.waiting[height]; u != nil {
			near = append(near, lastOf(u.Commit))
		}
	}
	return slices.DeleteFunc(append(near, k.highest, k.confirmed), func(c *ledger.Commit) bool { return c == nil })
}

// rivalry returns two commits of one height that other processes have kept, the earlier era's first, or nils.
func (k *kept) rivalry() (a, b *ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.rivals) == 0 || k.waiting[tipOf(k.rivals[0]).Height] == nil {
		return nil, nil
	}
	a, b = lastOf(k.waiting[tipOf(k.rivals[0]).Height].Commit), k.rivals[0]
	if audit.Era(b) < audit.Era(a) {
		return b, a
	}
	return a, b
}

// A sample is what a node is asked about.
type sample struct {
	highest *ledger.Commit
	commits []*ledger.Commit // each of one block
	headers ledger.Headers   // that the node's descent may lean on
}

// sample returns the highest commit, and lower ones for a node that is behind it to judge.
// For confirmation it returns as many as one request can ask about.
func (k *kept) sample(confirming bool) *sample {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := &sample{highest: k.highest, headers: ledger.Headers{}}
	add := func(c *ledger.Commit) {
		if c != nil && s.headers[tipOf(c).Hash] == nil {
			c = lastOf(c)
			s.commits, s.headers[tipOf(c).Hash] = append(s.commits, c), &c.Proposals[0].Header
		}
	}
	add(k.highest)
	add(k.confirmed)
	if len(k.rivals) > 0 {
		add(k.rivals[0])
	}
	if u := k.waiting[k.given]; u != nil {
		add(u.Commit)
	}
	if !confirming {
		return s
	}
	ends, asked := k.ends(), 0
	for i := 0; i < len(ends) && asked < maxAskedHeaders && len(s.commits) < api.MaxSeenHeaders-1; i++ {
		add(ends[i].Commit)
		asked += len(ledger.Descent(tipOf(ends[i].Commit).Height, tipOf(ends[max(i-1, 0)].Commit).Height))
	}
	for _, u := range k.waiting {
		for hash, i := tipOf(u.Commit).Hash, len(u.Proposals)-1; i >= 0; i-- {
			s.headers[hash], hash = &u.Proposals[i].Header, u.Proposals[i].Parent
		}
	}
	return s
}

// credit notes that a hospital has the given blocks on a disk, and lets go of each commit that enough hospitals have.
func (k *kept) credit(hospital string, blocks map[ledger.Hash]bool, enough int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	floor := tipOf(k.confirmed)
	descends := k.confirmed == nil || blocks[floor.Hash]
	for height, u := range k.waiting {
		if !blocks[tipOf(u.Commit).Hash] || height > floor.Height && !descends {
			continue
		}
		if u.hospital = cmp.Or(u.hospital, hospital); u.hospital == hospital && enough > 1 {
			continue
		}
		if k.drop(u); height > tipOf(k.confirmed).Height {
			k.confirmed = lastOf(u.Commit)
		}
	}
	k.thinAt = max(thinBytes, min(k.thinAt, 2*k.bytes))
	if len(k.waiting) >= api.MaxSeenHeaders && tipOf(k.confirmed) != floor && len(k.ends()) >= api.MaxSeenHeaders {
		signal(k.crowded)
	}
	maps.DeleteFunc(k.charters, func(hash ledger.Hash, c *ledger.Charter) bool { return !k.needs(hash, c) })
}

// needs reports whether honest nodes may lack a charter.
func (k *kept) needs(hash ledger.Hash, c *ledger.Charter) bool {
	if k.confirmed == nil || len(k.rivals) > 0 || tipOf(k.confirmed).Round.Less(c.Round) {
		return true
	}
	for _, u := range k.waiting {
		if u.inherited && u.Proposals[0].Charter == hash {
			return true
		}
	}
	return false
}

// backlog returns how many of this process's own commits are unconfirmed, and the longest that any has waited.
func (k *kept) backlog() (own int, waited time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	for _, u := range k.waiting {
		if waited = max(waited, now.Sub(u.since), 1); !u.inherited {
			own++
		}
	}
	return own, waited
}

// takeRecords returns what has not been written yet, or all that is kept, and how much is kept.
func (k *kept) takeRecords(all bool) (records []audit.Record, bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	records, k.unwritten = k.unwritten, nil
	if !all {
		return records, k.bytes
	}
	return k.records(), k.bytes
}

// all returns all that is kept.
func (k *kept) all() []audit.Record {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.records()
}

func (k *kept) records() (records []audit.Record) {
	for _, c := range k.sortedCharters() {
		records = append(records, audit.Record{Charter: c})
	}
	for _, c := range append([]*ledger.Commit{k.confirmed}, k.rivals...) {
		if c != nil {
			records = append(records, audit.Record{Commit: c})
		}
	}
	for _, height := range slices.Sorted(maps.Keys(k.waiting)) {
		records = append(records, audit.Record{Commit: k.waiting[height].Commit})
	}
	return records
}

func (k *kept) sortedCharters() []*ledger.Charter {
	return slices.SortedFunc(maps.Values(k.charters), func(a, b *ledger.Charter) int { return a.Round.Compare(b.Round) })
}

// teach adds to the lineage the inherited charters that it can verify, since no node may have them.
func (k *kept) teach(lineage *ledger.Lineage) {
	k.mu.Lock()
	charters := k.sortedCharters()
	k.mu.Unlock()
	for _, c := range charters {
		_ = lineage.Add(c) // it stays in the keeper's file either way
	}
}
