package disclosure

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// batchBytes bounds the events of one batch, and maxEventKeys keeps any one event well within that.
	batchBytes   = 64 << 10
	maxEventKeys = 2048
	// maxPendingBytes is over sealEvery of one hospital's whole allowance. Callers are refused short of it, as when the disk fails.
	maxPendingBytes = 64 << 20
)

var errFull = errors.New("too many records wait for the disk")

// pending is the events that are in no batch yet.
type pending struct {
	mu       sync.Mutex
	events   []Event
	open     map[ending]int // the event that another may be added to, by its index
	sealed   map[ending]int // as open was at the last batch
	bytes    int
	lost     uint64
	everLost atomic.Uint64
}

// An ending is where an event leaves off. A lookup's has only its request.
type ending struct {
	Request
	key pack.KeyHash
	at  ledger.Position
}

func (e *Event) endingAt(at ledger.Position) ending {
	switch {
	case e.Kind == Lookup:
		return ending{Request: e.Request}
	case len(e.Keys) > 0:
		return ending{e.Request, e.Keys[0], at}
	default:
		return ending{Request: e.Request, at: at}
	}
}

// An addition is what became of an event.
type addition struct {
	time  uint64 // of the event that it is recorded in, or 0 if it was lost
	bytes int    // by which the records have grown
	news  bool   // a read that carries on where it left off is not
}

func (p *pending) add(e Event) addition {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes >= maxPendingBytes {
		p.lost++
		p.everLost.Add(1)
		return addition{news: true}
	}
	if p.open == nil {
		p.open = map[ending]int{}
	}
	e.Source = nil
	before := p.bytes
	start := e.endingAt(e.From)
	i, joins := p.open[start]
	joins = joins && !e.isRefusal() && !e.isCall() && !e.isOfSkipped() && !p.events[i].isOfSkipped()
	_, carriesOn := p.sealed[start]
	switch {
	case joins && e.Kind != Lookup:
		p.events[i].Next = e.Next
		delete(p.open, start)
	case joins && len(p.events[i].Keys) < maxEventKeys:
		p.events[i].Keys = append(p.events[i].Keys, e.Keys[0])
		p.bytes += len(e.Keys[0])
	default:
		e.Time = cmp.Or(e.Time, now())
		i = len(p.events)
		p.events = append(p.events, e)
		p.bytes += ledger.Size(&p.events[i])
	}
	p.open[e.endingAt(e.Next)] = i
	return addition{p.events[i].Time, p.bytes - before, e.Kind != Read || !joins && !carriesOn && !e.isOfSkipped()}
}

// crowded leaves room for the answers that have been admitted already.
func (p *pending) crowded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes >= maxPendingBytes/4*3
}

func (p *pending) take() (events []Event, lost uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	events, lost = p.events, p.lost
	if len(events) > 0 {
		p.sealed = p.open
	}
	p.events, p.open, p.bytes, p.lost = nil, nil, 0, 0
	return events, lost
}

// fitting returns how many of the events go in one batch.
func fitting(events []Event) int {
	bytes := 0
	for i := range events {
		bytes += ledger.Size(&events[i])
		if bytes > batchBytes || events[i].Era != events[0].Era {
			return i
		}
	}
	return len(events)
}
