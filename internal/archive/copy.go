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

// LooseKinds is every kind of object that is no part of a segment. A kind comes after those that its objects name.
var LooseKinds = []Kind{eras, charters, Headers, chunks, snapshots, replay, OldRecords, Records}

// Objects yields the names of a kind's objects, of every era, whatever their sizes in the store.
func (a *Archive) Objects(ctx context.Context, kind Kind) iter.Seq2[Name, error] {
	return func(yield func(Name, error) bool) {
		c := a.everyEra(kind)
		for {
			bounded, cancel := context.WithTimeout(ctx, ReadTimeout)
			more, err := c.next(bounded)
			cancel()
			if err != nil {
				yield(Name{}, err)
			}
			if !more || !yield(c.name, nil) {
				return
			}
		}
	}
}

// ErrNotCopied reports a sound object of one store, of which another has no copy.
var ErrNotCopied = errors.New("it has not been copied")

// CheckCopy fails with ErrNotCopied if another store gives an object, and this one gives none with the same content.
// An object that neither store has whole is nothing to copy. One that the other store withholds is an error, since it may be whole.
func (a *Archive) CheckCopy(ctx context.Context, from *Archive, kind Kind, n Name) error {
	data, err := a.lackedObject(ctx, from, kind, n)
	if data != nil {
		return fmt.Errorf("object %s: %w", n.path(kind), ErrNotCopied)
	}
	return err
}

// CopyObject stores what [Archive.CheckCopy] would find lacking, and reports whether it has. The caller checks the marker.
// The copy keeps the object's name, unless a rotten or false object has that here.
func (a *Archive) CopyObject(ctx context.Context, from *Archive, kind Kind, n Name) (wrote bool, _ error) {
	data, err := a.lackedObject(ctx, from, kind, n)
	if data == nil {
		return false, err
	}
	err = a.putBytes(ctx, kind, n, data)
	if err == nil {
		return true, nil
	} else if !errors.Is(err, fs.ErrExist) {
		return false, err
	} else if _, err := a.getBytes(ctx, kind, n); !Unusable(err) { // another node may have copied it meanwhile
		return false, err
	}
	_, err = a.putSalted(ctx, kind, n, append(a.newHead(), data[headBytes:]...))
	return err == nil, err
}

// lackedObject returns the bytes of another store's object, unless this store gives the same content, or there is nothing to copy.
func (a *Archive) lackedObject(ctx context.Context, from *Archive, kind Kind, n Name) ([]byte, error) {
	if _, err := a.getBytes(ctx, kind, n); !Unusable(err) {
		return nil, err
	}
	data, err := from.getBytes(ctx, kind, n)
	if Lacks(err) || err == nil && (len(data) < headBytes || !bytes.HasPrefix(data, a.label())) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found := false
	listErr := a.each(ctx, kind, n.High, func(twin Name) bool {
		if twin.Range == n.Range && twin.Bytes == n.Bytes && twin.Hash != n.Hash {
			var own []byte
			if own, err = a.getBytes(ctx, kind, twin); err == nil {
				found = bytes.HasPrefix(own, a.label()) && bytes.Equal(own[headBytes:], data[headBytes:])
			} else if Unusable(err) {
				err = nil
			}
		}
		return twin.High == n.High && !found && err == nil
	})
	if err = errors.Join(err, listErr); found || err != nil {
		return nil, err
	}
	return data, nil
}

// CopyEvidence stores the evidence of a segment that a reader has verified, without its outlines and bodies.
// The lineage is that reader's. To a reader of this store the segment is one whose entries have expired.
func (a *Archive) CopyEvidence(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, p *Segment) error {
	err := a.CheckMarker(ctx, marker)
	if err == nil {
		err = a.putLine(ctx, lineage, p.Proposal(p.Name.High).Charter)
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
