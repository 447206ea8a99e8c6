package access

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// draftPatience bounds a call's wait for a write that as a rule takes microseconds. So a disk that hangs stops no call.
	draftPatience = 20 * time.Millisecond
	// Beyond maxDraftBytes a draft takes only new lines. It is reached if the record's file hangs.
	maxDraftBytes = 16 << 20
)

// A draft is a hidden file with the lines that are still being added up, so that they outlast the process. It is never synced.
// A line is written when it is new, and again whenever its read goes further. Two files take turns.
type draft struct {
	path   string
	late   atomic.Bool // a call has given up on the present write
	writer sync.WaitGroup

	mu      sync.Mutex
	bytes   int
	queued  []byte
	written chan struct{} // closed once queued is
	writing bool
}

func draftPath(record string, turn int) string {
	return filepath.Join(filepath.Dir(record), fmt.Sprintf(".%s.draft%d", filepath.Base(record), turn))
}

// add returns a channel that is closed once the line is written, or nil if it will not be.
func (d *draft) add(l *line, isNew bool) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !isNew && d.bytes > maxDraftBytes {
		return nil
	}
	text, _ := json.Marshal(l) // strings and numbers cannot fail
	d.bytes += len(text)
	d.queued = append(append(d.queued, '\n'), text...) // the line before may be torn
	if d.written == nil {
		d.written = make(chan struct{})
	}
	if !d.writing {
		d.writing = true
		d.writer.Go(d.drain)
	}
	return d.written
}

func (d *draft) drain() {
	for {
		d.mu.Lock()
		text, written := d.queued, d.written
		d.queued, d.written = nil, nil
		d.writing = written != nil
		d.mu.Unlock()
		if written == nil {
			return
		}
		if file, err := openToAppend(d.path); err == nil { // the record's own file reports a bad disk
			_, _ = file.Write(text)
			_ = file.Close()
		}
		close(written)
		d.late.Store(false)
	}
}

func (d *draft) await(written <-chan struct{}, patience time.Duration) {
	if written == nil || d.late.Load() {
		return
	}
	select {
	case <-written:
	case <-time.After(patience):
		d.late.Store(true)
	}
}

// remove is called once nothing more is added. If the file stays, the next start repeats its lines.
func (d *draft) remove() {
	d.writer.Wait()
	_ = os.Remove(d.path)
}

// draftedLines returns the last version of each line that an earlier process left in a record's drafts.
func draftedLines(record string) (lines []line) {
	type identity struct {
		Event
		unixNano int64
	}
	index := map[identity]int{}
	for turn := range 2 {
		text, _ := os.ReadFile(draftPath(record, turn))
		for encoded := range bytes.Lines(text) {
			var l line
			if json.Unmarshal(encoded, &l) != nil {
				continue
			}
			id := identity{l.Event, l.Time.UnixNano()}
			if i, known := index[id]; !known {
				index[id] = len(lines)
				lines = append(lines, l)
			} else if l.Count > lines[i].Count {
				lines[i] = l
			}
		}
	}
	return lines
}
