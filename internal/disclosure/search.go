package disclosure

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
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

// search passes each event that matches to found, and returns what it has seen of each series, and whether it could read the archive.
func (r *Recorder) search(ctx context.Context, matches func(*batch, *Event) bool, found func(*batch, *Event)) (_ map[seriesID]*history, whole bool, _ error) {
	all, err := r.store.listing()
	if err != nil {
		return nil, false, err
	}
	histories := map[seriesID]*history{}
	imported := lateSearch{}
	visit := func(b hashed) {
		if b.Late != nil {
			imported.add(b.Late, r.config.Lineage, matches)
		}
		if histories[b.series()] == nil {
			histories[b.series()] = new(history)
		}
		histories[b.series()].add(b)
		for i := range b.Events {
			if matches(b.batch, &b.Events[i]) {
				found(b.batch, &b.Events[i])
			}
		}
	}
	for _, in := range all {
		histories[in.id] = &history{dropped: in.dropped}
		for _, f := range in.files {
			batches, err := r.store.read(f.name, 0, f.size)
			if err := cmp.Or(err, context.Cause(ctx)); err != nil {
				return nil, false, err
			} else if len(batches) < f.batches {
				r.store.noteRot(in.id, f.name)
			}
			for _, b := range r.genuine(in.id, batches) {
				visit(b)
			}
		}
	}
	whole = r.searchArchive(ctx, histories, visit)
	imported.each(histories, found)
	return histories, whole, context.Cause(ctx)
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
				listed.files = append(listed.files, &file{name: f.name, size: f.size, batches: f.batches})
			}
			all = append(all, listed)
		}
		return nil
	})
	return all, err
}
