package archive

import (
	"context"
	"errors"
	"sync"
)

// RememberRot has the archive ask only once for what its store cannot read. Each such request is tried for seconds,
// and a restore comes back to a segment for each of its blocks. It is for a command, since a node must notice a repair. No read may be under way.
func (a *Archive) RememberRot() {
	if store, retries := a.bucket.(*s3); retries {
		a.bucket = &rotMemory{bucket: store}
	}
}

// A rotMemory is a bucket that repeats the answers which show rot.
type rotMemory struct {
	bucket
	failures sync.Map // by request
}

// A request is for a part of an object, or with the zero part for all of it.
type request struct {
	name string
	part part
}

func (m *rotMemory) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	return m.once(request{name: name}, func() ([]byte, error) { return m.bucket.get(ctx, name, maxBytes) })
}

func (m *rotMemory) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	return m.once(request{name, p}, func() ([]byte, error) { return m.bucket.getPart(ctx, name, p) })
}

func (m *rotMemory) once(r request, get func() ([]byte, error)) ([]byte, error) {
	if failure, ok := m.failures.Load(r); ok {
		return nil, failure.(error)
	}
	data, err := get()
	if errors.Is(err, ErrWithheld) && mayBeRot(err) {
		m.failures.Store(r, err)
	}
	return data, err
}
