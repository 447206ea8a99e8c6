package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

// maxVouchSearchBytes is how much of the lineage is searched for vouches: about the last 1,500 charters.
const maxVouchSearchBytes = 8 << 20

func (s *server) Actions(ctx context.Context, req *api.ActionsRequest) (*api.ActionsResponse, error) {
	res := new(api.ActionsResponse)
	return res, s.use(ctx, func(ctx context.Context) error {
		status, err := s.freshStatus(ctx)
		if err != nil {
			return err
		}
		membership := status.Membership
		res.Next, res.Forgotten = membership.Actions.Next(), membership.Actions.Forgotten
		if req.OnlyCount {
			return nil
		}
		for i := range membership.Actions.Latest {
			change := &membership.Actions.Latest[i]
			res.Actions = append(res.Actions, &api.Action{UnixMs: change.Time, Operator: change.Operator(), Command: command(change, membership)})
		}
		// A vouch counts only if a round was opened with it, and is then in that round's charter.
		for _, charter := range s.lineage.Ancestors(status.Committed.Charter, maxVouchSearchBytes) {
			for _, v := range charter.Vouches {
				res.Actions = append(res.Actions, &api.Action{
					UnixMs: charter.Base.Time, Operator: v.Operator.Name,
					Command: fmt.Sprintf("vouch for the disk of %s, in round %v", membership.NameOf(v.Seat.Node), v.Round),
				})
			}
		}
		slices.SortStableFunc(res.Actions, func(a, b *api.Action) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
		return nil
	})
}

func command(change *state.Change, membership *state.Membership) string {
	if change.Kind == state.Revoke {
		return "revoke the key of " + membership.NameOf(change.Node)
	}
	return string(membership.Command(change))
}
