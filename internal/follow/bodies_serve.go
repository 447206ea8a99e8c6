package follow

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const (
	// holdFor is how long a ref waits here, for its body to come or for room to send it.
	holdFor = 150 * time.Millisecond
	// While its link has a longer queue than busyQueue, or it is pressed, a node sends askers who have a choice to other holders.
	busyQueue = 20 * time.Millisecond

	maxQueuedRefs = 4 * windowBytes / leastPackBytes // of one node and class

	// A node saves up at most its share of this many committed bytes: about two seconds of the peak.
	creditBytes = 256 << 20
	// Besides the bodies sent, a node is charged this much for each ref.
	lookupBytes = 256

	// Whatever a node sends has a cost, and its connection is held back beyond costPerSecond. A ref costs 1.
	costPerSecond       = 100_000
	frameCost           = 8
	loadReportCost      = 1000 // each has this node look through all that it wants
	unaskedBytesPerCost = 256
)

// A bodyServer is the answering side. Each node may take its share of the bytes that the log commits,
// whatever else the link carries. Beyond that, and for all history, nodes take turns at the background rate.
// So the server need not believe what an ask says of its own class.
type bodyServer struct {
	*BodyFetcher
	workers sync.WaitGroup
	costs   *budget.Accounts

	mu      sync.Mutex
	closed  bool
	askers  map[ledger.Key]*bodyAsker
	holding map[*queue]struct{} // those with held refs
}

// A bodyAsker is another node's account.
type bodyAsker struct {
	seenAt time.Time
	queues [classes]queue
}

// A queue is one class of one node's refs. It has a worker while it is not empty.
type queue struct {
	node  ledger.Key
	class class
	wake  await.Signal

	// Guarded by the server's lock.
	ready   []job
	held    map[ledger.Hash]job // until their bodies come
	working bool

	// These belong to the worker.
	credit    float64   // bytes
	creditsAt uint64    // the committed bytes when credit was last worked out
	spareAt   time.Time // when its last use of the spare link is paid for
}

type job struct {
	ref
	due time.Time
}

func newBodyServer(g *BodyFetcher) *bodyServer {
	return &bodyServer{BodyFetcher: g, costs: budget.New(costPerSecond), askers: map[ledger.Key]*bodyAsker{}, holding: map[*queue]struct{}{}}
}

func (s *bodyServer) stop() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.workers.Wait()
}

// asker returns a node's account. The caller must hold the lock.
func (s *bodyServer) asker(node ledger.Key) *bodyAsker {
	a := s.askers[node]
	if a == nil {
		maps.DeleteFunc(s.askers, func(_ ledger.Key, a *bodyAsker) bool { return time.Since(a.seenAt) > forgetAfter })
		a = new(bodyAsker)
		for c := range classes {
			a.queues[c] = queue{node: node, class: c, wake: await.NewSignal(), held: map[ledger.Hash]job{}, credit: creditBytes}
		}
		s.askers[node] = a
	}
	a.seenAt = time.Now()
	return a
}

// holdBack charges a node for a frame, and waits while the node is over its budget.
func (s *bodyServer) holdBack(node ledger.Key, cost int) {
	s.costs.Charge(node, cost)
	s.costs.Await(node, s.stopped)
}

func (s *bodyServer) onAsk(from ledger.Key, m *bodyAsk) {
	if membership := s.config.View().Membership; membership.Released(from) || membership.IsRevoked(from) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	q := &s.asker(from).queues[m.Class]
	due := time.Now().Add(holdFor)
	for _, r := range m.Refs {
		if len(q.ready)+len(q.held) < maxQueuedRefs { // no honest node asks for more
			q.ready = append(q.ready, job{r, due})
		}
	}
	if q.working {
		q.wake.Raise()
	} else if !s.closed {
		q.working = true
		s.workers.Go(func() { s.work(q) })
	}
}

// onArrival passes on the bodies that have just reached this node.
func (s *bodyServer) onArrival(ids []ledger.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for q := range s.holding {
		for _, id := range ids {
			if j, ok := q.held[id]; ok {
				delete(q.held, id)
				q.ready = append(q.ready, j)
				q.wake.Raise()
			}
		}
	}
}

func (s *bodyServer) work(q *queue) {
	timer := time.NewTimer(holdFor)
	defer timer.Stop()
	for {
		jobs, late, wait := s.next(q, s.hasRoom(q))
		if len(jobs)+len(late) == 0 {
			if wait == 0 {
				return
			}
			timer.Reset(wait)
			select {
			case <-q.wake:
			case <-timer.C:
			case <-s.stopped:
				return
			}
			continue
		}
		answers := s.lookUp(q, jobs)
		topic := peer.Bodies
		if q.class == history {
			topic = peer.OldBodies
		}
		for some := range slices.Chunk(append(answers, late...), maxFrameRefs) {
			s.config.Send(q.node, topic, (&bodyReply{q.class, some}).parts()...)
		}
	}
}

