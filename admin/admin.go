// Package admin is what an operator sees of a cluster and can do to it: its status and health,
// advice, changes of members, and vouches. To get an [Operator], connect with package client.
package admin

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

// An Operator watches and changes a cluster. The Client of package client is one, and documents each call.
type Operator interface {
	Status(ctx context.Context) (*Status, error)
	Actions(ctx context.Context) (actions []Action, forgotten uint64, _ error)
	Replace(ctx context.Context, swaps []Swap, report func(Progress)) (Progress, error)
	Add(ctx context.Context, names []string, report func(Progress)) (Progress, error)
	Remove(ctx context.Context, names []string, report func(Progress)) (Progress, error)
	Cancel(ctx context.Context, name string) error
	Revoke(ctx context.Context, key ledger.Key) (seconded bool, _ error)
	Waive(ctx context.Context, name string) (seconded bool, _ error)
	Upgrade(ctx context.Context, to ledger.Protocol) (switched bool, _ error)
	ShutOut(ctx context.Context, key ledger.Key, lasts time.Duration) (*ShutOut, error)
	Vouch(ctx context.Context, names ...string) (vouched bool, _ error)
}
