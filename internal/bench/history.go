package bench

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// historyFormat names the format that docs/bench.md specifies.
const historyFormat = "kestrel-history-1"

// A history records what clients sent and got back. A nil one records nothing.
type history struct {
	start time.Time

	mu  sync.Mutex
	out *bufio.Writer // keeps its first error for close
}

type beginLine struct {
	Op     string          `json:"op"`
	Format string          `json:"format"`
	Log    ledger.Hash     `json:"log"`
	From   ledger.Position `json:"from"`
	Time   int64           `json:"time"`
}

// An entryID says which entry a line is about.
type entryID struct {
	Origin   string `json:"origin"`
	Writer   string `json:"writer"`
	Sequence uint64 `json:"sequence"`
	Key      string `json:"key"`
	Hash     string `json:"hash"`
}

type appendLine struct {
	Op string `json:"op"`
	entryID
	Due      int64            `json:"due"`
	Start    int64            `json:"start"`
	End      int64            `json:"end"`
	Position *ledger.Position `json:"position,omitempty"`
	Error    string           `json:"error,omitempty"`
}

type readLine struct {
	Op string `json:"op"`
	entryID
	Position ledger.Position `json:"position"`
	Time     int64           `json:"time"`
}

type freshLine struct {
	Op    string           `json:"op"`
	Start int64            `json:"start"`
	End   int64            `json:"end"`
	Next  *ledger.Position `json:"next,omitempty"`
	Last  *entryID         `json:"last,omitempty"`
	Error string           `json:"error,omitempty"`
}

type endLine struct {
	Op    string `json:"op"`
	Time  int64  `json:"time"`
	Whole bool   `json:"whole"`
}

func newHistory(out io.Writer, log ledger.Hash, from ledger.Position, start time.Time) *history {
	if out == nil {
		return nil
	}
	h := &history{start: start, out: bufio.NewWriterSize(out, 1<<20)}
	h.write(&beginLine{"begin", historyFormat, log, from, h.stamp(0)})
	return h
}

// stamp gives a time of the run in Unix microseconds. The wall clock is read only once, so stamps never go back.
func (h *history) stamp(t time.Duration) int64 { return h.start.UnixMicro() + t.Microseconds() }

func (h *history) now() int64 { return h.stamp(time.Since(h.start)) }

// sending begins the line that answered completes.
func (h *history) sending(w writerName, sequence uint64, key string, payload []byte, due time.Duration) *appendLine {
	if h == nil {
		return nil
	}
	id := entryID{w.origin, w.id, sequence, key, payloadHash(payload)}
	return &appendLine{Op: "append", entryID: id, Due: h.stamp(due), Start: h.now()}
}

func (h *history) answered(line *appendLine, receipt *ledger.Receipt, err error) {
	if h == nil {
		return
	}
	if line.End, line.Error = h.now(), errorClass(err); err == nil {
		line.Position = &receipt.Position
	}
	h.write(line)
}

func (h *history) read(e *client.Entry) {
	if h != nil {
		h.write(&readLine{"read", idOf(e), e.Position, h.now()})
	}
}

func (h *history) fresh(start time.Duration, last *client.Entry, err error) {
	if h == nil {
		return
	}
	line := &freshLine{Op: "fresh", Start: h.stamp(start), End: h.now(), Error: errorClass(err)}
	if err == nil {
		line.Next = new(after(last))
	}
	if err == nil && last != nil {
		line.Last = new(idOf(last))
	}
	h.write(line)
}

func (h *history) close(whole bool) error {
	if h == nil {
		return nil
	}
	h.write(&endLine{"end", h.now(), whole})
	return h.out.Flush()
}

func (h *history) write(line any) {
	encoded, _ := json.Marshal(line) // these types always encode
	h.mu.Lock()
	defer h.mu.Unlock()
	_, _ = h.out.Write(encoded)
	_ = h.out.WriteByte('\n')
}

func idOf(e *client.Entry) entryID {
	return entryID{e.Origin, e.Writer, e.Sequence, e.Key, payloadHash(e.Payload)}
}

func payloadHash(payload []byte) string {
	sum := sha256.Sum256(payload)
	return hex.EncodeToString(sum[:8])
}

// An unknown outcome comes first, because it may wrap any of the others as its cause.
var errorClasses = []struct {
	err   error
	class string
}{
	{client.ErrOutcomeUnknown, "unknown"}, {client.ErrUnavailable, "unavailable"}, {client.ErrGap, "gap"},
	{client.ErrInvalid, "invalid"}, {client.ErrConflict, "conflict"}, {client.ErrAlreadyApplied, "already_applied"},
	{client.ErrExpired, "expired"}, {client.ErrDenied, "denied"}, {client.ErrClosed, "closed"},
	{client.ErrForked, "forked"},
}

func errorClass(err error) string {
	if err == nil {
		return ""
	}
	for _, c := range errorClasses {
		if errors.Is(err, c.err) {
			return c.class
		}
	}
	return "other"
}
