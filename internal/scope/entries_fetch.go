package scope

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The rule: an answer counts only if it has the first of the positions that were asked for, with none left out, and each entry's
// path leads to its pack's root. So the worst that a source can do is to delay this node.

const (
	// A source that has not answered within hedgeAfter is still listened to, but the next is asked too.
	hedgeAfter = 250 * time.Millisecond
	// Old entries may have to come from the archive, and each further source would read them there again.
	oldHedgeAfter = time.Second
	// A source reads the archive a block at a time, so this many parts of a range are asked for at once.
	oldSearches = 8
	// Entries are old once their block is this far behind the last.
	liveMillis = 3000

	// A source that fails or is slow is asked last for a while, and one that lies for longer.
	backoffFor  = 4 * time.Second
	distrustFor = time.Minute
	// An answer may stop short once it has this much. Smaller ones share one hedgeAfter, so that no source can give an entry at a time.
	leastPageBytes = 256 << 10
	// maxFullSources bounds the connections that one node makes, besides those to origins.
	maxFullSources = 16
)

var errNoSource = errors.New("no node that holds the log is known")

// A Source is another node, as [api.LogClient] reaches it.
type Source interface {
	Entries(context.Context, *api.EntriesRequest) (*api.ProvedEntries, error)
	CopyPatients(context.Context, *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error)
}

// mayAsk reports whether a member is another node that follows the log.
func (c *Config) mayAsk(m *state.Member, membership *state.Membership) bool {
	follows := m.Acceptor || m.IsLeaver() || m.Replica && m.Standing == state.Serving
	return follows && m.Key() != c.Self.Key && !membership.IsRevoked(m.Key())
}

// A fetcher gets entries from other nodes.
type fetcher struct {
	config   *Config
	outlines func() disk.Ranges // the heights that this disk has

	mu      sync.Mutex
	avoided map[ledger.Key]time.Time // until when
}

func (f *fetcher) avoid(node ledger.Key, d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if until := time.Now().Add(d); until.After(f.avoided[node]) {
		f.avoided[node] = until
	}
}

func (f *fetcher) avoids(m *state.Member) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Before(f.avoided[m.Key()])
}

// fetch meets wants, which are in order, and gives them to met as they are. It returns an error unless it has met them all.
func (f *fetcher) fetch(ctx context.Context, wants []*want, met func([]*want)) error {
	searches := f.divide(wants, follow.IsHurried(ctx))
	failures := make(chan error, len(searches))
	for _, s := range searches {
		go func() { failures <- s.run(ctx, met) }()
	}
	var failure error
	for range searches {
		failure = cmp.Or(<-failures, failure)
	}
	return failure
}

// divide makes a search for each origin that is worth asking, and a few for the rest.
// An origin is taken to have kept its packs for as long as this node has kept their outlines.
// A hurried read gets new blocks ahead of the relay, and so ahead of the origins.
func (f *fetcher) divide(wants []*want, hurried bool) (searches []*search) {
	if len(wants) == 0 {
		return nil
	}
	membership, held := f.config.Membership(), f.outlines()
	head, _ := f.config.Head()
	isLive := func(w *want) bool { return w.block.Time+liveMillis >= head.Time }
	add := func(origin *state.Member, wants []*want) {
		s := &search{fetcher: f, membership: membership, origin: origin, hedgeAfter: oldHedgeAfter, wants: wants, pagedAt: time.Now()}
		if isLive(wants[0]) {
			s.hedgeAfter = hedgeAfter
		}
		searches = append(searches, s)
	}
	byOrigin := map[*state.Member][]*want{}
	var rest []*want
	for _, w := range wants {
		origin := membership.Member(w.listing.Signer.Key)
		likely := held.Has(w.block.Height)
		if isLive(w) {
			likely = !hurried
		}
		if origin != nil && likely && f.config.mayAsk(origin, membership) && !f.avoids(origin) {
			byOrigin[origin] = append(byOrigin[origin], w)
		} else {
			rest = append(rest, w)
		}
	}
	for origin, wants := range byOrigin {
		add(origin, wants)
	}
	if len(rest) > 0 && isLive(rest[0]) {
		add(nil, rest)
		return searches
	}
	for part := range slices.Chunk(rest, len(rest)/oldSearches+1) {
		add(nil, part)
	}
	return searches
}

// A search gets some wants from one source after another.
type search struct {
	*fetcher
	membership *state.Membership
	origin     *state.Member // or nil
	hedgeAfter time.Duration
	wants      []*want // those that are not met
	failed     []*state.Member
	toldGone   bool      // by one of those
	pagedAt    time.Time // when it began, or last had a full page
}

func (s *search) run(ctx context.Context, met func([]*want)) error {
	for len(s.wants) > 0 {
		if err := s.page(ctx); err != nil {
			return err
		}
		n := 0
		for n < len(s.wants) && s.wants[n].met() {
			n++
		}
		met(s.wants[:n])
		s.wants = s.wants[n:]
	}
	return nil
}

