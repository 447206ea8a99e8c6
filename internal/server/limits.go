package server

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A resource is something of which a hospital may use only so much at one node.
// Each kind of call is one, so that hung readers never keep a writer out.
type resource int

const (
	connections resource = iota
	appendCalls
	appendStreams
	readCalls
	otherCalls
	bodyBytes        // of calls in progress, append streams aside
	frameBytes       // of streams of entries or packs: the messages that are being read, or worked on
	answerBytes      // that are being written
	owedAnswers      // to the entries of streams, until they have been written
	refusals         // that are being written
	heldPages        // read from the log, and not yet taken by their client
	receipts         // that are being made from a block on disk, or with a whole lineage
	duplicateLookups // that are reading the log
	exports          // Evidence calls that read the disk, or are about to
	ownReads         // that an acceptor takes however many other readers it has
	pageTurns        // pages in the queue for an acceptor's spare link, so that keys take turns there
	pageWork         // pages and receipts that are being unpacked or proved
	reports          // that are being judged, or are about to be
	resources
)

// hospitalLimits keep one hospital from crowding out the others. Each of its
// keys may use half, so that one system gone wrong does not shut out the rest.
var hospitalLimits = [resources]int64{
	connections: 1 << 10,
	appendCalls: 1 << 14,
	readCalls:   1 << 10,
	otherCalls:  1 << 10,
	bodyBytes:   64 << 20,
	frameBytes:  32 << 20,
	answerBytes: 256 << 20,
	owedAnswers: 2 * maxStreamFields, // so that a key has room for any one message
	refusals:    1 << 11,
	ownReads:    16,

	// Each of these can hold some megabytes for as long as its client stalls.
	appendStreams:    128,
	duplicateLookups: 16,
	heldPages:        64,
	receipts:         32,

	// Each of these takes a turn at something that the whole node shares.
	exports:   2,
	reports:   2,
	pageTurns: 2 * readTurns,
	pageWork:  2,
}

// relayShares is how many hospitals' limits one node may use for the calls that it passes on.
const relayShares = 4

// A usage is what is left of the limits of one hospital, or of one key.
type usage [resources]*semaphore.Weighted

// usages holds a usage for each hospital and each key, and for each hospital
// that a node has passed calls on for. Only the root key makes any of these.
type usages struct{ sync.Map }

func (us *usages) of(holder any, halves int64) *usage {
	if u, ok := us.Load(holder); ok {
		return u.(*usage)
	}
	fresh := new(usage)
	for r, limit := range hospitalLimits {
		fresh[r] = semaphore.NewWeighted(limit * halves / 2)
	}
	u, _ := us.LoadOrStore(holder, fresh)
	return u.(*usage)
}

// An allowance is one client's way to one resource.
type allowance struct{ own, hospital *semaphore.Weighted }

func (us *usages) allowance(id enrol.Identity, r resource) allowance {
	return allowance{us.of(id.Key, 1)[r], us.of(id.Hospital, 2)[r]}
}

// A proxiedHospital is a hospital whose calls a node passes on, or with no name, all of them.
type proxiedHospital struct {
	node     ledger.Key
	hospital string
}

// allowance is that of the call that ctx belongs to. One that was passed on counts
// neither against its node's hospital, which any client could then shut out, nor
// against the one that the node names, which any node could.
func (s *server) allowance(ctx context.Context, r resource) allowance {
	id, via := caller(ctx), callOf(ctx).sender
	if id == via {
		return s.usages.allowance(id, r)
	}
	return allowance{s.usages.of(proxiedHospital{via.Key, id.Hospital}, 2)[r], s.usages.of(proxiedHospital{node: via.Key}, 2*relayShares)[r]}
}

// try takes n if both the client and its hospital have that much left.
func (a allowance) try(n int64) bool {
	if !a.own.TryAcquire(n) {
		return false
	}
	if !a.hospital.TryAcquire(n) {
		a.own.Release(n)
		return false
	}
	return true
}

// ownLacks reports whether the client itself, whatever its hospital has, has less than n left.
func (a allowance) ownLacks(n int64) bool {
	if !a.own.TryAcquire(n) {
		return true
	}
	a.own.Release(n)
	return false
}

// await takes one, when there is one.
func (a allowance) await(ctx context.Context) error { return a.awaitMany(ctx, 1) }

func (a allowance) awaitMany(ctx context.Context, n int64) error {
	if a.own.Acquire(ctx, n) != nil {
		return context.Cause(ctx)
	}
	if a.hospital.Acquire(ctx, n) != nil {
		a.own.Release(n)
		return context.Cause(ctx)
	}
	return nil
}

// during holds one while it does some work.
func (a allowance) during(ctx context.Context, work func() error) error {
	if err := a.await(ctx); err != nil {
		return err
	}
	defer a.release(1)
	return work()
}

func (a allowance) release(n int64) {
	a.hospital.Release(n)
	a.own.Release(n)
}
