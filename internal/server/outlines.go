package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Once the log has turned outlines off, no call gives a scoped key the hash of a key that its hospital is not owed, but for a recorded lookup.
// Outlines have such hashes, and so do the index and the sets of patients, which are made from outlines.

var (
	errAsksForOutlines = invalid("this log has turned outlines off, and this program asks for them: upgrade it to a release that has protocol version 9")
	errCopiesOutlines  = connect.NewError(connect.CodePermissionDenied,
		errors.New("this log has turned outlines off, so a scoped node may copy nothing of other hospitals' patients: run it as a light node"))
)

func (s *host) outlinesOff() bool { return s.node.Status().Membership.OutlinesOff }

// copiesOutlines reports whether a call is one by which a scoped node keeps up with every hospital's patients.
func copiesOutlines(c *call) bool {
	switch c.path {
	case api.LogEntriesProcedure, api.LogCopyIndexProcedure, api.LogIndexBucketProcedure, api.LogCopyPatientsProcedure:
		return c.caller.Scoped
	}
	return false
}

// needsOutlines reports whether a read is a scoped key's, and would end once outlines are off.
func needsOutlines(ctx context.Context, req *api.ReadRequest) bool {
	return caller(ctx).Scoped && req.Outlined != nil && !req.OrUnlisted
}

// noteOutlineReader remembers the caller of such a read, for the operators who would turn outlines off.
func (s *host) noteOutlineReader(ctx context.Context, req *api.ReadRequest) {
	if needsOutlines(ctx, req) {
		s.outlineReaders.note(ctx, time.Now())
	}
}

// OutlineReaders answers from what this node has, with no need of a quorum, since every member is asked.
func (s *adminServer) OutlineReaders(context.Context, *api.OutlineReadersRequest) (*api.OutlineReadersResponse, error) {
	return &api.OutlineReadersResponse{Systems: s.outlineReaders.list(time.Now())}, nil
}

// probesKey reports whether a read can tell a scoped key that a patient has an entry which its hospital is not owed.
// Such a read is limited and recorded as a lookup is.
func probesKey(ctx context.Context, req *api.ReadRequest) bool {
	return req.Whole && caller(ctx).Scoped && filterOf(req).key != ""
}

// admitWhole is [lookupServer.admitLookup] for such a read.
func (c *cursor) admitWhole(ctx context.Context) error {
	if !probesKey(ctx, c.request) {
		return nil
	}
	return c.server.lookups.admitLookup(ctx, &api.LookupRequest{Key: c.filter.key})
}

// checkWhole names the last entry of some blocks that has the read's key, if it has one, and is not owed.
// It pays no heed to the read's origin, or the refusal would tell which hospital wrote the entry.
func (c *cursor) checkWhole(ctx context.Context, blocks []*ledger.Block) error {
	want := choice{newFilter("", c.filter.key), c.next, c.stop}
	if err := c.admitWhole(ctx); err != nil {
		return err
	}
	for _, b := range slices.Backward(blocks) {
		positions, err := want.positions(b)
		if err != nil {
			return err
		} else if len(positions) == 0 {
			continue
		}
		owed, err := c.server.scopes.Owed(ctx, caller(ctx).Hospital, b, positions)
		if err != nil {
			return err
		}
		for _, position := range slices.Backward(positions) {
			if _, isOwed := slices.BinarySearch(owed, position); isOwed {
				continue
			} else if probesKey(ctx, c.request) {
				c.server.lookups.outside.charge(callOf(ctx), pack.HashKey(c.filter.key))
			}
			return outOfScopeError{position}
		}
	}
	return nil
}

// readScoped is [readServer.readOwed] for a cursor, and decides whether the page may have outlines.
// It asks after it has read them, so that it gives none of a block after the one that turned them off.
func (c *cursor) readScoped(ctx context.Context, want choice) (found, int, error) {
	key := c.filter.key
	blind := key != "" && c.filter.origin != caller(ctx).Hospital && c.server.outlinesOff() && !c.server.lookups.treats(ctx, key)
	f, blocks, err := c.server.readOwed(ctx, c.height, bytesFor(c.stop-c.next, filteredPageBytes), want, blind)
	if err != nil {
		return f, blocks, err
	}
	f.unlisted = c.request.Outlined == nil || c.server.outlinesOff()
	if f.unlisted && needsOutlines(ctx, c.request) {
		return f, 0, errAsksForOutlines
	} else if f.unlisted && c.request.Whole {
		err = c.checkWhole(ctx, f.span.Blocks[:blocks])
	}
	return f, blocks, err
}

// ifSet leaves a flag that is false out of a response, so that the JSON of other reads lacks it.
func ifSet(flag bool) *bool {
	if !flag {
		return nil
	}
	return &flag
}
