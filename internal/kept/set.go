// Package kept holds the commits that a client has believed, or a node has passed on, until the log is known to have them.
//
// A corrupt leader can have a block certified, show it to one client or node, and let the log go on without it.
// Whoever was shown the block then holds the only evidence. So a [Set] keeps each commit until nodes of two hospitals
// have confirmed it (confirm.go), or its holder's own chain has it, and keeps the highest for ever. A [Folder] puts the set on disk.
// A [Cover] lets a holder wait for a second hospital before it answers a caller that keeps nothing.
package kept

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

const (
	// Beyond crowdedBytes the holder asks for confirmation at once. Beyond thinBytes it gives up the
	// commits whose children it holds, since a child that is not in the log convicts the same liar.
	crowdedBytes = 512 << 10
	thinBytes    = 2 << 20
	// maxKeptBytes is reached only if no node will confirm or link anything. The holder then believes no more.
	maxKeptBytes = 64 << 20

	// maxKeptCharters bounds the lineage that is kept below one commit. An audit needs it to judge that commit, and
	// finds in it any false promise by which the log left another's commit out. Older charters are in the holder's charter store.
	maxKeptCharters = 32
)

// ErrFull reports that a set can take no more commits until some are confirmed.
var ErrFull = errors.New("too many commits await confirmation by a second hospital")

// A Set is the commits that must not be forgotten. It is safe for concurrent use, and never waits for a disk.
type Set struct {
	news    await.Signal // there are unwritten records
	crowded await.Signal

	mu        sync.Mutex
	highest   *ledger.Commit // of one block, confirmed or not; nil at first
	confirmed *ledger.Commit // the highest that is, and proved to descend from each one before it
	waiting   map[ledger.Height]*unconfirmed
	rivals    []*ledger.Commit // each at the height of another; they are never let go
	given     ledger.Height    // see Insist
	bytes     int              // of waiting
	thinAt    int
	added     uint64        // how many commits this process has added
	saved     uint64        // how many of those, from the first, are synced
	safer     chan struct{} // closed when one is synced or let go; nil if no one waits
	forgotAt  time.Time     // when a recovery last gave up one that was not synced

	charters  map[ledger.Hash]*ledger.Charter // the newest, and any that honest nodes may lack
	round     ledger.Round                    // the highest that has been kept
	unwritten []audit.Record
}

// An unconfirmed commit is filed under the height of its last block.
type unconfirmed struct {
	*ledger.Commit
	bytes int
	since time.Time
	// A commit stands for those that this process added with these numbers, counted from 1. They differ only after thinning.
	first, last uint64

	inherited bool   // from another process
	hospital  string // that has confirmed it, if one has
}

// New returns an empty set.
func New() *Set {
	return &Set{
		news: await.NewSignal(), crowded: await.NewSignal(), thinAt: thinBytes,
		waiting: map[ledger.Height]*unconfirmed{}, charters: map[ledger.Hash]*ledger.Charter{},
	}
}

func tipOf(c *ledger.Commit) ledger.Tip {
	if c == nil {
		return ledger.Tip{}
	}
	return c.Certificate.Tip
}

// Last returns the commit of c's last block alone.
func Last(c *ledger.Commit) *ledger.Commit {
	if len(c.Proposals) == 1 {
		return c
	}
	return &ledger.Commit{Proposals: slices.Clone(c.Proposals[len(c.Proposals)-1:]), Certificate: c.Certificate}
}

// Highest returns the commit of the highest block that has been kept, or nil.
func (k *Set) Highest() *ledger.Commit {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.highest
}

// Add keeps a verified commit, with the charters that are new.
func (k *Set) Add(lineage *ledger.Lineage, commit *ledger.Commit) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !tipOf(commit).Round.Less(k.round) {
		k.addCharters(lineage, commit.Proposals[len(commit.Proposals)-1].Charter)
	}
	if k.file(commit, false) {
		k.added++
		if u := k.waiting[tipOf(commit).Height]; tipOf(u.Commit) == tipOf(commit) {
			u.first = cmp.Or(u.first, k.added)
			u.last = k.added
		}
		k.unwritten = append(k.unwritten, audit.Record{Commit: commit})
		k.news.Raise()
	}
	if k.bytes > crowdedBytes {
		k.crowded.Raise()
	}
	if k.bytes > k.thinAt {
		k.thin()
	}
	if k.bytes > maxKeptBytes {
		return ErrFull
	}
	return nil
}

// addCharters keeps the line that ends in the given charter, back to one that is kept already.
func (k *Set) addCharters(lineage *ledger.Lineage, hash ledger.Hash) {
	for n := 0; n < maxKeptCharters && k.charters[hash] == nil && hash != lineage.ID(); n++ {
		c := lineage.Charter(hash)
		if c == nil {
			return // it is below an anchor
		}
		k.charters[hash] = c
		k.unwritten = append(k.unwritten, audit.Record{Charter: c})
		hash = c.Base.Charter
	}
}

// Insist keeps a verified commit that an earlier process saw, and has every node asked about it until it is confirmed.
func (k *Set) Insist(commit *ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.file(commit, true)
	k.given = tipOf(commit).Height
}

