package archiver

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A release drops all that a leaver has. So a leaver that has lost its seat reads its blocks back, oldest first,
// and the leader waits until it has come to those that the acceptors have too.

// leaverPatience is how long a leaver puts off reading what the leader has too. Most releases come sooner, and need none of that.
const leaverPatience = 3 * time.Second

// leaving is how far a leaver has got. All but readBelow belongs to readBeforeLeaving.
type leaving struct {
	readBelow atomic.Uint64
	next      ledger.Height
	since     time.Time
}

// ReadBelow returns the position below which a leaver has read back every entry that it holds. It is cheap.
func (k *Keeper) ReadBelow() ledger.Position { return ledger.Position(k.leaving.readBelow.Load()) }

func (l *leaving) restart() {
	l.next = 0
	l.readBelow.Store(0)
}

func (k *Keeper) readBeforeLeaving(ctx context.Context) time.Duration {
	status, l := k.config.Status(), &k.leaving
	if !status.IsLeaver() || status.Released() || status.Charter.Acceptors.Has(status.Seat) || !status.Membership.HasArchive() {
		l.restart()
		l.since = time.Now()
		if status.Relayed {
			return choreEvery
		}
		return idleTick
	}
	owed := k.owedOf(status, k.config.Copies(), trimmed(status))
	rest := within(owed, disk.Range{Low: l.next, High: status.Committed.Height}).Union(common(owed, k.Damaged()))
	if len(rest) == 0 {
		l.readBelow.Store(math.MaxUint64)
		return idleTick
	}
	if p, err := k.config.Proposal(rest[0].Low); err == nil {
		l.readBelow.Store(uint64(p.First))
	}
	leader := status.Peers[status.Leader.Node]
	if k.Damaged().Has(rest[0].Low) || leader.Alive && k.ReadBelow() >= leader.Holding.Oldest && time.Since(l.since) < leaverPatience {
		return idleTick
	}
	return k.readNextCopies(ctx, status, rest[0])
}

func (k *Keeper) readNextCopies(ctx context.Context, status *paxos.Status, blocks disk.Range) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	// A step drops nothing. With a fresh probe before each, it would never catch up with the acceptors' drops to a slow store.
	if k.checkStore(ctx, status.Membership.Archive, false, false) != nil {
		k.leaving.restart() // it may not come back as it was
		return choreEvery
	}
	next, err := k.readSome(k.config.DropPace.Apply(ctx), status, blocks)
	if err != nil {
		return choreEvery
	}
	k.leaving.next = next
	return 0
}
