package archive

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// ReadEvidence hands visit the evidence of each archive object, by height. It reads no
// entries. Nothing is verified, and an object that cannot be decoded is left out.
func ReadEvidence(ctx context.Context, address string, log ledger.Hash, visit func(*store.Evidence) error) error {
	a, err := Open(address, log)
	if err != nil {
		return err
	}
	for last := (store.Range{}); ; {
		archiveObjects, err := a.list(ctx, evidenceDir, last)
		switch {
		case err != nil:
			return err
		case len(archiveObjects) == 0 && last.High == 0:
			return fmt.Errorf("the archive %s holds nothing of log %v", address, log)
		case len(archiveObjects) == 0:
			return nil
		}
		for _, last = range archiveObjects {
			evidence, err := a.Evidence(ctx, last)
			if err == nil {
				err = visit(evidence)
			} else if errors.Is(err, ledger.ErrMalformed) {
				continue
			}
			if err != nil {
				return err
			}
		}
	}
}
