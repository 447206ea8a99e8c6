package check

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

// ReadBack adds what a live cluster holds now, as a history of its own. It must
// be called after the others were over: all that they saw must still be there,
// unless it is below what the cluster retains.
func (r *Record) ReadBack(ctx context.Context, c *client.Client, log ledger.Hash) error {
	h := &history{name: "the read-back"}
	known := uint64(0)
	if len(r.histories) > 0 {
		h.from = r.histories[0].from
	}
	for _, earlier := range r.histories {
		h.from = min(h.from, earlier.from)
	}
	for _, s := range r.sightings {
		known = max(known, s.position+1)
	}
	if err := r.begin(h, &Line{Op: "begin", Format: historyfile.Format, Log: hex.EncodeToString(log[:]), From: h.from}); err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	for again := true; again; {
		again = false
		for e, err := range c.Read(ctx, client.Query{From: ledger.Position(h.next), Fresh: true}) {
			var gone *client.GoneError
			switch {
			case errors.As(err, &gone) && uint64(gone.Next()) > h.next:
				r.report.Discarded += int(uint64(gone.Next()) - h.next)
				h.next, again = uint64(gone.Next()), true
			case err != nil:
				return fmt.Errorf("reading the log back from position %d: %w", h.next, err)
			default:
				position := uint64(e.Position)
				_ = r.add(h, &Line{Op: "read", Entry: historyfile.Name(&e.Entry), Position: &position})
			}
		}
	}
	if h.next < known {
		r.report.add(Kept, "the log now ends at %d, but it had %d entries", h.next, known)
	}
	return nil
}
