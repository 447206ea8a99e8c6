// Package consumer delivers a Kestrel log to another system, and keeps its place in the log itself.
//
// A consumer has a name, which belongs to a hospital, a filter, and a fixed number of shards of keys.
// Each call of [Run] is one instance. The instances share the shards, and take over from one that fails.
//
// Each key's entries are delivered in order, and at least once. After a failure some come again, under the same [ID].
// Neither key of a link goes past it until both have reached it: see [Lease.Link].
// A receiver that ignores the ids that it has had sees each entry once, in its key's order.
//
// docs/use/consumers.md has the format of the consumer's records, and the rules that every instance follows.
package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	// DefaultShards is how many shards a new consumer has, unless [Config.Shards] says otherwise.
	DefaultShards = 16
	// MaxShards bounds the size of a record.
	MaxShards = 256
)

// A Config describes one instance. All instances of a consumer need the same Name and Filter.
// Once one has had a key for the whole log, none may have a scoped key.
type Config struct {
	Name   string // 1 to 64 letters, digits, dots, hyphens and underscores
	Filter Filter
	Shards int             // 0 takes the number that the consumer has, or DefaultShards for a new one
	From   ledger.Position // where a new consumer begins
	// FromEra is the era in which From was chosen. A restore can lose all of a consumer's records, and give that position to another entry.
	FromEra uint64
	// New says that the consumer has never run. It is needed where the log cannot show that: if its index does not reach position 0.
	// Set it for the first start only, or a consumer whose record is out of reach begins again at From.
	New bool

	// PresumeScoped is for a sink that relies on [Lease.From]. A record of release 0a5b7b2 does not say whether a scoped key
	// passed over entries, and is then taken to say so.
	PresumeScoped bool

	// InOrder is for a sink that takes all before its last entry for delivered. It gets each shard in the log's order,
	// so the whole shard waits behind an entry that is refused, or that another instance has left waiting. It waits for no link's other key.
	InOrder bool

	// Variant, if set, names a choice of entries that may change between runs, and not between instances that run together.
	Variant string

	// OnCreate, if set, is called before a new consumer is recorded. An error ends Run, and leaves the name free.
	OnCreate func(context.Context) error
	// TakeOver, if set, is asked where a new consumer begins, instead of From.
	// It returns the positions that an earlier reader has delivered: from first, and before next.
	TakeOver func(context.Context) (first, next ledger.Position, _ error)
	// OnEra, if set, is called before the consumer goes on in a restored log. Entries that it delivered
	// from the given position on may be lost. An error ends Run, and the next instance is asked again.
	OnEra func(era uint64, from ledger.Position) error
	// OnLag, if set, is called once a second.
	OnLag func(Lag)
	// Logger, if set, is told of failures, and of shards that change hands. It is told no key or payload.
	Logger *slog.Logger
}

// Lag says how far a consumer is behind the log, as one instance sees it.
type Lag struct {
	Next      uint64 `json:"next_position"` // every chosen entry before it is delivered, in all shards
	Entries   uint64 `json:"lag_entries"`   // from there to the last known end of the log, chosen or not
	Seconds   uint64 `json:"lag_s"`         // the age of the oldest entry that this instance has read and not delivered
	Shards    uint64 `json:"shards"`        // that this instance holds
	Waiting   uint64 `json:"waiting"`       // entries that its sinks have not taken, and those behind them
	Delivered uint64 `json:"delivered"`     // by this instance
	// OutOfTouch says that the instance cannot reach the log. Seconds is then at least the time since it last did, as an order may be that old.
	OutOfTouch bool `json:"out_of_touch,omitempty"`
}

var validName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Check returns [client.ErrInvalid] for settings that no log accepts.
func (c *Config) Check() error {
	switch {
	case !validName.MatchString(c.Name):
		return fmt.Errorf("%w: a consumer's name has 1 to 64 letters, digits, dots, hyphens and underscores", client.ErrInvalid)
	case c.Shards < 0 || c.Shards > MaxShards:
		return fmt.Errorf("%w: a consumer has 1 to %d shards", client.ErrInvalid, MaxShards)
	}
	return c.Filter.check()
}

// Run is one instance of a consumer of the client's hospital. The client must be able to read and to write.
// It waits out failures of the log and of the sinks. When ctx ends, it saves its place, hands its shards over and returns nil.
//
// A restore ends the client, and so Run, with [client.ErrNewEra]. Dial and run again: nothing that is in the restored log is missed.
func Run(ctx context.Context, c *client.Client, config Config, open Opener) error {
	return run(ctx, &clientLog{Client: c}, config, open)
}

// ID names an entry. It is the same whenever the entry is delivered, and no other entry has it, in any era.
func ID(e *client.Entry) string { return fmt.Sprintf("%d-%x", e.Position, e.Block[:8]) }

// A Lease is one instance's hold on one shard.
type Lease struct {
	Shard  int
	Shards int // how many the consumer has
	// Fence rises whenever the shard changes hands. A receiver may refuse a lower one than it has seen for the shard.
	Fence uint64
	Era   uint64          // rises when the log is restored, which may lose entries that were delivered
	From  ledger.Position // where the consumer began, or after the last entry that it has left out though its filter chose it
	First bool            // no sink of the shard has been opened before this one

	clock  *leaseClock
	worker *worker
}

// Check is for a sink that waits before it sends, given the context of its delivery. It fails if the sink may no longer send, or its shard is stopping.
// Unlike the context alone, it is up to date in a process that has just been paused.
func (l Lease) Check(ctx context.Context) error {
	if term, _ := l.clock.current(); term == nil {
		return errLapsed
	}
	if l.worker != nil && l.worker.working.Err() != nil {
		return cmp.Or(context.Cause(ctx), errStopping)
	}
	return context.Cause(ctx)
}

// LeftOut is for a sink that has passed over entries before a position, and has not had them all. The consumer's records then say so.
func (l Lease) LeftOut(before ledger.Position) {
	if l.worker != nil {
		l.worker.feed.noteSkipped(before)
	}
}

// An Opener makes the sink of one shard. It is called again after that sink has failed.
type Opener func(context.Context, Lease) (Sink, error)

// A Sink takes one shard's entries. It is used by one goroutine, and the sinks of different shards at once.
type Sink interface {
	// Deliver takes one or more of the first entries for good, and returns how many. If it fails, they come again.
	// The lease is checked before each call, and ctx ends with it. The slice is reused afterwards, so copy the entries to keep.
	Deliver(ctx context.Context, entries []client.Entry) (int, error)
	Close()
}

// ErrRefused is wrapped by a sink that cannot take the first entry now, and may take others. That entry is tried again,
// and only its key's later entries wait. After any other error the whole shard waits.
var ErrRefused = errors.New("the entry was refused")

// Each returns sinks that hand over one entry at a time. The function is called for different shards at once.
func Each(deliver func(context.Context, Lease, *client.Entry) error) Opener {
	return func(_ context.Context, lease Lease) (Sink, error) { return each{lease, deliver}, nil }
}

type each struct {
	lease   Lease
	deliver func(context.Context, Lease, *client.Entry) error
}

func (s each) Deliver(ctx context.Context, entries []client.Entry) (int, error) {
	first := entries[0] // the function may keep it
	return 1, s.deliver(ctx, s.lease, &first)
}

func (each) Close() {}
