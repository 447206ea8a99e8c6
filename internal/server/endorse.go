package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/ledger"
)

// A node fetches acceptors' endorsements that it is a member, and passes them on to all its streams with news.
// So its quiet clients would know of its revocation within seconds, and none of them polls. See client/endorsed.go.

const (
	// endorsing is how many hospitals' endorsements a client wants.
	endorsing = 2
	// endorseTimeout is how long one acceptor has, so that a few silent ones let no endorsement lapse.
	endorseTimeout = 2 * time.Second
)

// endorse returns nil unless the key is a member's. An acceptor with no leader may have missed a revocation, so it endorses nothing.
func (s *statusServer) endorse(status *paxos.Status, key ledger.Key, nonce ledger.Nonce) []byte {
	serves := slices.ContainsFunc(status.Membership.Members, func(m state.Member) bool { return m.Key() == key && m.Standing != state.Released })
	if !serves || s.forkDetector.Barred(key) || s.leaderName(status) == "" {
		return nil
	}
	return ledger.Marshal(ledger.Endorse(s.lineage.ID(), key, uint64(time.Now().UnixMilli()), nonce, s.credentials.PrivateKey))
}

// An endorsed is the endorsements of one fetch. It never changes.
type endorsed struct{ encoded [][]byte }

// An endorsementFetcher has no timer: a node whose clients ask for nothing fetches nothing.
type endorsementFetcher struct {
	*host

	mu       sync.Mutex
	last     *endorsed
	fetching bool
	nextAt   time.Time
	answered []ledger.Key // the last fetch's signers, which are asked first
}

// latest never waits. It begins a fetch if one is due.
func (f *endorsementFetcher) latest() *endorsed {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Now(); !f.fetching && !now.Before(f.nextAt) {
		f.fetching, f.nextAt = true, now.Add(api.EndorseEvery)
		go f.fetch(f.ownCall(f.upstream.open))
	}
	return f.last
}

func (f *endorsementFetcher) fetch(ctx context.Context) {
	encoded, answered := f.collect(ctx, ledger.Nonce{})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fetching, f.answered = false, answered
	if len(answered) > 0 {
		f.last = &endorsed{encoded}
	}
}

// fetchFor returns endorsements that cover one client's nonce.
func (f *endorsementFetcher) fetchFor(call context.Context, nonce ledger.Nonce) [][]byte {
	ctx, cancel := context.WithCancel(f.ownCall(f.upstream.open))
	defer cancel()
	defer context.AfterFunc(call, cancel)()
	encoded, _ := f.collect(ctx, nonce)
	return encoded
}

func (f *endorsementFetcher) collect(ctx context.Context, nonce ledger.Nonce) (found [][]byte, answered []ledger.Key) {
	hospitalOf := map[ledger.Key]string{}
	for _, e := range f.seatedEnrolments() {
		hospitalOf[e.Key] = e.Hospital
	}
	hospitals := map[string]bool{}
	for _, c := range f.candidates(hospitalOf) {
		if len(hospitals) == endorsing || hospitals[hospitalOf[c.Key]] {
			continue
		}
		if encoded := f.ask(ctx, c, nonce); encoded != nil {
			found, answered = append(found, encoded), append(answered, c.Key)
			hospitals[hospitalOf[c.Key]] = true
		}
	}
	return found, answered
}

// candidates lists the other acceptors: first those that answered last time, and last those of this node's hospital.
func (f *endorsementFetcher) candidates(hospitalOf map[ledger.Key]string) []follow.Contact {
	contacts := slices.DeleteFunc(slices.Clone(f.node.Acceptors()), func(c follow.Contact) bool {
		return c.Key == f.credentials.Key || c.ClientAddress == "" || f.upstream.barred(c.Key)
	})
	rand.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	f.mu.Lock()
	answered := f.answered
	f.mu.Unlock()
	place := func(c follow.Contact) int {
		switch {
		case hospitalOf[c.Key] == f.credentials.Hospital:
			return 2
		case slices.Contains(answered, c.Key):
			return 0
		}
		return 1
	}
	slices.SortStableFunc(contacts, func(a, b follow.Contact) int { return place(a) - place(b) })
	return contacts
}

// ask returns nil unless the acceptor has endorsed this node.
func (f *endorsementFetcher) ask(ctx context.Context, c follow.Contact, nonce ledger.Nonce) []byte {
	ctx, cancel := context.WithTimeout(ctx, endorseTimeout)
	defer cancel()
	res, err := f.upstream.reach(c).Members(ctx, &api.MembersRequest{Brief: true, Endorse: true, Nonce: nonce[:]})
	var a ledger.Endorsement
	if err != nil || ledger.Unmarshal(res.GetEndorsement(), &a) != nil || a.Signer != c.Key || a.Member != f.credentials.Key || a.Verify(f.lineage.ID(), nonce) != nil {
		return nil
	}
	return res.GetEndorsement()
}
