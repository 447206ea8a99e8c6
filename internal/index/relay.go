package index

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// A scoped node has no keys to the stores. So full nodes read the buckets of shelved stretches for it, and it checks each against the root.

const (
	proofPageBytes = 8 << 20 // a proof has about 120 KB, unless its bucket has a very busy key
	askNextAfter   = 700 * time.Millisecond
)

// A Relay is a node that reads the stores for others, as [api.LogClient] reaches it.
type Relay interface {
	IndexBucket(context.Context, *api.IndexBucketRequest) (*api.IndexBucketResponse, error)
}

// IndexBucket answers a scoped node. The rows show nothing that the outlines do not. It begins no index.
func (x *Index) IndexBucket(ctx context.Context, req *api.IndexBucketRequest) (*api.IndexBucketResponse, error) {
	position := ledger.Position(req.GetPosition())
	stretches, closed := x.closedOver(extent{position, position + 1})
	if _, relayed := x.config.Shelf.(Relayed); relayed || x.config.Shelf == nil || !closed || len(req.GetBucket()) != bucketBytes {
		return nil, ErrNotReady
	}
	proof, err := x.proof(ctx, stretches[0], stretch.Bucket(req.GetBucket()))
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrNotReady, err.Error())
	}
	proof = proof[min(req.GetOffset(), uint64(len(proof))):]
	return &api.IndexBucketResponse{Page: proof[:min(len(proof), proofPageBytes)], More: len(proof) > proofPageBytes}, nil
}

// Relayed is the [Shelf] of a scoped node. Such a node is never counted as a copy, so it stores nothing.
type Relayed struct {
	Relays    func() []Relay // in the order in which to ask them
	HasStores func() bool    // as many as the log requires
}

// Usable is as in [Shelf].
func (r Relayed) Usable() bool { return r.HasStores() }

// Proof returns the first sound one that a relay gives.
func (r Relayed) Proof(ctx context.Context, s stretch.Stretch, bucket stretch.Bucket) ([]byte, error) {
	proof, ok, failures := ask.First(ctx, r.Relays(), askNextAfter, func(ctx context.Context, relay Relay) (proof []byte, _ error) {
		for more := true; more; {
			res, err := relay.IndexBucket(ctx, &api.IndexBucketRequest{Position: uint64(s.From), Bucket: bucket[:], Offset: uint64(len(proof))})
			if err != nil {
				return nil, err
			}
			proof, more = append(proof, res.GetPage()...), res.GetMore()
			if len(proof) > stretch.MaxObjectBytes || more && len(res.GetPage()) != proofPageBytes {
				return nil, errMalformed
			}
		}
		_, err := s.Find(pack.KeyHash{bucket[0], bucket[1]}, proof)
		return proof, err
	})
	if !ok {
		return nil, fmt.Errorf("no full node gives the rows of positions %d to %d: %v", s.From, s.End, errors.Join(failures...)) //nolint:errorlint // their reasons are not this call's
	}
	return proof, nil
}

// Offer does nothing.
func (Relayed) Offer(context.Context, stretch.Stretch, int, func() ([]byte, error)) error { return nil }

// Keep requires that a store gives one of the part's buckets.
func (r Relayed) Keep(ctx context.Context, s stretch.Stretch, part int, _ func() ([]byte, error)) error {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	_, err := r.Proof(ctx, s, stretch.Bucket{byte(part)}) //nolint:gosec // below 256
	return err
}
