package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	lookupTimeout = 30 * time.Second // with no progress
	shownEntries  = 200              // the latest
	shownBytes    = 4 << 10          // of each payload
)

// A found is the answer to a lookup.
type found struct {
	Error        string          `json:"error,omitempty"`
	Entries      []shownEntry    `json:"entries"`
	Total        int             `json:"total"`
	CompleteFrom ledger.Position `json:"complete_from"`
	Sources      []string        `json:"sources"`
}

type shownEntry struct {
	Position ledger.Position `json:"position"`
	Time     time.Time       `json:"time"`
	Origin   string          `json:"origin"`
	Text     string          `json:"text"`
}

// lookup takes the key as the request's body, which keeps it out of the browser's history.
func (c *Console) lookup(w http.ResponseWriter, r *http.Request) {
	// The server's limit on an answer begins only when there is one. These calls fail only if the browser has gone.
	response := http.NewResponseController(w)
	_ = response.SetWriteDeadline(time.Time{})
	answer, err := c.find(r.Context(), r.Body)
	_ = response.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err != nil {
		answer.Error = err.Error()
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // it fails only if the browser has gone
}

func (c *Console) find(ctx context.Context, body io.Reader) (found, error) {
	key, err := io.ReadAll(io.LimitReader(body, ledger.MaxStringBytes+1))
	if err != nil {
		return found{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(lookupTimeout, func() { cancel(fmt.Errorf("%w: no progress for %v", client.ErrUnavailable, lookupTimeout)) })
	defer stall.Stop()
	progress := func(client.History) { stall.Reset(lookupTimeout) }
	history, err := c.watcher.client.Lookup(ctx, string(key), client.LookupOptions{Fresh: true, Partial: true, Progress: progress})
	if err != nil {
		return found{}, err
	}
	answer := found{Entries: []shownEntry{}, Total: len(history.Entries), CompleteFrom: history.CompleteFrom, Sources: history.Sources}
	for _, e := range history.Entries[max(0, answer.Total-shownEntries):] {
		answer.Entries = append(answer.Entries, shownEntry{e.Position, e.Time, e.Origin, readable(e.Payload)})
	}
	return answer, nil
}

// readable gives each HL7 segment a line, and says so if it cuts the payload short.
func readable(payload []byte) string {
	text := strings.ReplaceAll(string(payload[:min(len(payload), shownBytes)]), "\r", "\n")
	if len(payload) > shownBytes {
		text += "… and " + strconv.Itoa(len(payload)-shownBytes) + " bytes more"
	}
	return text
}