// Inherit keeps a record from the file of another process. A holder trusts its own disk.
func (k *Set) Inherit(r audit.Record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if r.Charter != nil {
		k.charters[r.Charter.Hash()] = r.Charter
	} else if IsWhole(r.Commit) {
		k.file(r.Commit, true)
	}
}

// IsWhole reports whether a commit from a file has a block, and the certificate of its last.
func IsWhole(c *ledger.Commit) bool {
	return c != nil && len(c.Proposals) > 0 && c.Certificate.Tip == c.Proposals[len(c.Proposals)-1].Tip()
}

// file adds a commit to those that wait, and reports whether it is new to this process.
// One that was only inherited is, since the other process may have failed to sync it.
func (k *Set) file(commit *ledger.Commit, inherited bool) bool {
	tip := tipOf(commit)
	switch old := k.waiting[tip.Height]; {
	case tip == tipOf(k.confirmed), slices.ContainsFunc(k.rivals, func(c *ledger.Commit) bool { return tipOf(c) == tip }):
		return false
	case old != nil && tipOf(old.Commit) == tip:
		isNew := old.inherited && !inherited
		old.inherited = old.inherited && inherited
		return isNew
	case old != nil:
		k.rivals = append(k.rivals, Last(commit))
		return true
	}
	u := &unconfirmed{Commit: commit, bytes: ledger.Size(commit), since: time.Now(), inherited: inherited}
	k.waiting[tip.Height] = u
	k.bytes += u.bytes
	k.round = ledger.MaxRound(k.round, tip.Round)
	if tip.Height > tipOf(k.highest).Height {
		k.highest = Last(commit)
	}
	return true
}

func (k *Set) drop(u *unconfirmed) {
	delete(k.waiting, tipOf(u.Commit).Height)
	k.bytes -= u.bytes
	k.wake()
}

func (k *Set) wake() {
	if k.safer != nil {
		close(k.safer)
		k.safer = nil
	}
}

// ends returns, lowest first, the lowest commit and each one whose child is not kept. They stand for the rest.
func (k *Set) ends() (ends []*unconfirmed) {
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

func (k *Set) thin() {
	ends := k.ends()
	unsaved := k.firstUnsaved()
	k.waiting = map[ledger.Height]*unconfirmed{}
	k.bytes = 0
	for _, u := range ends {
		u.Commit = Last(u.Commit)
		u.bytes = ledger.Size(u.Commit)
		u.first, u.last = unsaved, k.added
		k.waiting[tipOf(u.Commit).Height] = u
		k.bytes += u.bytes
	}
	k.thinAt = max(thinBytes, 2*k.bytes)
}

// Conflict returns a kept commit that cannot be in one log with a verified one, and then the part of that one which shows it.
// If two kept commits are of one height it returns those instead, the earlier era's first. Otherwise it returns nil.
func (k *Set) Conflict(lineage *ledger.Lineage, commit *ledger.Commit) *audit.Conflict {
	if rivals := k.Rivals(); rivals != nil {
		return rivals
	}
	first, last := commit.Proposals[0].Height, tipOf(commit).Height
	for _, held := range k.near(commit) {
		// Two of the commit's blocks can tell: the one nearest to the kept one's height, and the last.
		nearest := min(max(tipOf(held).Height, first), last)
		for _, height := range []ledger.Height{nearest, last} {
			rest := commit.Proposals[height-first:]
			if lineage.Diverge(&held.Proposals[0].Header, &rest[0].Header) {
				return &audit.Conflict{held, {Proposals: rest, Certificate: commit.Certificate}}
			}
		}
	}
	return nil
}

// near returns the kept commits, each of one block, that are most likely to contradict a new one.
func (k *Set) near(commit *ledger.Commit) (near []*ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for height := commit.Proposals[0].Height - 1; height <= tipOf(commit).Height; height++ {
		if u := k.waiting[height]; u != nil {
			near = append(near, Last(u.Commit))
		}
	}
	return slices.DeleteFunc(append(near, k.highest, k.confirmed), func(c *ledger.Commit) bool { return c == nil })
}

// Rivals returns two kept commits of one height, the earlier era's first, or nil.
// They come of two processes, or of two calls to Add that raced.
func (k *Set) Rivals() *audit.Conflict {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.rivals) == 0 || k.waiting[tipOf(k.rivals[0]).Height] == nil {
		return nil
	}
	a := Last(k.waiting[tipOf(k.rivals[0]).Height].Commit)
	b := k.rivals[0]
	if audit.Era(b) < audit.Era(a) {
		return &audit.Conflict{b, a}
	}
	return &audit.Conflict{a, b}
}

// Waiting returns the last block of each commit that is unconfirmed, in no order.
func (k *Set) Waiting() (commits []*ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, u := range k.waiting {
		commits = append(commits, Last(u.Commit))
	}
	return append(commits, k.rivals...)
}

// Release lets go of commits that the holder's own chain has on its disk.
func (k *Set) Release(commits []*ledger.Commit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range commits {
		if u := k.waiting[tipOf(c).Height]; u != nil && tipOf(u.Commit) == tipOf(c) {
			k.confirm(u)
		}
	}
	k.tidy()
}

