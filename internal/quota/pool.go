package quota

import (
	"context"
	"slices"
	"sync"
)

// reserves is how many groups a pool keeps a reserve for: one for each hospital of a full consortium.
// If more groups than this are active at once, the reserves go to those that ask first.
const reserves = 64

// A Pool bounds the memory that all its groups hold together. Each group has a reserve that no other can take. Beyond that it draws on
// the common part, of which one group may have two thirds, and one member of a group half. It is safe for concurrent use.
type Pool struct {
	reserveBytes, commonBytes int64

	mu               sync.Mutex
	reserved, common int64     // taken
	waiters          []*waiter // oldest first
}

// NewPool returns a pool of so many bytes, of which reservedBytes are divided into reserves.
func NewPool(bytes, reservedBytes int64) *Pool {
	return &Pool{reserveBytes: reservedBytes / reserves, commonBytes: bytes - reservedBytes}
}

// An Account is what one group, or one member, holds of one pool. The zero value holds nothing.
type Account struct {
	// Exempt is how many bytes a group may hold before the pool counts any.
	Exempt int64

	held int64 // guarded by the pool's lock
}

// A Claim is one member's way to a pool.
type Claim struct {
	Pool          *Pool
	Member, Group *Account
}

type waiter struct {
	Claim
	bytes   int64
	granted chan struct{}
}

// Most is the most that a member can be sure to get, once all others have given theirs back.
func (p *Pool) Most() int64 { return p.commonBytes / 2 }

// Try takes bytes if there is room now.
func (c Claim) Try(bytes int64) bool {
	c.Pool.mu.Lock()
	defer c.Pool.mu.Unlock()
	return c.add(bytes)
}

// Take waits until there is room, or until ctx ends. A member that waits holds up no other.
func (c Claim) Take(ctx context.Context, bytes int64) error {
	p := c.Pool
	p.mu.Lock()
	if c.add(bytes) {
		p.mu.Unlock()
		return nil
	}
	w := &waiter{c, bytes, make(chan struct{})}
	p.waiters = append(p.waiters, w)
	p.mu.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.waiters, w)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	p.waiters = slices.Delete(p.waiters, i, i+1)
	return context.Cause(ctx)
}

// Free gives bytes back.
func (c Claim) Free(bytes int64) {
	p := c.Pool
	p.mu.Lock()
	defer p.mu.Unlock()
	c.add(-bytes)
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		fits := w.add(w.bytes)
		if fits {
			close(w.granted)
		}
		return fits
	})
}

// add changes what the claim holds, unless that would take it past a limit. The caller holds the pool's lock.
func (c Claim) add(bytes int64) bool {
	p := c.Pool
	oldReserved, oldCommon := c.split(c.Group.held)
	newReserved, newCommon := c.split(c.Group.held + bytes)
	_, memberCommon := c.split(c.Member.held + bytes)
	reserved := p.reserved + newReserved - oldReserved
	common := p.common + newCommon - oldCommon
	switch {
	case reserved+common > reserves*p.reserveBytes+p.commonBytes, common > p.commonBytes:
		return false
	case newCommon > p.commonBytes*2/3, memberCommon > p.Most():
		return false
	}
	p.reserved, p.common = reserved, common
	c.Group.held += bytes
	c.Member.held += bytes
	return true
}

// split says how much of a holding comes from the group's reserve, and how much from the common part.
func (c Claim) split(held int64) (reserved, common int64) {
	counted := max(0, held-c.Group.Exempt)
	reserved = min(counted, c.Pool.reserveBytes)
	return reserved, counted - reserved
}
