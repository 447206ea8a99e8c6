package server

import (
	"context"
	"sync/atomic"
)

type outOfScopeKey struct{}

// noteOutOfScope says that a lookup gives a scoped key more than its hospital is owed.
// The recorder then withholds the answer until its record is on the disks of two nodes.
func noteOutOfScope(ctx context.Context) {
	if flag, ok := ctx.Value(outOfScopeKey{}).(*atomic.Bool); ok {
		flag.Store(true)
	}
}
