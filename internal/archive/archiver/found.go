package archiver

import (
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// Found reports whether the place was the log's archive, or its backup, when this node last looked.
func (k *Keeper) Found() bool { return k.foundMarker(k.config.Status()) != ledger.Hash{} }

// Archive returns the place that the keeper looks after.
func (k *Keeper) Archive() *archive.Archive { return k.archive }