// page gets at least one more entry.
func (s *search) page(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req, asked := request(s.wants)
	tries := ask.NewHedged[*state.Member, *api.ProvedEntries]()
	defer tries.End()
	hedge := time.NewTimer(s.hedgeAfter)
	defer hedge.Stop()
	for failure := errNoSource; ; hedge.Reset(s.hedgeAfter) {
		if m := s.next(tries.Awaits); m != nil {
			tries.Try(ctx, m, func(ctx context.Context) (*api.ProvedEntries, error) { return s.config.Source(m).Entries(ctx, req) })
		} else if tries.Open() == 0 && s.toldGone { // the log's word decides, and not theirs
			return cmp.Or(s.config.Log.GapAt(ctx, s.wants[0].block.Height), failure)
		} else if tries.Open() == 0 {
			return failure
		}
		select {
		case <-ctx.Done():
			return errors.Join(ask.ErrSilent, context.Cause(ctx))
		case <-hedge.C:
			for m := range tries.Awaited() {
				s.avoid(m.Key(), backoffFor)
			}
		case reply := <-tries.Replies():
			tries.Settle(reply)
			err := reply.Err
			if err == nil {
				err = s.take(reply.From, reply.Value.Proved(), asked)
			}
			if err == nil || ctx.Err() != nil {
				return err
			}
			s.avoid(reply.From.Key(), backoffFor)
			s.failed = append(s.failed, reply.From)
			s.toldGone = s.toldGone || api.FailureOf(err).GetReason() == api.Reason_REASON_GONE
			failure = fmt.Errorf("%s: %v", reply.From.Name(), err) //nolint:errorlint // a source's refusal must not pass for this node's
		}
	}
}

// next returns the best source that has not failed this search, and is not being asked. It returns nil if there is none.
func (s *search) next(awaits func(*state.Member) bool) *state.Member {
	untried := func(m *state.Member) bool { return !awaits(m) && !slices.Contains(s.failed, m) }
	if s.origin != nil && untried(s.origin) && !s.avoids(s.origin) {
		return s.origin
	}
	sources := s.fullSources()
	if signer := s.membership.Member(s.wants[0].listing.Signer.Key); signer != nil && s.config.mayAsk(signer, s.membership) {
		sources = append(sources, signer)
	}
	sources = slices.DeleteFunc(sources, func(m *state.Member) bool { return !untried(m) })
	if len(sources) == 0 {
		return nil
	}
	return sources[max(0, slices.IndexFunc(sources, func(m *state.Member) bool { return !s.avoids(m) }))]
}

// fullSources lists nodes that can get any entry. Replicas come first, to spare the acceptors, and each scoped node begins at another of each.
func (s *search) fullSources() []*state.Member {
	var replicas, acceptors []*state.Member
	for i := range s.membership.Members {
		switch m := &s.membership.Members[i]; {
		case m.Scoped || !s.config.mayAsk(m, s.membership):
		case m.Relayed():
			replicas = append(replicas, m)
		default:
			acceptors = append(acceptors, m)
		}
	}
	rotated := func(members []*state.Member) []*state.Member {
		by := int(s.config.Self.Key[0]) % max(len(members), 1)
		return slices.Concat(members[by:], members[:by])
	}
	return append(rotated(replicas)[:min(len(replicas), max(0, maxFullSources-len(acceptors)))], rotated(acceptors)...)
}

// request asks for what some wants lack, as far as one call may. It also returns how many entries that is.
func request(wants []*want) (req *api.EntriesRequest, asked int) {
	req = new(api.EntriesRequest)
	for i, w := range wants {
		if i == 0 || w.block != wants[i-1].block {
			if len(req.Blocks) == api.MaxEntriesBlocks || asked == api.MaxEntriesPositions {
				break
			}
			req.Blocks = append(req.Blocks, &api.BlockPositions{Height: uint64(w.block.Height)})
		}
		b := req.Blocks[len(req.Blocks)-1]
		for _, position := range w.positions[len(w.got):] {
			if asked < api.MaxEntriesPositions {
				b.Positions = append(b.Positions, uint64(position))
				asked++
			}
		}
	}
	return req, asked
}

// take applies the rule to an answer, and gives the wants its entries.
func (s *search) take(from *state.Member, proved []pack.Proved, asked int) error {
	shares, err := share(s.wants, proved)
	if err != nil {
		s.avoid(from.Key(), distrustFor)
		s.config.Logger.Warn("a source left out or forged an entry", "source", from.Name(), "err", err)
		return err
	}
	for i, entries := range shares {
		s.wants[i].got = append(s.wants[i].got, entries...)
	}
	bytes := 0
	for i := range proved {
		bytes += len(proved[i].Entry)
	}
	if bytes >= leastPageBytes {
		s.pagedAt = time.Now()
	} else if len(proved) < asked && time.Since(s.pagedAt) > s.hedgeAfter {
		s.avoid(from.Key(), backoffFor)
	}
	return nil
}

// share checks an answer, and divides it among the first of the wants.
func share(wants []*want, proved []pack.Proved) (shares [][]pack.Proved, _ error) {
	if len(proved) == 0 {
		return nil, errors.New("it gave no entry")
	}
	for i := 0; i < len(wants) && len(proved) > 0; i++ {
		lacking := wants[i].positions[len(wants[i].got):]
		entries := proved[:min(len(proved), len(lacking))]
		for j := range entries {
			if entries[j].Position != lacking[j] {
				return nil, fmt.Errorf("it left out the entry at position %d", lacking[j])
			}
		}
		if _, err := pack.CheckProved(wants[i].block, entries); err != nil {
			return nil, err
		}
		shares, proved = append(shares, entries), proved[len(entries):]
	}
	return shares, nil
}