// next takes the jobs to look up now, and answers those that have waited too long. If there are
// neither it says how long to wait, or returns 0 when the queue is empty and its worker must end.
func (s *bodyServer) next(q *queue, room bool) (jobs []job, late []bodyAnswer, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	wait = holdFor
	overdue := func(j job) bool {
		if left := j.due.Sub(now); left > 0 {
			wait = min(wait, left)
			return false
		}
		late = append(late, bodyAnswer{ID: j.Key.ID, Later: true})
		return true
	}
	if room {
		n := min(len(q.ready), maxFrameRefs)
		jobs = q.ready[:n:n]
		q.ready = q.ready[n:]
	} else {
		q.ready = slices.DeleteFunc(q.ready, overdue)
		wait = min(wait, blockedRest)
	}
	maps.DeleteFunc(q.held, func(_ ledger.Hash, j job) bool { return overdue(j) })
	if len(q.held) == 0 {
		delete(s.holding, q)
	}
	if len(jobs)+len(late)+len(q.ready)+len(q.held) == 0 {
		q.working = false
		q.ready = nil
		return nil, nil, 0
	}
	return jobs, late, wait
}

// lookUp answers as many jobs as fill one reply, holds those that ask to be held, and puts back the rest.
func (s *bodyServer) lookUp(q *queue, jobs []job) (answers []bodyAnswer) {
	if len(jobs) == 0 {
		return nil
	}
	keys := make([]packstore.Key, len(jobs))
	for i := range jobs {
		keys[i] = jobs[i].Key
	}
	read := s.config.Packs.Read
	if q.class == history {
		read = s.config.Packs.ReadHistory
	}
	bodies, err := read(keys, replyBytes)
	released := s.config.View().Released
	if err != nil || released {
		bodies = make([][]byte, len(jobs)) // the store reports its own failure
	}
	var held []job
	done, bytes := 0, 0
	busy := q.class == live && s.config.Link.Out.Queue() > busyQueue || q.class != urgent && s.config.Health.Pressed()
	for ; done < len(bodies) && bytes < replyBytes; done++ {
		j := jobs[done]
		body := bodies[done]
		bytes += lookupBytes
		// The order matters: a body that is no longer sought has been stored.
		if body == nil && j.Hold && !released && (j.Height >= s.walker.reached() || s.scheduler.seeks(j.Key.ID) || s.config.Packs.Holds(j.Key)) {
			held = append(held, j)
			continue
		}
		if body != nil && busy && !j.Hold {
			answers = append(answers, bodyAnswer{ID: j.Key.ID, Later: true})
			continue
		}
		answers = append(answers, bodyAnswer{ID: j.Key.ID, Body: body})
		bytes += s.size(body)
	}
	s.charge(q, bytes)
	s.putBack(q, jobs[done:], held)
	return answers
}

func (s *bodyServer) putBack(q *queue, rest, held []job) {
	s.mu.Lock()
	q.ready = slices.Concat(rest, q.ready)
	for _, j := range held {
		s.holding[q] = struct{}{}
		q.held[j.Key.ID] = j
	}
	s.mu.Unlock()
	var came []ledger.Hash // while they were in neither list
	for _, j := range held {
		if s.config.Packs.Holds(j.Key) {
			came = append(came, j.Key.ID)
		}
	}
	if len(came) > 0 {
		s.onArrival(came)
	}
}

// hasRoom reports whether the queue may send a reply now.
func (s *bodyServer) hasRoom(q *queue) bool {
	if q.class == live && s.config.Health.Pressed() && s.config.Link.Out.Queue() > busyQueue {
		return false // its own packs come first, even before an asker that has no choice
	}
	share := 0.0
	if plan := s.currentPlan(s.config.View()); q.class == live || q.class == urgent && slices.Contains(plan.holders, q.node) {
		share = plan.shares[q.node]
	}
	committed := s.walker.committedBytes.Load()
	q.credit = min(q.credit+share*float64(committed-q.creditsAt), share*creditBytes)
	q.creditsAt = committed
	return q.credit > 0 || !time.Now().Before(q.spareAt)
}

func (s *bodyServer) charge(q *queue, bytes int) {
	if q.credit > 0 {
		q.credit -= float64(bytes)
	} else {
		q.spareAt = time.Now().Add(s.config.Link.Out.Reserve(bytes))
	}
}
