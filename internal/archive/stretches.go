package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"strconv"
	"strings"

	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// Index holds the parts of the index's closed stretches, which package stretch lays out.
//
// The log's root gives a part's name, so a reader needs no listing, and every byte of it, so in the clear it has no label and no salt.
// A name ends in a slot, which is 0 unless the earlier slots hold rotten or false objects.
const Index Kind = "index"

// maxSlots bounds the false objects that a reader passes over.
const maxSlots = 64

// An IndexPart is one object's worth of a stretch.
type IndexPart struct {
	stretch.Stretch
	Part int
}

// path has the first position in place of a height.
func (p IndexPart) path(slot int) string {
	return fmt.Sprintf("%s-%d-%x-%03d-%d", heightPath(Index, 0, ledger.Height(p.From)), p.End, p.Root[:], p.Part, slot)
}

func parseIndexPart(path string) (p IndexPart, ok bool) {
	fields := strings.Split(strings.ReplaceAll(strings.TrimPrefix(path, string(Index)), "/", ""), "-")
	if len(fields) != 5 || p.Root.UnmarshalText([]byte(fields[2])) != nil {
		return p, false
	}
	number := func(field, bits int) uint64 {
		n, _ := strconv.ParseUint(fields[field], 10, bits) // what does not parse does not print the same
		return n
	}
	p.From, p.End, p.Part = ledger.Position(number(0, 63)), ledger.Position(number(1, 63)), int(number(3, 8)) //nolint:gosec // 8 bits
	return p, p.path(int(number(4, 8))) == path                                                               //nolint:gosec // 8 bits
}

// IndexParts yields each part that the store lists, once. Any may be false.
func (a *Archive) IndexParts(ctx context.Context) iter.Seq2[IndexPart, error] {
	return func(yield func(IndexPart, error) bool) {
		var last IndexPart
		for after, more := heightPath(Index, 0, 0), true; more; {
			bounded, cancel := context.WithTimeout(ctx, ReadTimeout)
			page, err := a.bucket.list(bounded, string(Index), after, maxListed)
			cancel()
			for _, object := range page {
				if object.name <= after {
					err = errOutOfOrder
					break
				}
				after = object.name
				if p, ok := parseIndexPart(object.name); ok && p != last {
					last = p
					if !yield(p, nil) {
						return
					}
				}
			}
			if err != nil {
				yield(IndexPart{}, fmt.Errorf("the archive cannot be listed: %w", err))
				return
			}
			more = len(page) == maxListed
		}
	}
}

// inSlots tries a part's slots in turn, until read passes or one is free. With an error that is [Unusable] it returns the free slot, or maxSlots.
func (p IndexPart) inSlots(read func(name string) error) (free int, _ error) {
	failure := fmt.Errorf("%w: %w", ErrDamaged, fs.ErrNotExist)
	for ; free < maxSlots; free++ {
		err := read(p.path(free))
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if !Unusable(err) {
			return 0, err
		}
		failure = err
	}
	return free, fmt.Errorf("object %s: %w", p.path(0), failure)
}

// ifFalse counts rows that have another root as damage.
func ifFalse(err error) error {
	if errors.Is(err, stretch.ErrFalse) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// GetIndexPart returns a part's whole object, checked against the root.
func (a *Archive) GetIndexPart(ctx context.Context, p IndexPart) ([]byte, error) {
	object, _, err := a.getIndexPart(ctx, p)
	return object, err
}

func (a *Archive) getIndexPart(ctx context.Context, p IndexPart) (object []byte, free int, err error) {
	free, err = p.inSlots(func(name string) (err error) {
		object, err = a.getIndexObject(ctx, p, name)
		return err
	})
	return object, free, err
}

func (a *Archive) getIndexObject(ctx context.Context, p IndexPart, name string) (object []byte, _ error) {
	end, err := a.traffic.begin(ctx, stretch.MaxObjectBytes)
	if err != nil {
		return nil, err
	}
	defer end()
	a.heads.forget(name) // a store that is filled again has another object under the name
	err = a.getSound(ctx, name, sealedSize(stretch.MaxObjectBytes), func(stored []byte) (err error) {
		if a.keysIn(ctx).Expected() && !a.isSealed(Index, stored) && p.CheckObject(p.Part, stored) == nil { // and not merely rotten
			a.noteClear(Object{Kind: Index}, name)
		}
		if object, err = a.content(ctx, Index, stored); err != nil {
			return err
		}
		return ifFalse(p.CheckObject(p.Part, object))
	})
	if err != nil {
		return nil, err
	}
	return object, nil
}

// PutIndexPart sees to it that the store gives a sound copy of a part, and stores the object if it must. The caller checks the marker.
func (a *Archive) PutIndexPart(ctx context.Context, p IndexPart, object []byte) error {
	for tried := -1; ; {
		_, free, err := a.getIndexPart(a.ownCopy(ctx), p)
		if !Unusable(err) || free == tried || free == maxSlots {
			return err
		}
		tried = free
		stored, err := a.frame(ctx, Index, append(Index.room(), object...))
		if err != nil {
			return err
		}
		end, err := a.traffic.begin(ctx, uint64(len(stored)))
		if err != nil {
			return err
		}
		err = a.bucket.put(ctx, p.path(free), stored, false)
		end()
		if err != nil && !errors.Is(err, fs.ErrExist) { // another node has been quicker
			return err
		}
	}
}

// givesIndexHead reports whether some copy of a part begins as it should.
func (a *Archive) givesIndexHead(ctx context.Context, p IndexPart) bool {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	_, err := p.inSlots(func(name string) error {
		head, err := a.getRange(ctx, rangedObject{kind: Index, name: name}, part{0, stretch.HeadBytes})
		if err != nil {
			return err
		}
		return ifFalse(p.CheckHead(p.Part, head))
	})
	return err == nil
}

// indexProof returns a bucket's, checked against the root. That takes two ranged reads, unless the object is damaged.
func (a *Archive) indexProof(ctx context.Context, s stretch.Stretch, b stretch.Bucket) (proof []byte, err error) {
	p := IndexPart{s, int(b[0])}
	_, err = p.inSlots(func(name string) (err error) {
		proof, err = s.ReadProof(b, func(offset, bytes uint64) ([]byte, error) {
			return a.getRange(ctx, rangedObject{kind: Index, name: name}, part{offset, bytes})
		})
		if !Unusable(ifFalse(err)) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		object, err := a.getIndexObject(ctx, p, name) // which also looks among the earlier versions
		if err == nil {
			proof, err = s.ReadProof(b, func(offset, bytes uint64) ([]byte, error) { return object[offset:][:bytes], nil })
		}
		return err
	})
	return proof, err
}
