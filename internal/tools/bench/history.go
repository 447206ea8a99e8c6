package bench

import (
	"context"
	"errors"
	"io"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

// A history writes a run's history file. A nil one writes nothing.
type history struct{ file *historyfile.Recorder }

type appendLine struct {
	Op string `json:"op"`
	historyfile.Entry
	Due      int64            `json:"due"`
	Start    int64            `json:"start"`
	End      int64            `json:"end"`
	Position *ledger.Position `json:"position,omitempty"`
	Error    string           `json:"error,omitempty"`
}

type freshLine struct {
	Op    string             `json:"op"`
	Start int64              `json:"start"`
	End   int64              `json:"end"`
	Next  *ledger.Position   `json:"next,omitempty"`
	Last  *historyfile.Entry `json:"last,omitempty"`
	Error string             `json:"error,omitempty"`
}

func newHistory(out io.Writer, log ledger.Hash, from ledger.Position, start time.Time) *history {
	if out == nil {
		return nil
	}
	h := &history{historyfile.NewRecorder(out, start)}
	h.file.Begin(log, from, false)
	return h
}

// sending begins the line that answered completes.
func (h *history) sending(w writerName, sequence uint64, key string, payload []byte, due time.Duration) *appendLine {
	if h == nil {
		return nil
	}
	entry := historyfile.Name(&ledger.Entry{Origin: w.origin, Writer: w.id, Sequence: sequence, Key: key, Payload: payload})
	return &appendLine{Op: "append", Entry: entry, Due: h.file.Stamp(due), Start: h.file.Now()}
}

func (h *history) answered(line *appendLine, receipt *ledger.Receipt, err error) {
	if h == nil {
		return
	}
	line.End = h.file.Now()
	line.Error = historyfile.Word(err)
	if err == nil {
		line.Position = &receipt.Position
	}
	h.file.Write(line)
}

func (h *history) read(e *client.Entry) {
	if h != nil {
		h.file.Read(e)
	}
}

func (h *history) fresh(start time.Duration, last *client.Entry, err error) {
	if h == nil {
		return
	}
	if errors.Is(err, context.Canceled) { // by the end of the run, not by the cluster
		err = client.ErrOutcomeUnknown
	}
	line := &freshLine{Op: "fresh", Start: h.file.Stamp(start), End: h.file.Now(), Error: historyfile.Word(err)}
	if err == nil {
		line.Next = new(after(last))
	}
	if err == nil && last != nil {
		line.Last = new(historyfile.Name(&last.Entry))
	}
	h.file.Write(line)
}

func (h *history) close(whole bool) error {
	if h == nil {
		return nil
	}
	return h.file.End(whole, 0)
}
