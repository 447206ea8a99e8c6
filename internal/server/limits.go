package server

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/quota"
	"example.com/kestrel/ledger"
)

// A resource is something of which a hospital may use only so much at one node.
// Each kind of call is one, so that hung readers never keep a writer out.
type resource int

const (
	connections resource = iota
	appendCalls
	appendStreams
	packStreams
	readCalls
	otherCalls
	bodyBytes        // of calls in progress, append streams aside
	frameBytes       // of streams of entries or packs: the messages that are being read, or worked on
	unreadBytes      // of streams of entries: what has arrived behind those messages
	turnedAway       // connections that are kept only to be told that there is no place
	answerBytes      // that are being written
	owedAnswers      // to the entries of streams, until they have been written
	refusals         // that are being written
	heldPages        // read from the log, and not yet taken by their client
	lookupCalls      // in progress
	farLookupCalls   // of those, the ones that read the archive or wait to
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
	// One key can run 2,000 Go clients. Each has two connections and a stream at its hospital's node, or else one of each at every acceptor.
	connections:   10 << 10,
	appendStreams: 5 << 10,
	packStreams:   5 << 10,
	turnedAway:    256,

	appendCalls: 1 << 14,
	readCalls:   1 << 10,
	otherCalls:  1 << 10,
	bodyBytes:   64 << 20,
	frameBytes:  32 << 20,
	unreadBytes: 128 << 20,
	answerBytes: 128 << 20,
	owedAnswers: 2 * maxStreamFields, // so that a key has room for any one message
	refusals:    1 << 11,
	ownReads:    16,

	// A key is told that lookups must wait before it is told that it has too many reads, which would send its clients to other nodes.
	lookupCalls:    768,
	farLookupCalls: 256,

	// Each of these can hold some megabytes for as long as its client stalls.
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

// resourceNames has the resources for want of which a call is refused, as the refusal names them.
var resourceNames = [resources]string{
	connections:   "connections",
	appendCalls:   "appends in progress",
	appendStreams: "streams of entries",
	packStreams:   "pack streams",
	readCalls:     "reads in progress",
	otherCalls:    "calls in progress",
	bodyBytes:     "bytes of requests in progress",
	unreadBytes:   "bytes that wait on streams",
	answerBytes:   "bytes of unread answers",
}

// A scope says whose limit is reached.
type scope int

const (
	ofKey scope = iota
	ofHospital
	ofNode // the node's memory, or the share of it that one key or hospital may have
	ofFiles
)

// A limitError is a refusal for a limit. It wraps errBusy.
type limitError struct {
	resource resource
	scope    scope
}

// The quotas hold each caller to its share of the node's memory, streams and rates.
type quotas struct {
	*host

	usages *usages
	meters meters
	noisy  *budget.Noisy
}

func (e *limitError) Unwrap() error { return errBusy }

func (e *limitError) Error() string {
	whose := [...]string{
		ofKey:      "the key is at this node's limit on",
		ofHospital: "the hospital is at this node's limit on",
		ofNode:     "this node's limits.memory_bytes leaves the caller no room for more",
		ofFiles:    "this node's limit on open files leaves no room for more",
	}
	return fmt.Sprintf("%v: %s %s", errBusy, whose[e.scope], resourceNames[e.resource])
}

// A usage is what one hospital, or one key, has left of its limits, and what it holds of the node's memory.
type usage struct {
	left [resources]*semaphore.Weighted
	held [parts]quota.Account
}

// usages holds a usage for each hospital and each key, and for each hospital
// that a node has passed calls on for. Only the root key makes any of these.
type usages struct {
	limits  [resources]int64 // of a hospital
	pools   [parts]*quota.Pool
	holders sync.Map
}

func newUsages(memoryBytes int64) *usages {
	return &usages{limits: hospitalLimits, pools: newPools(memoryBytes)}
}

// nodesOf stands for a hospital's nodes. Their limits are apart from those of its clients, so that no client can keep a node's packer out.
type nodesOf string

func (us *usages) of(holder any, halves int64) *usage {
	if u, ok := us.holders.Load(holder); ok {
		return u.(*usage)
	}
	fresh := new(usage)
	for r, limit := range us.limits {
		fresh.left[r] = semaphore.NewWeighted(limit * halves / 2)
	}
	if _, nodes := holder.(nodesOf); nodes {
		for p := range fresh.held {
			fresh.held[p].Exempt = nodeExemptBytes
		}
	}
	u, _ := us.holders.LoadOrStore(holder, fresh)
	return u.(*usage)
}

// An allowance is one client's way to one resource.
type allowance struct {
	resource      resource
	own, hospital *semaphore.Weighted
	memory        quota.Claim
}

func (us *usages) allowance(id enrol.Identity, r resource) allowance {
	if id.Node {
		return us.within(us.of(id.Key, 1), us.of(nodesOf(id.Hospital), 2), r)
	}
	return us.within(us.of(id.Key, 1), us.of(id.Hospital, 2), r)
}

func (us *usages) within(own, hospital *usage, r resource) allowance {
	p := weights[r].part
	return allowance{r, own.left[r], hospital.left[r], quota.Claim{Pool: us.pools[p], Member: &own.held[p], Group: &hospital.held[p]}}
}

// A proxiedHospital is a hospital whose calls a node passes on, or with no name, all of them.
type proxiedHospital struct {
	node     ledger.Key
	hospital string
}

// allowance is that of the call that ctx belongs to. One that was passed on counts
// neither against its node's hospital, which any client could then shut out, nor
// against the one that the node names, which any node could.
func (s *quotas) allowance(ctx context.Context, r resource) allowance {
	id, via := caller(ctx), callOf(ctx).sender
	if id == via {
		return s.usages.allowance(id, r)
	}
	us := s.usages
	return us.within(us.of(proxiedHospital{via.Key, id.Hospital}, 2), us.of(proxiedHospital{node: via.Key}, 2*relayShares), r)
}

// weight is the memory that n count for. An answer that is larger than a key's share of a small node counts as that share.
func (a allowance) weight(n int64) int64 {
	return min(n*weights[a.resource].bytes, a.memory.Pool.Most())
}

// take takes n if the client, its hospital and the node all have that much left. Otherwise it says which has not.
func (a allowance) take(n int64) *limitError {
	if !a.own.TryAcquire(n) {
		return &limitError{a.resource, ofKey}
	}
	if !a.hospital.TryAcquire(n) {
		a.own.Release(n)
		return &limitError{a.resource, ofHospital}
	}
	if bytes := a.weight(n); bytes > 0 && !a.memory.Try(bytes) {
		a.releaseCounts(n)
		return &limitError{a.resource, ofNode}
	}
	return nil
}

func (a allowance) try(n int64) bool { return a.take(n) == nil }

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
	if bytes := a.weight(n); bytes > 0 && a.memory.Take(ctx, bytes) != nil {
		a.releaseCounts(n)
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
	if bytes := a.weight(n); bytes > 0 {
		a.memory.Free(bytes)
	}
	a.releaseCounts(n)
}

func (a allowance) releaseCounts(n int64) {
	a.hospital.Release(n)
	a.own.Release(n)
}
