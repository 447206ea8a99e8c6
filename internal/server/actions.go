package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// vouchTimesTimeout keeps an archive that is away from holding up the list.
const vouchTimesTimeout = time.Second

func (s *adminServer) Actions(ctx context.Context, req *api.ActionsRequest) (*api.ActionsResponse, error) {
	res := new(api.ActionsResponse)
	if req.OnlyHeight {
		return res, s.activity.outlast(func() error {
			res.Height = uint64(s.node.Status().Committed.Height)
			return nil
		})
	}
	return res, s.activity.useChain(ctx, func(ctx context.Context) error {
		status, err := s.freshness.freshStatus(ctx)
		if err != nil {
			return err
		}
		membership := status.Membership
		res.Height = uint64(status.Committed.Height)
		res.Forgotten = membership.Actions.Forgotten
		actions := membership.Actions.Latest
		if membership.Actions.Trims > 0 {
			actions = append(slices.Clip(actions), membership.Actions.LastTrim)
		}
		// No voter checks a change's time. So the order is the log's, and no action is later than the last block.
		heights := map[*api.Action]ledger.Height{}
		add := func(height ledger.Height, a *api.Action) {
			a.UnixMs = min(a.UnixMs, status.Committed.Time)
			heights[a] = height
			res.Actions = append(res.Actions, a)
		}
		for i := range actions {
			a := &actions[i]
			add(a.Height, &api.Action{
				UnixMs: a.Time, Operator: a.Operator, Command: membership.Describe(a), Refusal: a.Refusal.String(), Witnesses: a.Witnesses,
			})
		}
		// A vouch counts only if a round was opened with it, and is then in that round's charter.
		// It took effect with the block after that charter's base, which may be a long outage later than the base.
		search, err := s.vouches.search(ctx, s.lineage, status.Committed)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, vouchTimesTimeout)
		defer cancel()
		latest := status.Committed.Time // stands in for a block that cannot be read, so that no vouch is dated too early
		for _, round := range search.found {
			if first, err := s.blocks.Header(ctx, round.base+1); err == nil {
				latest = first.Time
			}
			for _, v := range round.vouches {
				add(round.base, &api.Action{
					UnixMs: latest, Operator: v.Operator.Name,
					Command: fmt.Sprintf("vouch for the disk of %s, in round %v", membership.NameOf(v.Seat.Node), v.Round),
				})
			}
		}
		if search.unsearched.Charter != s.lineage.ID() {
			res.VouchesAfter = uint64(search.unsearched.Height)
		}
		slices.SortStableFunc(res.Actions, func(a, b *api.Action) int { return cmp.Compare(heights[a], heights[b]) })
		return nil
	})
}
