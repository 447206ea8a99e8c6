package server

import (
	"context"
	"encoding/binary"
	"io"
	"sync/atomic"

	"example.com/kestrel/internal/api"
)

// A streamQuota is what one stream holds of one of its client's limits.
type streamQuota struct {
	ctx   context.Context
	limit allowance
	held  atomic.Int64

	overLimit func()
}

// A frameQuota is for the message that a stream is reading, or working on. Between messages the stream is idle.
// Quota for a whole message is taken before any of it is read, so streams that wait never hold any.
type frameQuota struct {
	bytes *streamQuota
	place *place
}

func (s *quotas) newFrameQuota(ctx context.Context, p *place) frameQuota {
	return frameQuota{s.newStreamQuota(ctx, frameBytes, "messages of streams at once"), p}
}

func (q frameQuota) take(bytes int64) error {
	q.place.markUsed()
	return q.bytes.take(bytes)
}

func (q frameQuota) free() {
	q.bytes.free()
	q.place.markIdle()
}

// newStreamQuota returns a quota that is freed when ctx ends. The status gives name for a key that has to wait.
func (s *quotas) newStreamQuota(ctx context.Context, of resource, name string) *streamQuota {
	r := &streamQuota{ctx: ctx, limit: s.allowance(ctx, of)}
	r.overLimit = func() {
		if c := callOf(ctx); !c.passedOn() {
			noteNoise(s.noisy, c.sender, name)
		}
	}
	context.AfterFunc(ctx, r.free)
	return r
}

func (r *streamQuota) take(n int64) error {
	if r.limit.ownLacks(n) {
		r.overLimit()
	}
	if err := r.limit.awaitMany(r.ctx, n); err != nil {
		return err
	}
	r.held.Add(n)
	if r.ctx.Err() != nil {
		r.free()
	}
	return context.Cause(r.ctx)
}

// release gives back part of what was taken. It must not be called once the quota's context has ended.
func (r *streamQuota) release(n int64) {
	r.held.Add(-n)
	r.limit.release(n)
}

func (r *streamQuota) free() { r.limit.release(r.held.Swap(0)) }

// prefixBytes is what comes before each message of a gRPC or Connect stream: a byte of flags, and the length in four.
const prefixBytes = 5

// A framedBody takes quota for each message of a streaming request. It keeps that until the next message is asked for.
type framedBody struct {
	io.Reader
	io.Closer
	quota  frameQuota
	prefix []byte // of the next message, so far
	left   int64  // of the present message
}

func (b *framedBody) Read(p []byte) (int, error) {
	if b.left > 0 {
		n, err := b.Reader.Read(p[:min(int64(len(p)), b.left)])
		b.left -= int64(n)
		return n, err
	}
	b.quota.free()
	n, err := b.Reader.Read(p[:min(len(p), prefixBytes-len(b.prefix))])
	b.prefix = append(b.prefix, p[:n]...)
	if len(b.prefix) < prefixBytes || err != nil {
		return n, err
	}
	b.left = int64(binary.BigEndian.Uint32(b.prefix[1:]))
	b.prefix = b.prefix[:0]
	if err := b.quota.take(min(b.left, api.MaxRequestBytes)); err != nil { // a larger one is refused
		return 0, err
	}
	return n, nil
}
