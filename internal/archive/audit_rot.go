package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// ErrEvidenceRotten reports an object that is not what its name says, and that may have been of another branch than the sound ones.
var ErrEvidenceRotten = errors.New("it is damaged, and may have shown a fork")

// maxRotInAudit bounds the rotten objects that one reading looks into, and the sound rivals of each.
const maxRotInAudit = 1024

// rotInAudit is the rotten objects that one reading has met. A node that mends the archive cannot delete such an object.
// So one is let pass if its bytes still hold the signature of a sound object's block at its last height: it was of that chain.
type rotInAudit struct {
	rotten  []rottenObject
	tooMany bool

	end   ledger.Height
	atEnd []ledger.Signature // of the last blocks of the sound objects that end there
}

type rottenObject struct {
	kind  Kind
	name  Name
	sound []ledger.Signature // of other objects' blocks at its last height
}

// note takes a rotten object. Objects come to note and noteSound in order of their last heights.
func (r *rotInAudit) note(kind Kind, n Name) {
	object := rottenObject{kind: kind, name: n}
	if n.High == r.end {
		object.sound = slices.Clone(r.atEnd)
	}
	if len(r.rotten) == maxRotInAudit {
		r.tooMany = true
	} else {
		r.rotten = append(r.rotten, object)
	}
}

func (r *rotInAudit) noteSound(p *Segment) {
	add := func(to *[]ledger.Signature, h ledger.Height) {
		if p.Name.Has(h) && len(*to) < maxRotInAudit {
			*to = append(*to, p.Proposal(h).Signature)
		}
	}
	if p.Name.High != r.end {
		r.end, r.atEnd = p.Name.High, nil
	}
	add(&r.atEnd, r.end)
	for i := range r.rotten {
		add(&r.rotten[i].sound, r.rotten[i].name.High)
	}
}

// unexplained names a rotten object that no sound one stands in for, if there is any.
func (r *rotInAudit) unexplained(ctx context.Context, a *Archive) error {
	for _, object := range r.rotten {
		path := object.name.path(object.kind)
		left, _ := a.bucket.get(ctx, path, object.name.Bytes) // with no bytes, nothing stands in for it
		if r.tooMany || !slices.ContainsFunc(object.sound, func(s ledger.Signature) bool { return bytes.Contains(left, s[:]) }) {
			return fmt.Errorf("object %s: %w; restore it, or have it removed if it is a stray", path, ErrEvidenceRotten)
		}
	}
	return nil
}
