package disclosure

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// flushTimeout is how long a search waits for a member's latest records, and maxFlushes how many members it asks at once.
	flushTimeout = 4 * time.Second
	maxFlushes   = 128
)

// A Gathering is the members, and what each has said of its chains just now.
type Gathering struct {
	members []Member
	answers []*api.FlushRecordsResponse // nil for a member that gave none

	released []Member // which are not asked
}

// Gather has the members in service hand this keeper all that they have noted so far.
func (r *Recorder) Gather(ctx context.Context, membership *state.Membership) (*Gathering, error) {
	var members, released []Member
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Standing != state.Released {
			members = append(members, MemberOf(m))
		} else {
			released = append(released, MemberOf(m))
		}
	}
	own, err := r.sealBoth()
	if err != nil {
		return nil, err
	}
	g := &Gathering{members, make([]*api.FlushRecordsResponse, len(members)), released}
	var asking errgroup.Group
	asking.SetLimit(maxFlushes)
	for i, m := range members {
		if m.Key == r.config.Credentials.Key {
			g.answers[i] = own
			continue
		}
		asking.Go(func() error {
			g.answers[i] = r.FlushAt(ctx, m, flushTimeout, nil)
			return context.Cause(ctx)
		})
	}
	return g, asking.Wait()
}

// FlushAt has a member hand over all that it has noted so far. It returns nil if the member does not say in time that it has.
// A revocation is the admin request that is about to revoke the member, or nil.
func (r *Recorder) FlushAt(ctx context.Context, m Member, within time.Duration, revocation []byte) *api.FlushRecordsResponse {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	client, hangUp := r.config.Dial(m)
	defer hangUp()
	answer, err := client.FlushRecords(ctx, &api.FlushRecordsRequest{Run: r.run.Load(), Revocation: revocation})
	if err != nil {
		return nil
	}
	return answer
}

// A searcher looks for the events that tell of one patient. Its methods may run concurrently.
type searcher struct {
	*Recorder
	key     probe
	matches func(*batch, *Event) bool // of the events that name keys, only those that name the patient's

	mu        sync.Mutex
	found     func(*batch, *Event)
	histories map[seriesID]*history
	imported  lateSearch
	matched   map[ledger.Hash]bool // the batches that have an event which was found
}

// search passes each event that matches to found, and returns what it has seen of each series, and whether it could read the archive.
func (r *Recorder) search(ctx context.Context, key pack.KeyHash, matches func(*batch, *Event) bool, found func(*batch, *Event),
) (_ map[seriesID]*history, whole bool, _ error) {
	all, err := r.store.listing()
	if err != nil {
		return nil, false, err
	}
	defer r.digests.searched.Raise()
	s := &searcher{
		Recorder: r, key: probeOf(key), matches: matches, found: found,
		histories: map[seriesID]*history{}, imported: lateSearch{}, matched: map[ledger.Hash]bool{},
	}
	for _, in := range all {
		s.histories[in.id] = &history{dropped: in.dropped}
	}
	files, searching := errgroup.WithContext(ctx)
	files.SetLimit(max(2, runtime.GOMAXPROCS(0)/2))
	for _, in := range all {
		for _, f := range in.files {
			if searching.Err() == nil {
				files.Go(func() error { return s.searchFile(in.id, f) })
			}
		}
	}
	if err := cmp.Or(files.Wait(), context.Cause(ctx)); err != nil {
		return nil, false, err
	}
	whole = s.searchArchive(ctx)
	s.imported.each(s.matched, found)
	return s.histories, whole, context.Cause(ctx)
}

func (s *searcher) searchFile(id seriesID, f *file) error {
	name := digestOfFile(f.name)
	if d := s.digests.get(name); d != nil {
		if s.searchByDigest(id, f, d) {
			return nil
		}
		s.digests.forget(name)
	}
	batches, err := s.store.read(f.name, 0, f.size)
	if err != nil {
		return err
	} else if len(batches) < f.batches {
		s.store.noteRot(id, f.name)
	}
	s.visit(s.genuine(id, batches)...)
	return nil
}

// searchByDigest reads only what a file has gained since its digest, unless that may match.
// It finds nothing, and returns false, unless the two together have exactly the batches that the store knows the file to have.
func (s *searcher) searchByDigest(id seriesID, f *file, d *digest) bool {
	var tail []hashed
	if size := int(d.size); size < f.size { //nolint:gosec // of one small file
		batches, err := s.store.read(f.name, size, f.size)
		if err != nil {
			return false
		}
		tail = s.genuine(id, batches)
	}
	have := d.held()
	for _, b := range tail {
		if have[b.Run].Has(b.Number) {
			return false
		}
		have.add(b.Run, ranges.Range{Low: b.Number, High: b.Number})
	}
	if d.series != id || !maps.EqualFunc(have, f.have, slices.Equal) {
		return false
	}
	if s.mayMatch(digestOfFile(f.name), d) {
		data := s.readDigested(f, d)
		if data == nil {
			return false
		}
		for _, b := range parseBatches(data) {
			s.match(b)
		}
	}
	s.skip(d)
	s.visit(tail...)
	return true
}

func (s *searcher) mayMatch(name string, d *digest) bool {
	return d.mayGive(s.matches) || s.digests.mayName(name, d, &s.key)
}

// skip enters a digest's batches in their history.
func (s *searcher) skip(d *digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.historyOf(d.series).merge(&d.history)
}

// visit searches genuine batches, and enters them in their histories.
func (s *searcher) visit(batches ...hashed) {
	for _, b := range batches {
		s.match(b.batch)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range batches {
		s.historyOf(b.series()).add(b)
	}
}

// match passes on a genuine batch's events that match.
func (s *searcher) match(b *batch) {
	var events []*Event
	for i := range b.Events {
		if s.matches(b, &b.Events[i]) {
			events = append(events, &b.Events[i])
		}
	}
	if len(events) == 0 && b.Late == nil {
		return
	}
	sum := b.hash()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.matched[sum] = true
	if b.Late != nil {
		s.imported.add(b.Late, s.config.Lineage, s.matches)
	}
	for _, e := range events {
		s.found(b, e)
	}
}

// historyOf requires the lock.
func (s *searcher) historyOf(id seriesID) *history {
	if s.histories[id] == nil {
		s.histories[id] = new(history)
	}
	return s.histories[id]
}

// A hashed is a batch with its hash.
type hashed struct {
	*batch
	sum ledger.Hash
}

// genuine leaves out the batches that have been altered on this disk, and returns the rest, last first.
// A batch whose hash is in a genuine one needs no check of its signature.
func (r *Recorder) genuine(id seriesID, batches []*batch) (sound []hashed) {
	var vouched ledger.Hash
	for _, b := range slices.Backward(batches) {
		sum := b.hash()
		if b.series() == id && (sum == vouched || b.verify(r.config.Lineage) == nil) {
			sound = append(sound, hashed{b, sum})
			vouched = b.Previous
		}
	}
	return sound
}

// listing copies what a search needs of each series.
func (s *store) listing() (all []series, _ error) {
	err := s.locked(func() error {
		for id, in := range s.series {
			listed := series{id: id, dropped: in.dropped}
			for _, f := range in.files {
				listed.files = append(listed.files, &file{name: f.name, size: f.size, batches: f.batches, have: f.have, rotten: f.rotten})
			}
			if last := len(listed.files) - 1; last >= 0 { // only the last file grows
				listed.files[last].have = listed.files[last].have.clone()
			}
			all = append(all, listed)
		}
		return nil
	})
	return all, err
}
