package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/ledger"
)

// answerHits adds a brief for each hit that the caller and the index allow, and reads the other entries from the log.
func (s *lookupServer) answerHits(ctx context.Context, l *chartLookup, hits []index.Hit, res *api.LookupResponse) error {
	req := l.LookupRequest
	var known []index.Brief
	if c := callOf(ctx); req.Briefs != api.Briefs_BRIEFS_UNSPECIFIED && !c.passedOn() && c.caller.Hospital == s.credentials.Hospital {
		known = s.index.Briefs(l.era, hits)
	}
	if slices.ContainsFunc(known, func(b index.Brief) bool { return b.Origin != caller(ctx).Hospital }) {
		s.chargeStranger(ctx, req)
	}
	var unread []index.Hit
	var briefs []*api.Brief
	var briefed ledger.Height // the highest block that a brief tells of
	size := 0
	for _, hit := range hits {
		if size > pageBytes {
			res.Next = uint64(hit.Position)
			break
		} else if len(known) == 0 || known[0].Position != hit.Position {
			unread = append(unread, hit)
			continue
		}
		switch b := known[0]; {
		case req.Origin != "" && b.Origin != req.Origin:
		case req.Briefs == api.Briefs_BRIEFS_DIGESTS && (!b.Digested || !s.mayGiveDigest(ctx, b.Origin)):
			unread = append(unread, hit)
		default:
			brief := &api.Brief{Position: uint64(b.Position), Origin: b.Origin}
			if req.Briefs == api.Briefs_BRIEFS_DIGESTS {
				brief.Digest = b.Digest
			}
			if key := l.keyAt[b.Position]; l.chart.Linked() {
				brief.Key = key[:]
			}
			briefs = append(briefs, brief)
			briefed = hit.Height
			size += proto.Size(brief)
		}
		known = known[1:]
	}
	if err := s.readHits(ctx, l, s.withoutOthers(ctx, l, unread), res); err != nil {
		return err
	}
	if len(briefs) > 0 {
		if err := s.reads.commits.cover.awaitOwnAt(ctx, briefed); err != nil {
			return err
		}
	}
	res.Briefs = slices.DeleteFunc(briefs, func(b *api.Brief) bool { return b.Position < res.CompleteFrom || b.Position >= res.Next })
	return nil
}

// mayGiveDigest reports whether the caller is sure to be owed an entry that the index has a digest of. A digest is drawn from the payload.
func (s *lookupServer) mayGiveDigest(ctx context.Context, origin string) bool {
	id := caller(ctx)
	return !id.Scoped || s.held != nil || origin == id.Hospital
}
