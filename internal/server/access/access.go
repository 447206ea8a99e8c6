// Package access keeps a node's record of who read, wrote, gave orders or was denied, as JSON lines.
//
// No call waits for a sync of the record. Events gather in memory, where like ones are added up, and are written and
// synced once a second. Meanwhile a draft keeps them through a crash of the process (draft.go). rotate.go bounds the files.
// The record holds keys, which name patients, and never a payload. docs/operate/monitoring.md has the fields.
package access

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	// writeEvery bounds both what a power cut loses and the lines that one steady caller makes.
	writeEvery = time.Second
	// maxDetailed is how many different events of one caller may await writing with their particulars. It is
	// over three seconds of a key's calls at the default limit, so it is reached only if the disk stalls or fails.
	maxDetailed = 1 << 14
)

// An Event is one kind of thing that one caller did.
type Event struct {
	Caller
	Action string `json:"action"` // read, write, admin or denied
	Target
	Summed bool `json:"summed,omitempty"` // there were too many to keep apart, so the target is left out
}

// A Caller is the holder of a certificate.
type Caller struct {
	Hospital string `json:"hospital"`
	Name     string `json:"name"`
	Via      string `json:"via,omitempty"` // the node that passed the call on
}

// A Target is the particulars of a call.
type Target struct {
	Call    string `json:"call,omitempty"`
	Address string `json:"address,omitempty"` // of the caller, or of the node that passed the call on
	Key     string `json:"key,omitempty"`
	Origin  string `json:"origin,omitempty"` // the hospital whose entries were asked for
	From    uint64 `json:"from"`
}

// A line is like events, added up.
type line struct {
	Time time.Time `json:"time"` // of the first
	Node string    `json:"node"`
	Event
	Next  uint64 `json:"next"`
	Count int    `json:"count"`
}

// A Record is the file, and what has yet to be written to it. A nil one records nothing.
type Record struct {
	node, path string
	maxBytes   int64
	patience   time.Duration // for the draft

	mu       sync.Mutex
	lines    []line
	index    map[Event]int
	detailed map[Caller]int
	draft    *draft // of lines
	turn     int    // which file that is
	failure  error  // of the last write
}

// New returns a record that takes about maxBytes, in the file at path and two older ones. It first writes what a crash has left.
// A file that cannot be written is among its Problems, and does not keep the node from starting.
func New(node, path string, maxBytes int64) *Record {
	r := &Record{node: node, path: path, maxBytes: maxBytes, index: map[Event]int{}, detailed: map[Caller]int{}}
	r.patience = draftPatience
	r.draft = &draft{path: draftPath(path, 0)}
	for _, l := range draftedLines(path) {
		r.add(l)
	}
	r.draft.writer.Wait()
	_ = os.Remove(draftPath(path, 1)) // as a rule there is none
	r.failure = r.append(nil)
	r.write()
	return r
}

// Note records an event count times. For a read, next is the position after the last that it covered.
func (r *Record) Note(e Event, next uint64, count int) {
	if r == nil {
		return
	}
	r.mu.Lock()
	draft, written := r.draft, r.add(line{Event: e, Next: next, Count: count})
	r.mu.Unlock()
	draft.await(written, r.patience)
}

// add returns what [draft.add] does, or nil if only a count has changed.
func (r *Record) add(l line) <-chan struct{} {
	i, known := r.index[l.Event]
	if !known && r.detailed[l.Caller] >= maxDetailed {
		l.Event = Event{Caller: l.Caller, Action: l.Action, Summed: true}
		i, known = r.index[l.Event]
	}
	if known {
		r.lines[i].Count += l.Count
		if l.Next <= r.lines[i].Next {
			return nil
		}
		r.lines[i].Next = l.Next
		return r.draft.add(&r.lines[i], false)
	}
	if l.Time.IsZero() {
		l.Time = time.Now().UTC()
	}
	l.Node = r.node
	r.index[l.Event] = len(r.lines)
	r.detailed[l.Caller]++
	r.lines = append(r.lines, l)
	return r.draft.add(&l, true)
}

// Run writes the record until ctx ends, and once more then.
func (r *Record) Run(ctx context.Context) {
	if r == nil {
		return
	}
	ticker := time.NewTicker(writeEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		r.write()
	}
}

// write keeps the lines for next time if it fails.
func (r *Record) write() {
	r.mu.Lock()
	if len(r.lines) == 0 && r.failure == nil {
		r.mu.Unlock()
		return
	}
	lines, old := r.lines, r.draft
	r.lines = nil
	clear(r.index)
	clear(r.detailed)
	r.turn = 1 - r.turn
	r.draft = &draft{path: draftPath(r.path, r.turn)}
	r.mu.Unlock()

	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for i := range lines {
		_ = encoder.Encode(&lines[i]) // strings and numbers cannot fail
	}
	err := r.append(text.Bytes())

	r.mu.Lock()
	r.failure = err
	var redrafted <-chan struct{}
	if err != nil {
		for _, l := range lines {
			redrafted = cmp.Or(r.add(l), redrafted)
		}
	}
	r.mu.Unlock()
	if redrafted != nil {
		<-redrafted
	}
	old.remove()
}

// append opens the file each time, so that another program may move it away. It leaves no part of a line behind.
func (r *Record) append(text []byte) error {
	info, err := os.Stat(r.path)
	if err == nil && info.Size() > 0 && info.Size()+int64(len(text)) > r.fileBytes() {
		if err := r.rotate(); err != nil {
			return err
		}
	}
	file, err := openToAppend(r.path)
	if err != nil {
		return err
	}
	info, err = file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if _, err := file.Write(text); err != nil {
		return errors.Join(err, file.Truncate(info.Size()), file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}

func openToAppend(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Problems says if the record cannot be written.
func (r *Record) Problems() []string {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure == nil {
		return nil
	}
	return []string{fmt.Sprintf("its record of access cannot be written, and waits in memory: %v", r.failure)}
}
