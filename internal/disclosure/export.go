package disclosure

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
)

// The export is a plain copy of a node's own records, for its hospital's log system. No call waits for it.
//
// An event's line is synced with its note, in the same file. Once the notes are signed, that file is renamed in place of being removed,
// and it stays until its lines are in the export. So a power cut loses no line, and may repeat those of one file.
// If the export falls too far behind, a line says that some are missing. The signed records have them all: see folder.go.

const (
	unexportedPrefix = "unexported."
	// exportStall is how long a write to the export may take before the status says so.
	exportStall = 10 * time.Second
	// exportGrace is how long a node that stops waits for its last lines. Any that are left wait for the next start.
	exportGrace = 2 * time.Second
)

type export struct {
	node       string
	folder     disk.Folder
	to         *exportFile
	maxBacklog int64
	more       await.Signal
	queued     string // the backlog's first, once its lines are queued; only the exporting goroutine uses it

	mu      sync.Mutex
	backlog []unexported // oldest first
	bytes   int64        // of the backlog
	skips   bool         // the backlog ends in a missing line
	failure error
	writing time.Time // when the present write began, or zero
}

type unexported struct {
	name string
	cost int64
}

// newExport returns nil if the node has no file. The file and its forerunner each have three eighths of the bound, and the backlog the rest.
func newExport(config *Config) *export {
	if config.ExportFile == "" {
		return nil
	}
	return &export{
		node: config.Credentials.Name, folder: config.Folder, more: await.NewSignal(),
		to: &exportFile{path: config.ExportFile, rotateBytes: config.MaxBytes / 8 * 3}, maxBacklog: config.MaxBytes / 4,
	}
}

// resume takes up what earlier runs left, given the folder's files in order.
func (x *export) resume(bases []string, sizes map[string]int64) {
	for _, base := range bases {
		if strings.HasPrefix(base, unexportedPrefix) {
			x.enqueue(filepath.Join(Folder, base), sizes[base], false)
		}
	}
}

// take is given a file of notes whose events are all in saved batches.
func (x *export) take(notes noteFile) error {
	x.mu.Lock()
	full, skips := x.bytes >= x.maxBacklog, x.skips
	x.mu.Unlock()
	name := strings.Replace(notes.name, notesPrefix, unexportedPrefix, 1)
	switch {
	case full && skips:
		return x.folder.Remove(notes.name)
	case full:
		lines, err := readLines(x.folder, notes.name)
		if err == nil && len(lines) == 0 {
			return x.folder.Remove(notes.name)
		} else if err != nil {
			return err
		}
		notice := appendLines(disk.Label(x.folder.Log), notes.name, []Line{missingLine(lines[0].Time)})
		if err := x.folder.Replace(name, notice); err != nil {
			return err
		}
		x.enqueue(name, 0, true)
		return x.folder.Remove(notes.name)
	}
	err := x.folder.FS.Rename(x.folder.Path(notes.name), x.folder.Path(name))
	if err == nil {
		x.enqueue(name, notes.size, false)
	}
	return err
}

func (x *export) enqueue(name string, size int64, skips bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	cost := max(size, rangeCostBytes) // a disk block
	x.backlog, x.bytes, x.skips = append(x.backlog, unexported{name, cost}), x.bytes+cost, skips
	x.more.Raise()
}

// appendLines adds lines to the records of a file of notes. A note begins with its version, so neither passes for the other.
func appendLines(records []byte, name string, lines []Line) []byte {
	head := disk.Head{Salt: notesSalt(name)}
	for i := range lines {
		text, _ := json.Marshal(&lines[i]) // strings, numbers and a time of this age cannot fail
		records = disk.AppendRecord(records, head, disk.Raw(text))
	}
	return records
}

func readLines(folder disk.Folder, name string) (lines []Line, _ error) {
	data, err := folder.Read(name, 0, 0, disk.ToEnd)
	for _, record := range disk.Records(data, notesSalt(strings.Replace(name, unexportedPrefix, notesPrefix, 1))) {
		if l := (Line{}); len(record.Body) > 0 && record.Body[0] == '{' && json.Unmarshal(record.Body, &l) == nil {
			lines = append(lines, l)
		}
	}
	return lines, disk.UnlessUnreadable(err)
}

// begin exports in the background. Its result exports what is left and ends that, but gives up on a reader that takes nothing.
func (x *export) begin() (end func()) {
	if x == nil {
		return func() {}
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer x.to.close()
		x.to.adoptDrafts()
		for last := false; !last; {
			last = ctx.Err() != nil
			if x.drain() != nil {
				await.Sleep(ctx, pace.SlowestRetry)
				continue
			}
			select {
			case <-x.more:
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		stop()
		select {
		case <-done:
		case <-time.After(exportGrace):
		}
	}
}

// drain exports the whole backlog.
func (x *export) drain() error {
	for {
		err := x.timed(x.to.flush)
		if err == nil && x.queued != "" {
			err = x.finish()
		}
		next := ""
		x.mu.Lock()
		if len(x.backlog) > 0 {
			next = x.backlog[0].name
		}
		x.mu.Unlock()
		if err == nil && next != "" {
			err = x.queue(next)
		}
		x.mu.Lock()
		x.failure = err
		x.mu.Unlock()
		if err != nil || next == "" {
			return err
		}
	}
}

// queue gives the export's file the lines of the backlog's first.
func (x *export) queue(name string) error {
	lines, err := readLines(x.folder, name)
	if err != nil {
		return err
	}
	for i := range lines {
		lines[i].Node = x.node
	}
	x.to.queue(addUp(lines))
	x.queued = name
	return nil
}

// finish removes the backlog's first, whose lines are written.
func (x *export) finish() error {
	if err := x.folder.Remove(x.queued); err != nil {
		return err
	}
	x.queued = ""
	x.mu.Lock()
	defer x.mu.Unlock()
	x.bytes -= x.backlog[0].cost
	x.backlog = slices.Delete(x.backlog, 0, 1)
	return nil
}

func (x *export) timed(write func() error) error {
	set := func(t time.Time) {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.writing = t
	}
	set(time.Now())
	defer set(time.Time{})
	return write()
}

// Exports reports whether the node has a file for its records.
func (r *Recorder) Exports() bool { return r != nil && r.export != nil }

// ExportProblems says if the export cannot be written.
func (r *Recorder) ExportProblems() []string {
	x := r.export
	if x == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case x.failure != nil:
		return []string{fmt.Sprintf("its record of access cannot be written, and waits in its data folder: %v", x.failure)}
	case !x.writing.IsZero() && time.Since(x.writing) > exportStall:
		return []string{fmt.Sprintf("its record of access cannot be written, and waits in its data folder: %s takes no more", x.to.path)}
	}
	return nil
}
