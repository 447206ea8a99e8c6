package follow

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// A fresh read at a replica needs outlines and bodies that are still on their way down the trees. So the replica
// hurries them: it also asks the nearest acceptor that has them. The trees go on as before, and the first answer is taken.
// A hurried ask may therefore be lost, or left out for want of budget. See journal/design/fresh-reads.md.
const (
	// A replica hurries at most this much of outlines, and as much of bodies. Sixty then cost the acceptors at most one more copy of the peak.
	hurryBytesPerSecond = 1 << 20
	hurryBurst          = 2 * time.Second
	leastHurryBytes     = 16 << 10 // for one ask

	// While it has readers to hurry for, a replica pings the acceptors this often.
	surveyEvery = 2 * time.Second
)

// A hurryBudget counts on its owner's clock.
type hurryBudget struct{ bucket pace.Bucket }

func (b *hurryBudget) spent(now time.Duration) bool { return b.bucket.Debt(now) > 0 }

func (b *hurryBudget) charge(now time.Duration, bytes int) {
	b.bucket.Charge(now, pace.TimeFor(float64(bytes), hurryBytesPerSecond), hurryBurst)
}

type hurriedKey struct{}

// Hurried marks a read that someone waits for, and that has an end. A reader that follows the log waits for the trees.
func Hurried(ctx context.Context) context.Context { return context.WithValue(ctx, hurriedKey{}, true) }

// IsHurried reports whether a read is marked by [Hurried].
func IsHurried(ctx context.Context) bool { return ctx.Value(hurriedKey{}) != nil }

// A survey is how soon each acceptor answers a replica, queues included. It is safe for concurrent use.
type survey struct {
	mu       sync.Mutex
	pingedAt time.Time
	trips    map[ledger.Key]roundTrip
}

type roundTrip struct {
	usual     time.Duration
	owedSince time.Time // zero once it has echoed
}

func (t roundTrip) expected() time.Duration {
	if t.owedSince.IsZero() {
		return t.usual
	}
	return max(t.usual, time.Since(t.owedSince))
}

// Nearest lists the acceptors, the quickest to answer first. It pings them if it has not done so lately, and never blocks.
func (g *BodyFetcher) Nearest() []ledger.Key {
	nodes := slices.DeleteFunc(g.config.View().Charter.Acceptors.Nodes(), func(node ledger.Key) bool { return node == g.config.Self })
	s := &g.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.pingedAt) > surveyEvery {
		s.pingedAt = time.Now()
		trips := map[ledger.Key]roundTrip{}
		for _, node := range nodes {
			trips[node] = roundTrip{s.trips[node].usual, cmp.Or(s.trips[node].owedSince, s.pingedAt)}
			g.config.Send(node, peer.Asks, encodeBodyFrame(&ping{}))
		}
		s.trips = trips
	}
	expected := map[ledger.Key]time.Duration{}
	for _, node := range nodes {
		expected[node] = s.trips[node].expected()
		if s.trips[node].usual == 0 || g.config.Health.backsOff(node, hurrying) {
			expected[node] += AnswerTimeout
		}
	}
	slices.SortStableFunc(nodes, func(a, b ledger.Key) int { return cmp.Compare(expected[a], expected[b]) })
	return nodes
}

// Answered is Nearest, without the acceptors that have yet to answer any ping.
func (g *BodyFetcher) Answered() []ledger.Key {
	nodes := g.Nearest()
	g.survey.mu.Lock()
	defer g.survey.mu.Unlock()
	return slices.DeleteFunc(nodes, func(node ledger.Key) bool { return g.survey.trips[node].usual == 0 })
}

func (s *survey) onEcho(from ledger.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.trips[from]; !t.owedSince.IsZero() {
		took := max(time.Since(s.pingedAt), time.Microsecond)
		s.trips[from] = roundTrip{usual: (cmp.Or(t.usual, took) + took) / 2}
	}
}
