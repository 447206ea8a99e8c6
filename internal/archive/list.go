package archive

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// A listing starts small, since most want one name, and grows.
const (
	firstListed = 16
	maxListed   = 1000
)

var errOutOfOrder = errors.New("the archive lists its objects out of order")

// afterDigits sorts after every height, and before eraWord.
const afterDigits = ":"

// A cursor goes through the objects of a kind, in the order of their names. It passes over what is not named as an object.
type cursor struct {
	bucket bucket
	kind   Kind
	after  string
	before string // if it is not empty
	limit  int
	page   []listed
	ended  bool // no page follows

	name  Name
	bytes int64 // as stored
}

// everyEra returns a cursor for all the objects of a kind, era by era.
func (a *Archive) everyEra(kind Kind) *cursor {
	return &cursor{bucket: a.bucket, kind: kind, after: heightPath(kind, 0, 0), limit: firstListed}
}

// oneEra returns a cursor for an era's objects that end at or after a height. Of a kind that is not kept by era, the first era has them all.
func (a *Archive) oneEra(kind Kind, era uint64, from ledger.Height) *cursor {
	return &cursor{bucket: a.bucket, kind: kind, after: heightPath(kind, era, from), before: eraPath(kind, era) + afterDigits, limit: firstListed}
}

// leave skips the rest of an era's objects.
func (c *cursor) leave(era uint64) {
	c.after = eraPath(c.kind, era) + afterDigits
	c.page = nil
	c.ended = false
	c.limit = firstListed
}

// next moves to the next object, and reports whether there is one.
func (c *cursor) next(ctx context.Context) (bool, error) {
	for len(c.page) > 0 || !c.ended {
		if len(c.page) == 0 {
			page, err := c.bucket.list(ctx, string(c.kind), c.after, c.limit)
			if err != nil {
				return false, fmt.Errorf("the archive cannot be listed: %w", err)
			}
			c.page = page
			c.ended = len(page) < c.limit
			c.limit = min(2*c.limit, maxListed)
			continue
		}
		object := c.page[0]
		if object.name <= c.after {
			return false, errOutOfOrder
		} else if c.before != "" && object.name >= c.before {
			break
		}
		c.page = c.page[1:]
		c.after = object.name
		if n, ok := parseName(c.kind, object.name); ok {
			c.name = n
			var err error
			c.bytes, err = storedBytes(ctx, c.bucket, object, n)
			return err == nil, err
		}
	}
	return false, nil
}

// A visitor is given an object's name and its size in the store, and returns whether to go on.
type visitor = func(n Name, bytes int64) bool

// rightSized passes over the objects that have not the size that their names say.
func rightSized(visit func(Name) bool) visitor {
	return func(n Name, bytes int64) bool {
		return int64(n.Bytes) != bytes || visit(n) //nolint:gosec // bounded
	}
}

// merge visits the cursors' objects by where they end. Of those that end together, an earlier cursor's come first.
func merge(ctx context.Context, visit visitor, cursors ...*cursor) error {
	more := make([]bool, len(cursors))
	var err error
	for i, c := range cursors {
		if more[i], err = c.next(ctx); err != nil {
			return err
		}
	}
	for err == nil {
		first := -1
		for i, c := range cursors {
			if more[i] && (first < 0 || c.name.High < cursors[first].name.High) {
				first = i
			}
		}
		if first < 0 || !visit(cursors[first].name, cursors[first].bytes) {
			break
		}
		more[first], err = cursors[first].next(ctx)
	}
	return err
}

// each visits, by where they end, the objects that end at or after a height and have the right size, until visit returns false.
// It is for the kinds that are not kept by era.
func (a *Archive) each(ctx context.Context, kind Kind, from ledger.Height, visit func(Name) bool) error {
	return merge(ctx, rightSized(visit), a.oneEra(kind, 0, from))
}

// each is [Archive.each] for the segments of the eras that the reader knows of. False names of other eras cost it nothing.
func (r *Reader) each(ctx context.Context, kind Kind, from ledger.Height, visit func(Name) bool) error {
	return r.eachOfAnySize(ctx, kind, from, rightSized(visit))
}

// eachOfAnySize is each, and also visits an object that has been cut short or has grown.
func (r *Reader) eachOfAnySize(ctx context.Context, kind Kind, from ledger.Height, visit visitor) error {
	var cursors []*cursor
	for era := range r.lineage.Latest() + 1 {
		cursors = append(cursors, r.archive.oneEra(kind, era, from))
	}
	return merge(ctx, visit, cursors...)
}
