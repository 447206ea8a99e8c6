package historyfile

import (
	"bufio"
	"encoding/json"
	"io"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Recorder writes a history file. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu   sync.Mutex
	file *bufio.Writer // keeps its first error, for End
}

// NewRecorder returns a recorder whose clock starts at began. Call [Recorder.Begin] first.
func NewRecorder(file io.Writer, began time.Time) *Recorder {
	return &Recorder{began: began, file: bufio.NewWriterSize(file, 1<<16)}
}

// Stamp returns the Unix microseconds of a time since the recorder began.
func (r *Recorder) Stamp(t time.Duration) int64 { return r.began.UnixMicro() + t.Microseconds() }

// Now stamps the present. The wall clock is read only once, so stamps never go back.
func (r *Recorder) Now() int64 { return r.Stamp(time.Since(r.began)) }

// Write adds a line, which must encode as a JSON object with an "op".
func (r *Recorder) Write(line any) {
	encoded, err := json.Marshal(line)
	if err != nil {
		panic(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.file.Write(encoded)
	_ = r.file.WriteByte('\n')
}

// Begin writes the first line. from is the log's length before any of the file's
// appends. sole says that nobody else writes to the log, and that it discards nothing.
func (r *Recorder) Begin(log ledger.Hash, from ledger.Position, sole bool) {
	r.Write(struct {
		Op     string          `json:"op"`
		Format string          `json:"format"`
		Log    ledger.Hash     `json:"log"`
		From   ledger.Position `json:"from"`
		Time   int64           `json:"time"`
		Sole   bool            `json:"sole,omitempty"`
	}{"begin", Format, log, from, r.Now(), sole})
}

// Read records an entry that the file's one live reader saw.
func (r *Recorder) Read(e *client.Entry) {
	r.Write(struct {
		Op string `json:"op"`
		Entry
		Position ledger.Position `json:"position"`
		Time     int64           `json:"time"`
	}{"read", Name(&e.Entry), e.Position, r.Now()})
}

// End writes the last line, and flushes. whole says that the live reader reached the
// end of a fresh read that began after every append had ended. settled is when that
// read began, or 0 if the caller does not know.
func (r *Recorder) End(whole bool, settled int64) error {
	r.Write(struct {
		Op    string `json:"op"`
		Time  int64  `json:"time"`
		Whole bool   `json:"whole"`
		Start int64  `json:"start,omitempty"`
	}{"end", r.Now(), whole, settled})
	return r.file.Flush()
}
