package client

import (
	"context"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const endOfOutlines = "the end of outlines"

// TurnOutlinesOff stops every node from giving scoped keys outlines, for good. That holds only once it is seconded: operators of
// two hospitals have asked, or of the one that has every acceptor. Scoped clients of earlier releases can then not read, so see [Client.Outlines] first.
func (c *Client) TurnOutlinesOff(ctx context.Context) (seconded bool, _ error) {
	s := &submission{client: c.operator, guard: c.operator.takesFrom9(endOfOutlines)}
	err := s.run(ctx, ledger.TurningOutlines(ledger.OutlinesOff))
	return s.seconded, err
}

// KeepOutlines takes back the hospital's ask to turn outlines off. The log refuses it once they are off.
func (c *Client) KeepOutlines(ctx context.Context) error {
	s := &submission{client: c.operator, guard: c.operator.takesFrom9(endOfOutlines)}
	return s.run(ctx, ledger.TurningOutlines(ledger.OutlinesOn))
}

// Outlines says whether outlines are off, and which systems and nodes still ask for them. It asks every member, and needs an operator's credentials.
func (c *Client) Outlines(ctx context.Context) (*admin.Outlines, error) {
	if err := c.operator.mayOperate(); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	result := &admin.Outlines{Off: status.OutlinesOff, AskedBy: status.OutlinesAskedBy, Nodes: []string{}}
	for _, m := range status.Members {
		if m.Scoped && !m.Barred && m.Standing != "released" {
			result.Nodes = append(result.Nodes, m.Name)
		}
	}
	result.Systems, result.Silent, _ = c.askForOldCallers(ctx, func(ctx context.Context, n *node) ([]*api.PlainLookup, error) {
		res, err := n.link().admin.OutlineReaders(ctx, new(api.OutlineReadersRequest))
		return res.GetSystems(), err
	})
	return result, ctx.Err()
}
