package consumer

import (
	"context"
	"sort"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A touch is an instance's last lookup, and the feed that it told. Before the first, it is the instance's start, with no feed.
type touch struct {
	at   time.Time
	feed *feed
}

// reportLag calls OnLag once a second, until ctx ends or stop is called.
func (in *instance) reportLag(ctx context.Context) (stop func()) {
	in.touch.Store(&touch{at: time.Now()})
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for await.Sleep(ctx, beat) {
			if lag, known := in.touch.Load().lag(); known {
				in.OnLag(lag)
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (t *touch) lag() (lag Lag, known bool) {
	if t.feed != nil {
		lag = t.feed.lag()
	}
	if since := time.Since(t.at); since >= outOfTouchAfter {
		lag.OutOfTouch = true
		lag.Seconds = max(lag.Seconds, uint64(since.Seconds()))
	}
	return lag, t.feed != nil || lag.OutOfTouch
}

func (f *feed) lag() Lag {
	f.mu.Lock()
	defer f.mu.Unlock()
	lag := Lag{Delivered: f.delivered}
	end := max(f.end, f.readTo)
	f.noteEnd(end)
	age := func(entries []client.Entry) {
		if len(entries) > 0 {
			lag.Seconds = max(lag.Seconds, uint64(max(f.knownFor(entries[0].Position), time.Since(entries[0].Time)).Seconds()))
		}
	}
	next := end
	for i, s := range f.record.Shards {
		holder := f.record.member(s.Holder)
		switch w := f.workers[i]; {
		case w != nil:
			s = w.place(f.readTo)
			lag.Shards++
			age(w.queue)
			if w.stranded {
				lag.Waiting++
				lag.Seconds = max(lag.Seconds, uint64(f.knownFor(w.addedTo).Seconds()))
			}
			if w.blind {
				lag.Waiting += uint64(len(w.inherited.Waiting))
				lag.Seconds = max(lag.Seconds, uint64(f.knownFor(w.inherited.first()).Seconds()))
			}
			if w.failing || w.blind {
				lag.Waiting += uint64(len(w.queue))
			}
			for _, key := range w.waiting {
				lag.Waiting += uint64(len(key.entries))
				age(key.entries)
			}
		case holder != nil && !holder.Due && f.afterChosen[i] <= s.Next: // its holder has had nothing to do since it saved
			s.Next = max(s.Next, f.readTo)
		}
		next = min(next, s.first())
	}
	f.sightings = f.sightings[f.firstSighting(next):]
	lag.Next = uint64(next)
	lag.Entries = uint64(end - next)
	return lag
}

// A sighting is a length that the log had at a time. It bounds an entry's age from below, whichever clock is wrong.
type sighting struct {
	end ledger.Position
	at  time.Time
}

const maxSightings = 1024

func (f *feed) noteEnd(end ledger.Position) {
	if n := len(f.sightings); n > 0 && end <= f.sightings[n-1].end {
		return
	}
	if len(f.sightings) == maxSightings {
		for i := range maxSightings / 2 {
			f.sightings[i] = f.sightings[2*i]
		}
		f.sightings = f.sightings[:maxSightings/2]
	}
	f.sightings = append(f.sightings, sighting{end, time.Now()})
}

// firstSighting returns the index of the first that covers a position.
func (f *feed) firstSighting(position ledger.Position) int {
	return sort.Search(len(f.sightings), func(i int) bool { return f.sightings[i].end > position })
}

func (f *feed) knownFor(position ledger.Position) time.Duration {
	if i := f.firstSighting(position); i < len(f.sightings) {
		return time.Since(f.sightings[i].at)
	}
	return 0
}
