package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (s *server) Actions(ctx context.Context, req *api.ActionsRequest) (*api.ActionsResponse, error) {
	res := new(api.ActionsResponse)
	return res, s.use(ctx, func(ctx context.Context) error {
		status, err := s.freshStatus(ctx)
		if err != nil {
			return err
		}
		roster := status.Roster
		res.Next, res.Forgotten = roster.Actions.Next(), roster.Actions.Forgotten
		if req.OnlyCount {
			return nil
		}
		for i := range roster.Actions.Latest {
			change := &roster.Actions.Latest[i]
			res.Actions = append(res.Actions, &api.Action{UnixMs: change.Time, Operator: change.Operator(), Deed: deed(change, roster)})
		}
		// A vouch counts only if a round was opened with it, and is then in that round's charter.
		for _, charter := range s.lineage.Path(status.Committed.Charter, ledger.Round{}) {
			for _, v := range charter.Vouches {
				res.Actions = append(res.Actions, &api.Action{
					UnixMs: charter.Base.Time, Operator: v.Operator.Name,
					Deed: fmt.Sprintf("vouch for the disk of %s, in round %v", roster.NameOf(v.Seat.Node), v.Round),
				})
			}
		}
		slices.SortStableFunc(res.Actions, func(a, b *api.Action) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
		return nil
	})
}

func deed(change *state.Change, roster *state.Roster) string {
	if change.Kind == state.Revoke {
		return "revoke the key of " + roster.NameOf(change.Node)
	}
	return string(roster.Deed(change))
}
