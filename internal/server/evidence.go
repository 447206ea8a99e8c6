package server

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// maxExports bounds the Evidence calls that read the disk at once. Others wait.
	// It is more than a hospital may have, since a client can read as slowly as it likes.
	maxExports       = 8
	exportChunkBytes = 256 << 10
)

func (s *adminServer) Evidence(ctx context.Context, req *api.EvidenceRequest, client *connect.ServerStream[api.EvidenceResponse]) error {
	if err := s.rights.askUpstreamOfKey(ctx); err != nil {
		return err
	}
	part, err := selectionOf(req.GetPart())
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	turn := s.quotas.allowance(ctx, exports)
	if err := turn.await(ctx); err != nil {
		return wire(err)
	}
	defer turn.release(1)
	select {
	case s.exports <- struct{}{}:
		defer func() { <-s.exports }()
	case <-ctx.Done():
		return wire(context.Cause(ctx))
	}
	if part != nil {
		if err := client.Send(&api.EvidenceResponse{Partial: true}); err != nil {
			return wire(err)
		}
	}
	out := bufio.NewWriterSize(bundleStream{client}, exportChunkBytes)
	_, err = out.Write(kept.Bundle(s.commits.kept.All()))
	return wire(cmp.Or(err, s.evidence(out, part), out.Flush()))
}

// selectionOf returns nil if all the evidence is asked for.
func selectionOf(part *api.EvidencePart) (*blockstore.Selection, error) {
	if part == nil {
		return nil, nil
	} else if len(part.GetHeights()) > blockstore.MaxSelectedRuns {
		return nil, fmt.Errorf("ask for at most %d runs of heights at a time", blockstore.MaxSelectedRuns)
	}
	selection := &blockstore.Selection{Head: part.GetHead()}
	for _, run := range part.GetHeights() {
		heights := blockstore.Range{Low: ledger.Height(run.GetLow()), High: ledger.Height(run.GetHigh())}
		selection.Heights = selection.Heights.With(heights.Overlap(blockstore.EveryHeight))
	}
	return selection, nil
}

type bundleStream struct {
	client *connect.ServerStream[api.EvidenceResponse]
}

func (b bundleStream) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, exportChunkBytes) {
		if err := b.client.Send(&api.EvidenceResponse{Bundle: chunk}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