func (k *Set) confirm(u *unconfirmed) {
	k.drop(u)
	if tipOf(u.Commit).Height > tipOf(k.confirmed).Height {
		k.confirmed = Last(u.Commit)
	}
}

// tidy follows confirmations. Beyond the newest charters, it keeps only those that honest nodes may lack.
func (k *Set) tidy() {
	k.thinAt = max(thinBytes, min(k.thinAt, 2*k.bytes))
	charters := slices.SortedFunc(maps.Keys(k.charters), func(a, b ledger.Hash) int { return k.charters[a].Round.Compare(k.charters[b].Round) })
	older := charters[:max(0, len(charters)-maxKeptCharters)]
	for _, hash := range older {
		if !k.needs(hash, k.charters[hash]) {
			delete(k.charters, hash)
		}
	}
}

// Forget lets go of the commits that a recovery has given up.
func (k *Set) Forget(givenUp func(*ledger.Commit) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.saved < k.added && slices.ContainsFunc(k.rivals, givenUp) {
		k.forgotAt = time.Now()
	}
	k.rivals = slices.DeleteFunc(k.rivals, givenUp)
	if k.confirmed != nil && givenUp(k.confirmed) {
		k.confirmed = nil
	}
	k.highest = k.confirmed
	for height, u := range k.waiting {
		if givenUp(u.Commit) {
			if u.last > k.saved {
				k.forgotAt = time.Now()
			}
			k.drop(u)
		} else if height > tipOf(k.highest).Height {
			k.highest = Last(u.Commit)
		}
	}
	rivals := k.rivals // one whose rival has gone takes its place
	k.rivals = nil
	for _, c := range rivals {
		k.file(c, true)
		if u := k.waiting[tipOf(c).Height]; u != nil && u.Commit == c {
			u.first, u.last = k.saved+1, k.added
		}
	}
}

// needs reports whether honest nodes may lack a charter.
func (k *Set) needs(hash ledger.Hash, c *ledger.Charter) bool {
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

// Backlog returns how many of this process's own commits are unconfirmed, and the longest that any has waited.
func (k *Set) Backlog() (own int, waited time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	for _, u := range k.waiting {
		waited = max(waited, now.Sub(u.since), 1)
		if !u.inherited {
			own++
		}
	}
	return own, waited
}

// mark stands for all that has been added so far.
func (k *Set) mark() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.added
}

func (k *Set) noteSaved(mark uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.saved = max(k.saved, mark)
	k.wake()
}

func (k *Set) isSaved(mark uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return mark <= k.saved
}

// awaitSafe has the holder ask for confirmation, again and again, until all up to a mark is safe.
func (k *Set) awaitSafe(ctx context.Context, mark uint64) error {
	for {
		k.mu.Lock()
		if k.safer == nil {
			k.safer = make(chan struct{})
		}
		safer := k.safer
		k.mu.Unlock()
		safe := k.isSafe(mark)
		if k.mayHaveForgotten(mark) {
			return ErrUnsaved
		} else if safe {
			return nil
		}
		k.crowded.Raise()
		select {
		case <-safer:
		case <-time.After(ConfirmPause):
		case <-ctx.Done():
			return ErrUnsaved
		}
	}
}

// isSafe reports whether each commit up to a mark is synced, or is confirmed and so on an honest node's disk.
func (k *Set) isSafe(mark uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return mark <= k.saved || len(k.rivals) == 0 && mark < k.firstUnsaved()
}

// mayHaveForgotten reports whether an answer that is still under way may rest on a commit that was given up before it was synced.
// Such a commit no longer waits, and yet was never confirmed.
func (k *Set) mayHaveForgotten(mark uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return mark > k.saved && time.Since(k.forgotAt) < patience()
}

// firstUnsaved returns the lowest number of a commit that is neither synced nor confirmed, or the next number.
func (k *Set) firstUnsaved() uint64 {
	first := k.added + 1
	for _, u := range k.waiting {
		if u.last > k.saved {
			first = min(first, u.first)
		}
	}
	return first
}

// takeRecords returns what has not been written yet, or all that is kept, and how much is kept.
func (k *Set) takeRecords(all bool) (records []audit.Record, bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	records = k.unwritten
	k.unwritten = nil
	if !all {
		return records, k.bytes
	}
	return k.records(), k.bytes
}

// All returns all that is kept.
func (k *Set) All() []audit.Record {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.records()
}

func (k *Set) records() (records []audit.Record) {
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

func (k *Set) sortedCharters() []*ledger.Charter {
	return slices.SortedFunc(maps.Values(k.charters), func(a, b *ledger.Charter) int { return a.Round.Compare(b.Round) })
}

// Teach adds to the lineage the inherited charters that it can verify, since no node may have them.
func (k *Set) Teach(lineage *ledger.Lineage) {
	k.mu.Lock()
	charters := k.sortedCharters()
	k.mu.Unlock()
	for _, c := range charters {
		_ = lineage.Add(c) // it stays in the folder either way
	}
}
