package server

import (
	"example.com/kestrel/internal/quota"
)

// Half of a node's memory is for its clients. The rest is for the log's own queues, which have fixed bounds, and for garbage.
// The clients' half is divided by use, so that no use waits for another: stalled readers never keep a writer out.

// A part is one use of the clients' memory.
type part int

const (
	openPart    part = iota // connections, streams and calls
	requestPart             // requests that are being read or worked on
	unreadPart              // what HTTP/2 has taken in for streams that are pushed back
	pagePart                // what has been read from the log
	answerPart              // answers that are being written
	refusalPart             // so that a full node can still say that it is full
	parts
)

// partSizes gives each part's reserves for all hospitals together, and its share of what the reserves leave.
// The reserves do not shrink with the node: each must hold a hospital's page, or its largest entry in JSON.
var partSizes = [parts]struct{ reservedBytes, shares int64 }{
	openPart:    {256 << 20, 24},
	requestPart: {160 << 20, 5},
	unreadPart:  {0, 4},
	pagePart:    {128 << 20, 4},
	answerPart:  {128 << 20, 4},
	refusalPart: {16 << 20, 1},
}

const (
	// nodeExemptBytes of each part are there for a hospital's nodes whatever clients hold. It covers two packers' largest frames.
	nodeExemptBytes = 8 << 20
)

// weights gives the memory that one of each resource stands for. A resource with no weight has a bound for the whole node elsewhere.
var weights = [resources]struct {
	part  part
	bytes int64
}{
	connections:      {openPart, 48 << 10},
	appendStreams:    {openPart, 48 << 10},
	packStreams:      {openPart, 80 << 10}, // with its connection
	appendCalls:      {openPart, 32 << 10},
	readCalls:        {openPart, 32 << 10},
	otherCalls:       {openPart, 32 << 10},
	bodyBytes:        {requestPart, 1},
	frameBytes:       {requestPart, 1},
	duplicateLookups: {requestPart, 512 << 10},
	unreadBytes:      {unreadPart, 1},
	heldPages:        {pagePart, 2 * pageBytes},
	receipts:         {pagePart, 512 << 10},
	answerBytes:      {answerPart, 1},
	refusals:         {refusalPart, 16 << 10},
	turnedAway:       {refusalPart, 48 << 10},
}

func newPools(memoryBytes int64) (pools [parts]*quota.Pool) {
	common, shares := memoryBytes/2, int64(0)
	for _, size := range partSizes {
		common -= size.reservedBytes
		shares += size.shares
	}
	for p, size := range partSizes {
		pools[p] = quota.NewPool(size.reservedBytes+common/shares*size.shares, size.reservedBytes)
	}
	return pools
}
