package dev

import (
	"context"

	"example.com/kestrel/client"
)

// TurnOutlinesOff has operators of two hospitals turn outlines off.
func (c *Cluster) TurnOutlinesOff(ctx context.Context) error {
	return c.askTwice(ctx, func(operator *client.Client) (bool, error) { return operator.TurnOutlinesOff(ctx) })
}
