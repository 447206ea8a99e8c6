package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// ReadEvidence hands visit the evidence of each segment, by era and height, of every branch. It then does the same
// with what else the outlines prove, since a reader would take that too. It reads no entries, and hands on nothing
// of any patient. No signature is checked, and an object that is damaged is left out.
//
// If the store withholds an object, the rest are visited. The error is then ErrWithheld, or ErrOutlinesUnread if nothing else is amiss.
func ReadEvidence(ctx context.Context, address string, log ledger.Hash, visit func(*blockstore.Evidence) error) error {
	a, err := Open(address, log)
	if err != nil {
		return err
	}
	if err := a.checkLayout(ctx); err != nil {
		return err
	}
	r := &evidenceRead{archive: a, visit: visit, visited: map[ledger.Hash]bool{}}
	withheld, err := r.read(ctx, Evidence)
	if err != nil {
		return errors.Join(err, withheld)
	}
	// Every outline is read, since false evidence can name a liar's outlines and say that they are of other blocks.
	refused, err := r.read(ctx, Outlines)
	if errors.Is(err, errUnlistable) {
		refused = err
		err = nil
	}
	switch {
	case err != nil, withheld != nil:
		return errors.Join(err, withheld)
	case len(r.visited) == 0:
		return fmt.Errorf("the archive %s holds nothing of log %v", address, log)
	case refused != nil:
		return fmt.Errorf("%w: %w", ErrOutlinesUnread, refused)
	}
	return nil
}

var errUnlistable = errors.New("there is no right to list them")

// An evidenceRead is one call of ReadEvidence.
type evidenceRead struct {
	archive *Archive
	visit   func(*blockstore.Evidence) error
	visited map[ledger.Hash]bool // the hash of each segment's proposals and certificates
}

// read visits the objects of a kind. It returns why the store has withheld one, and any other failure.
func (r *evidenceRead) read(ctx context.Context, kind Kind) (withheld, err error) {
	seen := map[ledger.Hash]bool{r.archive.log: true}
	listErr := merge(ctx, rightSized(func(n Name) bool {
		n.ofOutlines = kind == Outlines
		var p *Segment
		if p, err = r.archive.getEvidence(ctx, n); err == nil {
			err = r.take(ctx, p, seen)
		} else if errors.Is(err, ErrWithheld) {
			withheld = err
			err = nil
		} else if Lacks(err) {
			err = nil
		}
		return err == nil
	}), r.archive.everyEra(kind))
	if errors.Is(listErr, fs.ErrPermission) {
		listErr = fmt.Errorf("%s: %w: %w", kind, errUnlistable, listErr)
	}
	return withheld, cmp.Or(err, listErr)
}

func (r *evidenceRead) take(ctx context.Context, p *Segment, seen map[ledger.Hash]bool) error {
	if err := r.archive.visitChartersBefore(ctx, p, seen, r.visit); err != nil {
		return err
	}
	hash := sha256.Sum256(ledger.Marshal(&blockstore.Evidence{Proposals: p.Evidence.Proposals, Certificates: p.Evidence.Certificates}))
	if p.Name.ofOutlines && r.visited[hash] {
		return nil
	}
	r.visited[hash] = true
	return r.visit(&p.Evidence)
}
