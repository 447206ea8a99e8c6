package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/internal/logkey"
)

// maxHeads bounds the heads that an archive remembers, at about 250 bytes each.
const maxHeads = 1 << 14

// heads remembers, by name, how objects begin. A nil head is that of an object in the clear.
type heads struct {
	mu     sync.Mutex
	byName map[string]*sealedHead
}

func (h *heads) find(name string) (head *sealedHead, known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	head, known = h.byName[name]
	return head, known
}

func (h *heads) add(name string, head *sealedHead) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byName == nil {
		h.byName = map[string]*sealedHead{}
	}
	for other := range h.byName { // which begins at random
		if len(h.byName) < maxHeads {
			break
		}
		delete(h.byName, other)
	}
	h.byName[name] = head
}

func (h *heads) forget(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.byName, name)
}

// A rangedObject is one of which a part is to be read.
type rangedObject struct {
	kind  Kind
	name  string
	bytes uint64 // as stored, or 0 if the name does not say
}

func (n Name) ranged(kind Kind) rangedObject { return rangedObject{kind, n.path(kind), n.Bytes} }

// getRange is [bucket.getPart] for an object that may be sealed. The part is given as it would lie in the object in the clear.
//
// It takes one round trip if the name gives the size. The first read of a sealed object asks for its head at the same time, and later ones need not.
// As with getPart, an error that is [Unusable] proves nothing: only the whole object shows that it is lost, or that its key is lacking.
func (a *Archive) getRange(ctx context.Context, o rangedObject, p part) ([]byte, error) {
	head, known := a.heads.find(o.name)
	if known && head == nil || !known && !a.keysIn(ctx).Expected() {
		return a.bucket.getPart(ctx, o.name, p)
	}
	run := part{p.offset - o.kind.clearHeadBytes(), p.bytes}
	var chunks []byte
	var chunksErr, headErr error
	switch {
	case known:
		chunks, chunksErr = a.getChunks(ctx, o.name, run, head.contentBytes)
	case o.bytes == 0:
		head, headErr = a.getHead(ctx, o)
		if head != nil {
			chunks, chunksErr = a.getChunks(ctx, o.name, run, head.contentBytes)
		}
	default:
		var reading sync.WaitGroup
		reading.Go(func() { head, headErr = a.getHead(ctx, o) })
		chunks, chunksErr = a.getChunks(ctx, o.name, run, contentOfSealed(o.bytes))
		reading.Wait()
	}
	if headErr != nil {
		return nil, headErr
	} else if head == nil {
		return a.bucket.getPart(ctx, o.name, p)
	}
	if chunksErr == nil {
		if data, err := head.key.OpenRun(chunks, run.offset, run.bytes); err == nil {
			return data, nil
		}
		chunksErr = errUnopened
	}
	a.heads.forget(o.name) // no hash has borne the head out
	return nil, chunksErr
}

// contentOfSealed is the inverse of sealedSize.
func contentOfSealed(stored uint64) uint64 {
	return logkey.ContentBytes(stored - min(stored, uint64(sealedHeadBytes)))
}

// getHead returns nil for an object in the clear.
func (a *Archive) getHead(ctx context.Context, o rangedObject) (head *sealedHead, _ error) {
	first, err := a.bucket.getPart(ctx, o.name, part{0, uint64(sealedHeadBytes)})
	if err == nil && a.isSealed(o.kind, first) {
		head, err = a.openHead(ctx, o.kind, first)
	}
	if errors.Is(err, ErrNoKey) { // the key's id may have rotted
		return nil, fmt.Errorf("%w in part: %w", ErrWithheld, err)
	} else if err == nil {
		a.heads.add(o.name, head)
	}
	return head, err
}

// getChunks returns those that hold a run of a sealed object's content.
func (a *Archive) getChunks(ctx context.Context, name string, run part, contentBytes uint64) ([]byte, error) {
	if run.offset > contentBytes || run.bytes > contentBytes-run.offset || contentBytes > 1<<40 {
		return nil, errShort
	}
	offset, bytes := logkey.Chunks(run.offset, run.bytes, contentBytes)
	return a.bucket.getPart(ctx, name, part{uint64(sealedHeadBytes) + offset, bytes})
}

// sizeInClear returns the size that an object would have in the clear, if it is sealed just as another is.
func (a *Archive) sizeInClear(ctx context.Context, stored uint64, like rangedObject) (uint64, error) {
	head, known := a.heads.find(like.name)
	var err error
	if !known && a.keysIn(ctx).Expected() {
		head, err = a.getHead(ctx, like)
	}
	if head == nil {
		return stored, err
	}
	return uint64(headBytes) + contentOfSealed(stored), nil
}
