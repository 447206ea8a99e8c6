package disclosure

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// No record is dropped to make room. A node bounds its records by refusing the keys that cause too many.
//
// Each key may cause so many bytes of records a second, and each hospital twice that. As the disk runs out the rates fall,
// so that only the busiest keys wait. A keeper that is short of room holds each node's batches to the lower rate too.
// The batches then stay at their own node, which drops none that the keepers lack, and whose disk is guarded in the same way.

const (
	// DefaultKeyBytes is a key's allowance a second. It covers the 10,000 lookups a second that one key may make, each with 400 bytes of user and purpose.
	DefaultKeyBytes = 4 << 20
	keysPerHospital = 2
	// scarceBytes is a key's allowance a second at a node that is short of room: a thousand lookups that name no user.
	scarceBytes = 16 << 10
	// lastBytes is all that a node adds to its records once its disk is exhausted.
	lastBytes = 1 << 20
	// allowanceBurst is how much of its allowance an idle key may spend at once.
	allowanceBurst = 4 * time.Second
)

// ErrBusy refuses an answer whose record the node has no room for just now.
var ErrBusy = errors.New("busy")

var (
	errExhausted = fmt.Errorf("%w: this node's disk has no room for more records of access: use another node", ErrBusy)
	errBacklog   = fmt.Errorf("%w: too many records of access wait for this node's disk: use another node", ErrBusy)
)

// A Payer is the account that a record is charged to. A node can pass calls on in any key's name,
// so those have accounts of their own, and count against that node's hospital.
type Payer struct {
	Key      ledger.Key // the caller's
	Sender   ledger.Key // the same, or the key of the node that passed the call on
	Hospital string     // the sender's. If it is empty, the key alone is charged
}

// allowances is the accounts of keys and hospitals. It keeps nothing about an account that has long been idle.
type allowances struct {
	mu      sync.Mutex
	start   time.Time             // of the buckets' clock
	buckets map[Payer]pace.Bucket // a hospital's own has no keys
	sweepAt time.Duration
}

// now requires the lock.
func (a *allowances) now() time.Duration {
	if a.buckets == nil {
		a.start, a.buckets = time.Now().Add(-allowanceBurst), map[Payer]pace.Bucket{}
	}
	return time.Since(a.start)
}

// check fails while a payer or its hospital is in debt.
func (a *allowances) check(p Payer) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch now := a.now(); {
	case a.buckets[p].Debt(now) > 0:
		return fmt.Errorf("%w: the key has used up its allowance of records of access at this node", ErrBusy)
	case a.buckets[Payer{Hospital: p.Hospital}].Debt(now) > 0:
		return fmt.Errorf("%w: the keys of %s have used up their allowance of records of access at this node", ErrBusy, p.Hospital)
	}
	return nil
}

func (a *allowances) charge(p Payer, bytes, keyBytesPerSecond int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.now()
	if now > a.sweepAt {
		maps.DeleteFunc(a.buckets, func(_ Payer, b pace.Bucket) bool { return b.PaidAt() < now-allowanceBurst })
		a.sweepAt = now + time.Minute
	}
	charge := func(account Payer, perSecond int) {
		bucket := a.buckets[account]
		bucket.Charge(now, pace.TimeFor(float64(bytes), float64(perSecond)), allowanceBurst)
		a.buckets[account] = bucket
	}
	charge(p, keyBytesPerSecond)
	if p.Hospital != "" {
		charge(Payer{Hospital: p.Hospital}, keysPerHospital*keyBytesPerSecond)
	}
}

// Admit must succeed before an answer is noted and given. Its errors wrap [ErrBusy].
func (r *Recorder) Admit(p Payer) error {
	if r.routine.pending.crowded() {
		return errBacklog
	} else if r.exhausted() {
		return errExhausted
	}
	return r.callers.check(p)
}

// charge counts the bytes that a caller's answer has added to the records.
func (r *Recorder) charge(p Payer, bytes int) {
	if bytes == 0 {
		return
	}
	perSecond := r.config.KeyBytes
	if r.shortOfRoom() {
		perSecond = min(perSecond, scarceBytes)
		r.sinceExhausted.Add(int64(bytes))
	}
	r.callers.charge(p, bytes, perSecond)
}

// admitBatches is Admit and charge at a keeper, for some routine batches of one other node.
func (r *Recorder) admitBatches(batches []*batch) error {
	if r.exhausted() {
		return errExhausted
	} else if !r.shortOfRoom() {
		return nil
	}
	node := &batches[0].Node
	p := Payer{node.Key, node.Key, node.Hospital}
	if r.signers.check(p) != nil {
		return fmt.Errorf("%w: this acceptor is short of room, and takes the records of %s only slowly", ErrBusy, node.Name)
	}
	bytes := 0
	for _, b := range batches {
		bytes += ledger.Size(b)
	}
	r.sinceExhausted.Add(int64(bytes))
	r.signers.charge(p, bytes, scarceBytes)
	return nil
}

// shortOfRoom reports whether the disk is full, or the records have outgrown their bound and are about to fill it.
func (r *Recorder) shortOfRoom() bool {
	level := r.config.Room()
	return level >= headroom.Full || level == headroom.Short && r.store.over.Load()
}

// exhausted reports whether the records have had all that they may of an exhausted disk.
func (r *Recorder) exhausted() bool {
	if r.config.Room() < headroom.Exhausted {
		r.sinceExhausted.Store(0)
	}
	return r.sinceExhausted.Load() >= lastBytes
}
