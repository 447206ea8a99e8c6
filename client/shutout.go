package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// ShutOut has nodes refuse a key for a while, with no need of a leader or a quorum. No time at all lifts the order, and a node's
// restart does not. It asks the acceptors, the matchmakers, the spares and the operator's hospital's nodes, and fails only if none takes the order.
// An operator's key, or that of a node with a seat, is never refused in this way. It needs an operator's credentials.
func (c *Client) ShutOut(ctx context.Context, key ledger.Key, lasts time.Duration) (*ShutOut, error) {
	if err := c.operator.mayOperate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
		result ShutOut
		why    = errors.New("no node is known")
	)
	seconds := math.Ceil(max(lasts, 0).Seconds())
	req := &api.ShutOutRequest{Key: key[:], Seconds: uint32(min(seconds, math.MaxInt32))}
	obeys := func(n *node) bool {
		m := n.view.Load()
		spare := m.GetStanding() == api.Standing_STANDING_SERVING && !relayed(m)
		return c.governs(n) || m != nil && spare || m.GetHospital() == c.Hospital()
	}
	for _, n := range c.nodes.best(obeys) {
		asking.Go(func() {
			res, err := n.link().admin.ShutOut(ctx, req)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				why = callError(err)
				result.Missing = append(result.Missing, n.name())
			case res.AnyHospital:
				result.Own = append(result.Own, n.name())
			default:
				result.Others = append(result.Others, n.name())
			}
		})
	}
	asking.Wait()
	if len(result.Own)+len(result.Others) == 0 {
		return nil, fmt.Errorf("no node took the order: %w", why)
	}
	slices.Sort(result.Own)
	slices.Sort(result.Others)
	slices.Sort(result.Missing)
	return &result, nil
}
