package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"

	"example.com/kestrel/ledger"
)

// Segments pass between stores as verified blocks. Every other object passes as its bytes, since only its own readers can
// judge it: the copy is checked against the hash in its name, and is then exactly as good as the original.

// An Object is the whole of a name in a store.
type Object struct {
	Kind Kind
	Name
}

// IsLaterThan reports whether an object's name shows that it was stored after a block was made.
func (o Object) IsLaterThan(block *ledger.Header) bool {
	switch o.Kind {
	case Records, OldRecords:
		return o.High > ledger.Height(block.Time/1000)
	case snapshots, chunks, replay, Headers, wraps:
		return o.High > block.Height && o.Era >= block.Round.Generation.Era()
	}
	return false
}

// looseKinds is every kind of object that is no part of a segment. The recoveries come first, since they say which segments are given up.
var looseKinds = []Kind{eras, wraps, charters, Headers, chunks, snapshots, replay, OldRecords, Records}

// Loose yields every object that no copying of the log's blocks would bring to another store, whatever its size in this one:
// those that are no part of a segment, and the segments that a recovery has given up.
func (r *Reader) Loose(ctx context.Context) iter.Seq2[Object, error] {
	var cursors []*cursor
	for _, kind := range looseKinds {
		cursors = append(cursors, r.archive.everyEra(kind))
	}
	for era := range r.lineage.Latest() {
		kept := ledger.Height(maxHeight)
		for _, recovery := range r.lineage.Recoveries() {
			if recovery.Era() > era {
				kept = min(kept, recovery.Base.Height)
			}
		}
		for _, kind := range []Kind{Bodies, Outlines, Evidence} {
			cursors = append(cursors, r.archive.oneEra(kind, era, min(kept+1, maxHeight)))
		}
	}
	return func(yield func(Object, error) bool) {
		for len(cursors) > 0 {
			bounded, cancel := context.WithTimeout(ctx, ReadTimeout)
			more, err := cursors[0].next(bounded)
			cancel()
			switch {
			case err != nil:
				yield(Object{}, err)
				return
			case !more:
				cursors = cursors[1:]
			case !yield(Object{cursors[0].kind, cursors[0].name}, nil):
				return
			}
		}
	}
}

// ErrNotCopied reports a sound object of one store, of which another has no copy.
var ErrNotCopied = errors.New("it has not been copied")

// CheckCopy fails with ErrNotCopied if another store gives an object, and this one gives none with the same content.
// An object that neither store has whole is nothing to copy. One that the other store withholds is an error, since it may be whole.
func (a *Archive) CheckCopy(ctx context.Context, from *Archive, o Object) error {
	kind, n := o.Kind, o.Name
	data, err := a.lackedObject(ctx, from, kind, n)
	if data != nil {
		return fmt.Errorf("object %s: %w", n.path(kind), ErrNotCopied)
	}
	return err
}

// CopyObject stores what [Archive.CheckCopy] would find lacking, and reports whether it has. The caller checks the marker.
// The copy keeps the object's name, unless it is sealed on the way, or a rotten or false object has that name here.
func (a *Archive) CopyObject(ctx context.Context, from *Archive, o Object) (wrote bool, _ error) {
	kind, n := o.Kind, o.Name
	data, err := a.lackedObject(ctx, from, kind, n)
	if data == nil {
		return false, err
	}
	if toBeSealed := kind.isConfidential() && !a.isSealed(kind, data) && a.keys != nil && a.keys.Expected(); !toBeSealed {
		if err := a.putBytes(ctx, kind, n, data); !errors.Is(err, fs.ErrExist) {
			return err == nil, err
		} else if _, err := a.getBytes(ctx, kind, n); !Unusable(err) { // another node may have copied it meanwhile
			return false, err
		}
	}
	content, err := a.content(ctx, kind, data)
	if err == nil {
		_, err = a.putSalted(ctx, kind, n, append(kind.room(), content...))
	}
	return err == nil, err
}

// lackedObject returns the bytes of another store's object, unless this store gives the same content, or there is nothing to copy.
func (a *Archive) lackedObject(ctx context.Context, from *Archive, kind Kind, n Name) ([]byte, error) {
	if _, err := a.getBytes(ctx, kind, n); !Unusable(err) {
		return nil, err
	}
	data, err := from.getBytes(ctx, kind, n)
	if Lacks(err) || err == nil && !a.isSealed(kind, data) && (len(data) < headBytes || !bytes.HasPrefix(data, a.label())) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found := false
	listErr := merge(ctx, rightSized(func(twin Name) bool {
		if twin.Range == n.Range && twin.Era == n.Era && mayBeTwins(twin.Bytes, n.Bytes) && twin.Hash != n.Hash {
			found, err = a.isTwin(ctx, kind, twin, data)
		}
		return twin.High == n.High && !found && err == nil
	}), a.oneEra(kind, n.Era, n.High))
	if err = errors.Join(err, listErr); found || err != nil {
		return nil, err
	}
	return data, nil
}

// isTwin reports whether this store's object with a name has the same content as another object. Either may be sealed.
func (a *Archive) isTwin(ctx context.Context, kind Kind, n Name, other []byte) (bool, error) {
	own, err := a.getContent(ctx, kind, n)
	if err == nil {
		other, err = a.content(ctx, kind, bytes.Clone(other))
	}
	if Unusable(err) {
		return false, nil
	}
	return err == nil && bytes.Equal(own, other), err
}

// CopyEvidence stores the evidence of a segment that a reader has verified, without its outlines and bodies.
// The lineage is that reader's. To a reader of this store the segment is one whose entries have expired.
func (a *Archive) CopyEvidence(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, p *Segment) error {
	err := a.CheckMarker(ctx, marker)
	if err == nil {
		err = a.putLine(ctx, lineage, p.Last().Charter)
	}
	if err == nil {
		err = a.putSpine(ctx, p)
	}
	if err == nil {
		_, err = a.put(ctx, Evidence, Name{Range: p.Name.Range, Era: p.Name.Era}, p)
	}
	return err
}

// CopyOutlines is CopyEvidence for a segment that was read with its outlines. It also stores a copy of those that does not expire.
func (a *Archive) CopyOutlines(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, p *Segment) error {
	err := a.CopyEvidence(ctx, marker, lineage, p)
	if err == nil {
		_, err = a.put(ctx, replay, Name{Range: p.Name.Range, Era: p.Name.Era}, outlinesOf{p})
	}
	return err
}
