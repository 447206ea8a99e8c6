package consumer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
)

// All instances of a consumer rely on these, so they belong to the records' version.
const (
	// beat is how often an instance writes while it has work. An idle one writes nothing, and lets its lease run out.
	beat = time.Second
	// leaseTime is how long an instance may deliver after it began to append a record that came into force.
	leaseTime = 2500 * time.Millisecond
	// An instance is taken for dead when it has been silent for deadAfter, and due for answerWithin.
	// Others count from when they saw its record, so its lease has ended by then.
	deadAfter, answerWithin = 3 * time.Second, 2 * time.Second
	// An instance is made due when it has been silent for suspectAfter, and has had work for noticeWithin.
	suspectAfter, noticeWithin = 1500 * time.Millisecond, 500 * time.Millisecond
	// A place that only passes entries over is saved this often, so that the place and its record stay near the log's end.
	saveEvery, saveEveryEntries = 10 * time.Second, 10_000
)

const (
	tick = 100 * time.Millisecond
	// An instance looks for new records this often while any is due, once a beat while it has a peer, and this often otherwise. Its reader sees most of them sooner.
	busyPoll, idlePoll = 250 * time.Millisecond, 5 * time.Second
	// After it takes over, an instance frees no shard for as long as a peer's death could go unnoticed. One in a crash loop joins again and again.
	shareAfter = deadAfter + answerWithin
	// An instance that has made no lookup for so long cannot reach the log.
	outOfTouchAfter = 3 * idlePoll
	// An orderly stop waits so long for the deliveries in progress, which is what a webhook or a listener may take, and then for the last record.
	finishWithin, leaveWithin = 30 * time.Second, 3 * time.Second

	minBackoff, maxBackoff = 50 * time.Millisecond, 2 * time.Second
	idLetters              = 10
)

// An instance decides what to write in the consumer's records, and has its feed deliver the shards that they give it.
type instance struct {
	Config
	store
	id    string
	feed  *feed
	touch atomic.Pointer[touch]

	peers      map[string]peer
	tookOverAt time.Time // when a peer last died, or this instance was given more than its share
	lookedAt   time.Time
	wroteAt    time.Time // when it began to append its last record that came into force

	// The revision that it last tried to write, and when it first did: any of the tries may be the one that lands.
	tried   uint64
	triedAt time.Time
}

// A peer is another instance, with the times at which this one saw it change.
type peer struct {
	member
	wroteAt, dueAt, idleAt time.Time
}

