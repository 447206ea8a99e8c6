package check

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu      sync.Mutex
	file    *bufio.Writer // keeps its first error
	encoder *json.Encoder
}

// NewRecorder returns a recorder whose first line should be [Recorder.Begin]'s.
func NewRecorder(file io.Writer) *Recorder {
	r := &Recorder{began: time.Now(), file: bufio.NewWriterSize(file, 1<<16)}
	r.encoder = json.NewEncoder(r.file)
	return r
}

// Now returns a time that never goes back.
func (r *Recorder) Now() int64 { return r.began.UnixMicro() + time.Since(r.began).Microseconds() }

// Begin writes the first line.
func (r *Recorder) Begin(log ledger.Hash, from uint64, sole bool) {
	r.Write(Line{Op: "begin", Format: Format, Log: hex.EncodeToString(log[:]), From: from, Sole: sole, Time: r.Now()})
}

// Write adds a line. Errors are left for [Recorder.End].
func (r *Recorder) Write(line Line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.encoder.Encode(&line)
}

// Read records an entry that the history's one live reader saw.
func (r *Recorder) Read(e *client.Entry) {
	position := uint64(e.Position)
	r.Write(Line{Op: "read", Entry: Name(&e.Entry), Position: &position, Time: r.Now()})
}

// End writes the last line. Unless settled is 0, the live reader reached the
// end of a fresh read that began then, when every append had ended.
func (r *Recorder) End(settled int64) error {
	r.Write(Line{Op: "end", Time: r.Now(), Whole: settled != 0, Start: settled})
	return r.file.Flush()
}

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
	if err := r.begin(h, &Line{Op: "begin", Format: Format, Log: hex.EncodeToString(log[:]), From: h.from}); err != nil {
		return fmt.Errorf("the cluster: %w", err)
	}
	for again := true; again; {
		again = false
		for e, err := range c.Read(ctx, client.Query{From: ledger.Position(h.next), Fresh: true}) {
			var gone *client.GoneError
			switch {
			case errors.As(err, &gone) && uint64(gone.First) > h.next:
				r.report.Discarded += int(uint64(gone.First) - h.next)
				h.next, again = uint64(gone.First), true
			case err != nil:
				return fmt.Errorf("reading the log back from position %d: %w", h.next, err)
			default:
				position := uint64(e.Position)
				_ = r.add(h, &Line{Op: "read", Entry: Name(&e.Entry), Position: &position})
			}
		}
	}
	if h.next < known {
		r.report.add(Kept, "the log now ends at %d, but it had %d entries", h.next, known)
	}
	return nil
}
