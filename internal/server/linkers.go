package server

import (
	"context"
	"strings"
	"time"

	"example.com/kestrel/internal/api"
)

// notePlainLookup remembers a system that looks patients up without following links. A link would have its lookups refused,
// so operators see the list before they allow any. The keys of consumers' records are never linked.
func (s *host) notePlainLookup(ctx context.Context, req *api.LookupRequest) {
	if !req.Links && !strings.HasPrefix(req.Key, api.RecordKeyPrefix) {
		s.plainLookups.note(ctx, time.Now())
	}
}

// Linkers answers from what this node has, with no need of a quorum, since every member is asked.
func (s *adminServer) Linkers(context.Context, *api.LinkersRequest) (*api.LinkersResponse, error) {
	status := s.node.Status()
	res, membership := &api.LinkersResponse{Height: uint64(status.Committed.Height)}, status.Membership
	for _, l := range membership.Linkers {
		res.Allowed = append(res.Allowed, &api.Linker{Name: l.Name, PerDay: l.PerDay})
	}
	for _, ask := range membership.LinkerAsks() {
		res.Asked = append(res.Asked, &api.Linker{Name: ask.Linker.Name, PerDay: ask.Linker.PerDay, AskedBy: ask.Hospital})
	}
	res.PlainLookups = s.plainLookups.list(time.Now())
	return res, nil
}
