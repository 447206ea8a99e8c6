package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
)

// AcceptSets has the nodes of the operator's hospital copy the sets of patients that only the named node's hospital still has.
// Nothing can check that copy, and every other node then takes it too. It returns the nodes that have begun, and fails if none has.
// It needs an operator's credentials.
func (c *Client) AcceptSets(ctx context.Context, holder string) (at []string, _ error) {
	if err := c.operator.mayOperate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
		why    = errors.New("none is known")
	)
	for _, n := range c.nodes.best(func(n *node) bool { return n.view.Load().GetHospital() == c.Hospital() }) {
		asking.Go(func() {
			_, err := n.link().admin.AcceptSets(ctx, &api.AcceptSetsRequest{Holder: holder})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				why = callError(err)
			} else {
				at = append(at, n.name())
			}
		})
	}
	asking.Wait()
	if len(at) == 0 {
		return nil, fmt.Errorf("no node of %s took the sets: %w", c.Hospital(), why)
	}
	slices.Sort(at)
	return at, nil
}
