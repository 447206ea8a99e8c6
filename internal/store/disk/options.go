package disk

import (
	"log/slog"

	"example.com/kestrel/internal/priority"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// Options says how to open a store. Only Log is required.
type Options struct {
	Bulk *priority.Bulk // says when bodies are written at a low priority; may be nil

	Log          ledger.Hash
	Logger       *slog.Logger
	SegmentBytes int    // the size past which a journal moves on to a new file
	BlankBytes   int64  // of files to write in advance, if the folder is new
	FS           vfs.FS // nil for the machine's

	// ShortTimers has a busy pack store sync more often. It is the node's setting short_timers.
	ShortTimers bool

	// ReadOnly opens a folder that must exist, and changes nothing in it. Only the store's reads and Close may be used.
	ReadOnly bool
}

// WithDefaults gives the options a file system and a logger, where they have none.
func (o Options) WithDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.OS{}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return o
}
