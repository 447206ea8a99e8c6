package server

import (
	"bufio"
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
)

const (
	// maxExports bounds the Evidence calls that read the disk at once. Others wait.
	// It is more than a hospital may have, since a client can read as slowly as it likes.
	maxExports       = 8
	exportChunkBytes = 256 << 10
)

func (s *server) Evidence(ctx context.Context, _ *api.EvidenceRequest, client *connect.ServerStream[api.EvidenceResponse]) error {
	if err := s.askUpstreamOfKey(ctx); err != nil {
		return err
	}
	turn := s.allowance(ctx, exports)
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
	out := bufio.NewWriterSize(bundleStream{client}, exportChunkBytes)
	_, err := out.Write(kept.Bundle(s.kept.All()))
	return wire(cmp.Or(err, s.evidence(out), out.Flush()))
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
