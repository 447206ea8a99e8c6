package server

import (
	"context"

	"example.com/kestrel/internal/api"
)

// Gaps answers as of a moment during the call, so a node that has yet to follow a recovery cannot hide what that wrote off.
func (s *readServer) Gaps(ctx context.Context, _ *api.GapsRequest) (*api.GapsResponse, error) {
	res := new(api.GapsResponse)
	return res, s.pacer.reading(ctx, func(ctx context.Context) error {
		head, err := s.freshness.head(ctx, true)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, logTimeout)
		defer cancel()
		gaps, err := s.blocks.GapPositions(ctx)
		res.Era, res.DiscardedBefore = head.Round.Generation.Era(), uint64(gaps.DiscardedBefore)
		for _, run := range gaps.Lost {
			res.Lost = append(res.Lost, &api.Positions{From: uint64(run.From), Before: uint64(run.Before)})
		}
		return err
	})
}

func (f forwarder) Gaps(ctx context.Context, req *api.GapsRequest) (*api.GapsResponse, error) {
	if !f.gatewayOnly {
		return f.reads.Gaps(ctx, req)
	}
	return forwardCall(ctx, f.activity, logTimeout, api.LogClient.Gaps, req)
}