func run(ctx context.Context, l log, config Config, open Opener) error {
	if err := config.Check(); err != nil {
		return err
	}
	in := &instance{Config: config, store: newStore(l, config.Name), id: rand.Text()[:idLetters]}
	in.Filter = in.Filter.sorted()
	in.Logger = cmp.Or(in.Logger, slog.New(slog.DiscardHandler)).With("consumer", in.Name, "instance", in.id)
	if in.OnLag != nil {
		defer in.reportLag(ctx)()
	}
	err := retry(ctx, in.Logger, in.begin)
	if err == nil {
		err = in.serve(ctx, open)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// retry waits out the log's passing failures.
func retry(ctx context.Context, logger *slog.Logger, try func(context.Context) error) error {
	backoff := pace.NewBackoff(minBackoff, busyPoll)
	for {
		err := try(ctx)
		if err == nil || ctx.Err() != nil || !passing(err) {
			return err
		}
		logger.Warn("cannot reach the log", "error", err)
		await.Sleep(ctx, backoff.Next())
	}
}

func (in *instance) serve(ctx context.Context, open Opener) error {
	in.Shards = cmp.Or(in.Shards, len(in.current.Shards))
	in.feed = newFeed(in.log, &in.Config, open, in.asOf.Position)
	group, running := errgroup.WithContext(context.WithoutCancel(ctx))
	group.Go(func() error {
		select {
		case <-ctx.Done():
			in.feed.stop() // while the lease is still being renewed
		case <-running.Done():
		}
		return ctx.Err()
	})
	group.Go(func() error { return retry(running, in.Logger, in.coordinate) })
	group.Go(func() error { return retry(running, in.Logger, in.feed.follow) })
	group.Go(func() error { return in.feed.watchRetention(running) })
	err := group.Wait()
	in.feed.stop()
	if ctx.Err() != nil {
		if err := in.leave(context.WithoutCancel(ctx)); err != nil {
			in.Logger.Warn("the place was not saved, so the last entries will be delivered again", "error", err)
		}
	}
	return err
}

// coordinate writes a record whenever one is called for.
func (in *instance) coordinate(ctx context.Context) error {
	for ctx.Err() == nil {
		if in.shouldLook() {
			if err := in.look(ctx); err != nil {
				return err
			}
			for next := in.plan(); next != nil; next = in.plan() {
				if err := in.write(ctx, next); err != nil {
					return err
				}
			}
		}
		select {
		case <-in.feed.attention:
		case <-time.After(tick):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (in *instance) shouldLook() bool {
	poll := idlePoll
	if len(in.peers) > 0 {
		poll = beat
	}
	for _, m := range in.current.Instances {
		if m.Due {
			poll = busyPoll
		}
	}
	return time.Since(in.lookedAt) >= poll || in.feed.hasRecordFrom(in.asOf.Position) || in.plan() != nil
}

func (in *instance) write(ctx context.Context, next *record) error {
	if in.tried != next.Revision {
		in.tried = next.Revision
		in.triedAt = time.Now()
	}
	if err := in.log.append(ctx, in.key, next.encode()); err != nil {
		return err
	}
	return in.look(ctx)
}

// look reads the new records, and acts on the one in force.
func (in *instance) look(ctx context.Context) error {
	if err := in.refresh(ctx); err != nil {
		return err
	}
	if err := in.checkSettings(); err != nil {
		return err
	}
	r := &in.current
	in.lookedAt = time.Now()
	in.touch.Store(&touch{in.lookedAt, in.feed})
	in.notePeers()
	if gained := in.feed.hold(ctx, r, in.id, in.asOf); gained && r.member(in.id) != nil && r.surplus(in.id) > 0 {
		in.tookOverAt = in.lookedAt
	}
	if r.member(in.id) != nil && time.Since(in.tookOverAt) >= shareAfter {
		in.feed.drain(r.surplus(in.id))
	}
	if me := r.member(in.id); me != nil && me.Wrote == in.tried {
		in.wroteAt = in.triedAt
		in.feed.lease.extend(in.wroteAt.Add(leaseTime))
	}
	return nil
}

// checkSettings fails if this instance would not deliver all that the record in force asks for.
func (in *instance) checkSettings() error {
	switch r := &in.current; {
	case r.Reads == readsLog && in.log.Scoped():
		return fmt.Errorf("%w: the consumer %s delivers from the whole log, and has reached position %d. This key is scoped, and would leave entries out: "+
			"use a key for the whole log, or a new name", client.ErrInvalid, in.Name, r.first())
	case r.Filter != in.feed.filterHash:
		return fmt.Errorf("%w: the consumer %s has another filter, with which it has reached position %d from %d: give that filter, or use a new name",
			client.ErrInvalid, in.Name, r.first(), r.From)
	case len(r.Shards) != in.Shards:
		return fmt.Errorf("%w: the consumer %s has %d shards and not %d: keep the settings that it began with, or use a new name",
			client.ErrInvalid, in.Name, len(r.Shards), in.Shards)
	}
	return in.checkVariant()
}

// checkVariant fails once an instance with another variant has shown that it is alive, unless that one joined later and will itself end.
func (in *instance) checkVariant() error {
	later := false
	for _, m := range in.current.Instances {
		p, known := in.peers[m.ID]
		switch {
		case m.ID == in.id:
			later = true
		case later && (!m.blindToVariants || in.Variant == ""):
		case known && m.Wrote != p.Wrote && m.Variant != "" && m.Variant != in.Variant:
			return fmt.Errorf("%w: an instance of the consumer %s runs %s, and this one %s: stop all before you change that", client.ErrInvalid, in.Name, m.Variant, in.Variant)
		}
	}
	return nil
}

func (in *instance) notePeers() {
	peers := map[string]peer{}
	for _, m := range in.current.Instances {
		p := in.peers[m.ID]
		switch {
		case m.ID == in.id:
			continue
		case p.Wrote != m.Wrote:
			p = peer{m, in.lookedAt, in.lookedAt, in.lookedAt}
		case p.Due != m.Due:
			p.member = m
			p.dueAt = in.lookedAt
		}
		peers[m.ID] = p
	}
	for id, p := range in.peers {
		if _, stays := peers[id]; !stays && in.lookedAt.Sub(p.wroteAt) >= deadAfter {
			in.tookOverAt = in.lookedAt
		}
	}
	in.peers = peers
}

// plan returns the record to write now, or nil.
func (in *instance) plan() *record {
	next := in.current.successor(in.asOf)
	next.readWith(in.log.Scoped(), in.PresumeScoped && in.current.Revision > 0)
	needed := in.judgePeers(next)
	if next.member(in.id) == nil {
		needed = true
		for i := range next.Instances { // this instance has not read what they may have left undone
			next.Instances[i].Due = true
		}
		next.Instances = append(next.Instances, member{ID: in.id})
	}
	me := next.member(in.id)
	progress := in.feed.report(next, in.at)
	handedOver := in.feed.handOver(next, in.id)
	silent := time.Since(in.wroteAt)
	switch {
	case needed, handedOver, progress.released:
	case silent >= beat && (me.Due || progress.pressing):
	case silent >= saveEvery && progress.passed:
	default:
		return nil
	}
	me.Wrote, me.Variant = next.Revision, in.Variant
	me.Due = progress.busy
	next.rescue(me)
	next.assign()
	return next
}

// judgePeers removes the dead from a record. If any peer is suspect, it makes all silent ones due,
// so that the suspect's shards do not go to a standby that has died unnoticed.
func (in *instance) judgePeers(next *record) (changed bool) {
	now := time.Now()
	suspicion := false
	for id, p := range in.peers {
		if !in.feed.hasWorkFor(id) {
			p.idleAt = now
			in.peers[id] = p
		}
		if now.Sub(p.wroteAt) >= suspectAfter && (p.Due || now.Sub(p.idleAt) >= noticeWithin) {
			suspicion = true
		}
	}
	for id, p := range in.peers {
		switch silent := now.Sub(p.wroteAt); {
		case p.Due && silent >= deadAfter && now.Sub(p.dueAt) >= answerWithin:
			next.remove(id)
			changed = true
		case suspicion && !p.Due && silent >= suspectAfter:
			next.member(id).Due = true
			changed = true
		}
	}
	return changed
}

// leave saves the places of a feed that has stopped, and gives its shards to the others.
func (in *instance) leave(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaveWithin)
	defer cancel()
	return retry(ctx, in.Logger, func(ctx context.Context) error {
		for {
			if err := in.refresh(ctx); err != nil || in.current.member(in.id) == nil {
				return err
			}
			if err := in.checkSettings(); err != nil {
				return err
			}
			next := in.current.successor(in.asOf)
			in.feed.report(next, in.at)
			next.remove(in.id)
			next.assign()
			if err := in.log.append(ctx, in.key, next.encode()); err != nil {
				return err
			}
		}
	})
}
