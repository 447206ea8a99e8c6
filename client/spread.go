package client

import (
	"context"
	"sync"
)

// gateways counts the append streams that this process has to each address. A
// gateway sends all that it takes to every acceptor, so two busy clients that
// chose the same one by chance would wait for its link while others stood idle.
var gateways = usage{count: map[string]int{}}

type usage struct {
	mu    sync.Mutex
	count map[string]int
}

func (u *usage) users(address string) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.count[address]
}

// use counts a stream until ctx ends.
func (u *usage) use(ctx context.Context, address string) {
	add := func(n int) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.count[address] += n
		if u.count[address] == 0 {
			delete(u.count, address)
		}
	}
	add(1)
	context.AfterFunc(ctx, func() { add(-1) })
}
