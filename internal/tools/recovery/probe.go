package recovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// probeTimeout is long enough for an election.
const probeTimeout = 5 * time.Second

// ErrAlive reports a log that needs no recovery, or that has more than the survivors show.
var ErrAlive = errors.New("the old log is still running")

// Members returns the members that any survivor knows of, at the base or beyond it. A node that has moved may come more than once.
func (s *Survivors) Members(ctx context.Context, d *Draft) ([]state.Member, error) {
	members := slices.Clone(d.Membership.Members)
	if s.Top.Height <= d.Base().Height {
		return members, nil
	}
	starts, err := s.snapshots(ctx)
	if err != nil {
		return nil, err
	}
	s.declaring = true // outlines are enough
	for _, start := range starts {
		end, err := s.replay(ctx, start)
		if err != nil {
			return nil, err
		}
		if end.Height > 0 {
			members = append(members, end.membership.Members...)
		}
		if end.Height >= s.Top.Height || start.height <= d.Base().Height {
			break
		}
	}
	return members, nil
}

// Probe does its best to show that the old log can commit nothing, and that none of the named nodes that can be reached
// holds more than the survivors' top. It returns those that answered. Silence proves nothing: this machine may be cut off.
func Probe(ctx context.Context, profile *client.Profile, nodes []string, top ledger.Height) (answered []string, _ error) {
	dial := func(node string) (*client.Client, error) {
		return client.Dial(ctx, profile, client.Options{Node: node, Timeout: probeTimeout})
	}
	if !anyListens(ctx, profile) {
		return nil, ctx.Err()
	}
	var mu sync.Mutex
	var ahead []string
	var committed error
	var probes sync.WaitGroup
	for _, node := range nodes {
		probes.Go(func() {
			c, err := dial(node)
			if err != nil {
				return
			}
			defer c.Close()
			var freshErr error
			var asking sync.WaitGroup
			asking.Go(func() { _, freshErr = c.Head(ctx) })
			status, err := c.Status(ctx)
			asking.Wait()
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, node)
			if freshErr == nil {
				committed = fmt.Errorf("%w: it has just committed a block, by way of %s. Replace its dead members instead, or stop every node", ErrAlive, node)
			} else if err == nil && status.Height > top {
				ahead = append(ahead, node)
			}
		})
	}
	probes.Wait()
	slices.Sort(answered)
	slices.Sort(ahead)
	if committed == nil && len(ahead) > 0 {
		committed = fmt.Errorf("%w: %s may hold more than block %d. Stop each and add its data folder, or pass over it with --despite",
			ErrAlive, strings.Join(ahead, ", "), top)
	}
	return answered, errors.Join(committed, ctx.Err())
}

// anyListens spares the wait when every address refuses a connection, as it does when the nodes are stopped.
func anyListens(ctx context.Context, profile *client.Profile) bool {
	var listens atomic.Bool
	var dials sync.WaitGroup
	for _, address := range profile.Addresses {
		dials.Go(func() {
			if conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address); err == nil {
				listens.Store(true)
				_ = conn.Close()
			}
		})
	}
	dials.Wait()
	return listens.Load()
}
