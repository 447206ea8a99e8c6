package holder

import (
	"context"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/ledger"
)

// A sender decides how long its packs stay unlisted: it can offer one that nobody holds, or have one forwarded to nobody.
// So each sender has an account of its own for such packs, and a full account holds up no other sender.
const (
	// maxOfferedBytes bounds the offers that are neither listed nor expired. It holds a packer's whole window.
	maxOfferedBytes = 8 << 20
	// An offer counts as its summary and these. The leader keeps each summary decoded, and looks through all offers for each block.
	offerOverheadBytes = 32 << 10
	decodedEntryBytes  = 64

	// maxForwardedBytes bounds the bodies that are kept for forwarding until they are listed or expired.
	maxForwardedBytes = 24 << 20
)

// A Sender is whom a stream's packs count against.
type Sender struct {
	Key      ledger.Key // of the connection
	Via      Via
	Hospital string // whose share of the quota the packs take

	OverLimit func(limit string) // may be nil; must not block
}

// A Via says whose packs a connection carries. A node can claim to pass on any client's packs, so they never
// count against that client. Nor do they count against the node's own, or any client could stop the node's hospital.
type Via int

const (
	Direct         Via = iota // the key's own
	ForOwnClient              // those of a client of the node's hospital
	ForOtherClient            // those of another hospital's client
)

type accountID struct {
	key ledger.Key
	via Via
}

// An account is kept for good. Only the root key can add to the keys that there are.
type account struct {
	turn      *semaphore.Weighted // so that a sender keeps one processor busy at most, however many streams it has
	forwarded *semaphore.Weighted
	offered   int // guarded by the holder's lock
}

func (h *Holder) accountOf(from Sender) *account {
	fresh := &account{turn: semaphore.NewWeighted(1), forwarded: semaphore.NewWeighted(maxForwardedBytes)}
	a, _ := h.accounts.LoadOrStore(accountID{from.Key, from.Via}, fresh)
	return a.(*account)
}

// inTurn does work when no other stream of the sender is doing any.
func (a *account) inTurn(ctx context.Context, work func() error) error {
	if a.turn.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer a.turn.Release(1)
	return work()
}

func offerCost(p *ledger.Pack) int {
	return len(p.Summary) + offerOverheadBytes + decodedEntryBytes*int(p.Count)
}
