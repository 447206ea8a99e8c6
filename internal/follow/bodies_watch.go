package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

const (
	// An acceptor pings the others this often. One that has missed four pings is a lost holder, and is reported for as long again.
	watchEvery = 250 * time.Millisecond
	lostAfter  = 4 * watchEvery

	// The distance to an acceptor is the least of this many round trips, since queues only add to it.
	keptTrips = 16
)

// A watcher is an acceptor's view of the other acceptors: which have fallen silent, and how far away they are.
type watcher struct {
	*BodyFetcher
	start time.Time

	mu    sync.Mutex
	seats map[ledger.Key]*watched
	reach time.Duration

	unanswered map[ledger.Key]time.Duration // like unheard, but of the matchmakers too, which hold no bodies
}

type watched struct {
	unheard time.Duration // counted by the pings and not by the clock, so that a node that was paused blames no one
	trips   []time.Duration
}

func newWatcher(g *BodyFetcher) *watcher { return &watcher{BodyFetcher: g, start: time.Now()} }

func (w *watcher) run(ctx context.Context) {
	for rest := time.Duration(0); await.Sleep(ctx, rest); {
		view := w.config.View()
		var nodes, pinged []ledger.Key
		rest = IdleRest
		acceptor := w.currentPlan(view).acceptor
		if acceptor {
			nodes = slices.DeleteFunc(view.Charter.Acceptors.Nodes(), func(node ledger.Key) bool { return node == w.config.Self })
		}
		if _, seated := view.Charter.Acceptors.SeatOf(w.config.Self); acceptor || seated { // a leaver's links count while it has a seat
			for _, seat := range slices.Concat(view.Charter.Acceptors, view.Charter.Matchmakers()) {
				if seat.Node != w.config.Self && !slices.Contains(pinged, seat.Node) {
					pinged = append(pinged, seat.Node)
				}
			}
			rest = watchEvery
		}
		w.notePings(nodes, pinged)
		frame := encodeBodyFrame(&ping{Stamp: uint64(time.Since(w.start)) + 1}) //nolint:gosec // not negative
		for _, node := range pinged {
			w.config.Send(node, peer.Asks, frame)
		}
	}
}

func (w *watcher) notePings(nodes, pinged []ledger.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	unanswered := map[ledger.Key]time.Duration{}
	for _, node := range pinged {
		unanswered[node] = w.unanswered[node] + watchEvery
	}
	w.unanswered = unanswered
	seats := map[ledger.Key]*watched{}
	var distances []time.Duration
	for _, node := range nodes {
		seat := w.seats[node]
		if seat == nil {
			seat = new(watched)
		}
		seat.unheard += watchEvery
		seats[node] = seat
		if len(seat.trips) > 0 {
			distances = append(distances, slices.Min(seat.trips))
		}
	}
	w.seats = seats
	w.reach = reachOf(distances, (len(nodes)+1)/2)
}

// reachOf adds the round trip to the others that make a majority, and the mean one to them all, which stands for that to the hospitals.
func reachOf(distances []time.Duration, others int) time.Duration {
	if others == 0 || len(distances) < others {
		return 0
	}
	slices.Sort(distances)
	var sum time.Duration
	for _, d := range distances {
		sum += d
	}
	return distances[others-1] + sum/time.Duration(len(distances))
}

func (w *watcher) onEcho(from ledger.Key, m *ping) {
	trip := time.Since(w.start) - time.Duration(m.Stamp-1) //nolint:gosec // a wild stamp spoils only its sender's distance
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.unanswered, from)
	seat := w.seats[from]
	if seat == nil || m.Stamp == 0 || trip < 0 {
		return
	}
	seat.unheard = 0
	seat.trips = append(seat.trips[max(0, len(seat.trips)+1-keptTrips):], min(trip, lostAfter))
}

// Reach is about what the network would add to an append if this node led, or 0 if it cannot tell.
func (g *BodyFetcher) Reach() time.Duration {
	g.watcher.mu.Lock()
	defer g.watcher.mu.Unlock()
	return g.watcher.reach
}

// Unanswered lists the seated members that have answered none of this acceptor's pings for so long.
func (g *BodyFetcher) Unanswered(d time.Duration) (nodes []ledger.Key) {
	g.watcher.mu.Lock()
	defer g.watcher.mu.Unlock()
	for node, unanswered := range g.watcher.unanswered {
		if unanswered > d {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, ledger.Key.Compare)
	return nodes
}

// owesEcho reports whether an acceptor has yet to answer the last ping.
func (w *watcher) owesEcho(node ledger.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	seat := w.seats[node]
	return seat != nil && seat.unheard > 0
}

// lostHolder reports whether a seated acceptor has just fallen silent.
func (w *watcher) lostHolder() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, seat := range w.seats {
		if seat.unheard > lostAfter && seat.unheard <= 2*lostAfter {
			return true
		}
	}
	return false
}
