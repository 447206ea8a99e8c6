package disclosure

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A signed batch for each answer would cost every keeper a sync and hundreds of bytes. So a routine event is first synced as a note,
// unsigned and on this node's disk alone. A file of notes is removed once its events are in saved batches. A run signs any that it finds.

const (
	notesPrefix = "notes."
	// maxGroupNotes is more than the calls that a node serves at once. It is reached if the disk hangs, and callers try again.
	maxGroupNotes = 1 << 17
)

// notesSalt comes from a file's name, which has the nanosecond of its making. So no caller's text can pass for a note.
func notesSalt(name string) disk.Salt {
	sum := sha256.Sum256([]byte(filepath.Base(name)))
	return disk.Salt(sum[:])
}

// A note is an event with its era.
type note struct{ Event }

func (n *note) Code(c *ledger.Codec) {
	codeVersion(c)
	ledger.Uint64(c, &n.Era)
	n.Event.Code(c)
}

// notes is the write-ahead log of the routine chain's pending events, and of the export's lines.
type notes struct {
	folder  disk.Folder
	pending *pending
	export  *export // or nil

	mu     sync.Mutex
	open   *noteGroup // takes new notes, or is nil
	latest *noteGroup // has the last note
	// repeats has the calls since the last batch, and repeatsBefore those before that: see calls.go.
	repeats, repeatsBefore map[Call]repeat
	untaken                bool // something has been noted since the last batch

	writing await.Mutex
	current noteFile // is being written, if it has a name
	serial  int64
	refused []Line     // which the disk has yet to take
	retired []noteFile // all of whose events have been taken
}

type noteFile struct {
	name string
	size int64
}

// A noteGroup is the notes that share a sync.
type noteGroup struct {
	notes   []note
	lines   []Line
	begin   sync.Once
	written chan struct{}
}

// add is [pending.add].
func (n *notes) add(e Event) addition {
	n.mu.Lock()
	defer n.mu.Unlock()
	e.Time = now()
	return n.addLocked(e)
}

func (n *notes) addLocked(e Event) addition {
	if group := n.openGroup(); len(group.notes) < maxGroupNotes {
		group.notes = append(group.notes, note{e})
		n.addLineLocked(&e)
	}
	return n.pending.add(e)
}

// addLine is for an event that is signed in the other chain.
func (n *notes) addLine(e *Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addLineLocked(e)
}

func (n *notes) addLineLocked(e *Event) {
	if n.export == nil {
		return
	}
	if l, has := e.line(); has && len(n.openGroup().lines) < maxGroupNotes {
		n.open.lines = append(n.open.lines, l)
	}
}

// openGroup requires the lock.
func (n *notes) openGroup() *noteGroup {
	if n.open == nil {
		n.open = &noteGroup{written: make(chan struct{})}
		n.latest = n.open
	}
	n.untaken = true
	return n.open
}

func (n *notes) hasUntaken() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.untaken
}

// Sync returns once all that has been noted is on this node's disk. It also returns nil if the disk refuses the notes,
// so that a full disk stops no reader. The events then wait in memory, and their loss would show as a gap.
// A node that is being revoked waits for the keepers too.
func (r *Recorder) Sync(ctx context.Context) error {
	if err := r.notes.sync(ctx); err != nil {
		return err
	}
	return r.handOverIfClosed(ctx)
}

// beginSync returns the group that has the last note, or nil.
func (n *notes) beginSync() *noteGroup {
	n.mu.Lock()
	group := n.latest
	n.mu.Unlock()
	if group != nil {
		group.begin.Do(func() { go n.flush(group) })
	}
	return group
}

func (n *notes) sync(ctx context.Context) error {
	group := n.beginSync()
	if group == nil {
		return nil
	}
	select {
	case <-group.written:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(callTimeout):
		return fmt.Errorf("this node's disk has not taken a record of access in %v, so it gives no entries", callTimeout)
	}
}

// flush writes a group, unless that has been done.
func (n *notes) flush(group *noteGroup) {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.mu.Lock()
	due := n.open == group
	if due {
		n.open = nil
	}
	n.mu.Unlock()
	if due {
		n.write(group)
	}
}

func (n *notes) write(group *noteGroup) {
	defer close(group.written)
	to := &n.current
	if to.name == "" {
		n.serial = max(n.serial+1, time.Now().UnixNano())
		*to = noteFile{filepath.Join(Folder, fmt.Sprint(notesPrefix, n.serial)), int64(disk.LabelBytes)}
	}
	var records []byte
	head := disk.Head{Salt: notesSalt(to.name)}
	for i := range group.notes {
		records = disk.AppendRecord(records, head, &group.notes[i])
	}
	records = appendLines(records, to.name, group.lines)
	if n.append(records) != nil {
		n.holdLines(group.lines)
	} else if len(n.refused) > 0 && n.append(appendLines(nil, to.name, n.refused)) == nil {
		n.refused = nil
	}
	group.notes, group.lines = nil, nil
}

func (n *notes) append(records []byte) error {
	err := n.folder.Update(n.current.name, func(file vfs.File, _ int64) error {
		_, err := file.WriteAt(records, n.current.size)
		return err
	})
	if err == nil {
		n.current.size += int64(len(records))
	}
	return err
}

// holdLines keeps lines until the disk takes notes again. If there are too many, the last says that the rest are missing.
func (n *notes) holdLines(lines []Line) {
	for _, l := range lines {
		if len(n.refused) == maxGroupNotes {
			n.refused = append(n.refused, missingLine(l.Time))
		} else if len(n.refused) < maxGroupNotes {
			n.refused = append(n.refused, l)
		}
	}
}

// take is [pending.take]. Later notes go in another file.
func (n *notes) take() (events []Event, lost uint64) {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.mu.Lock()
	n.noteRepeats()
	if len(n.refused) > 0 {
		n.openGroup()
	}
	group := n.open
	n.open, n.untaken = nil, false
	events, lost = n.pending.take()
	n.mu.Unlock()
	if group != nil {
		n.write(group)
	}
	if n.current.name != "" {
		n.retired, n.current = append(n.retired, n.current), noteFile{}
	}
	return events, lost
}

// releaseTaken is called once all that has been taken is saved. If a file stays, the next run counts its events again.
func (n *notes) releaseTaken() {
	n.writing.Lock()
	retired := n.retired
	n.retired = nil
	n.writing.Unlock()
	for _, f := range retired {
		if n.export != nil {
			_ = n.export.take(f)
		} else {
			_ = n.folder.Remove(f.name)
		}
	}
	if len(retired) > 0 {
		_ = n.folder.FS.SyncDir(n.folder.Path(Folder))
	}
}

// replay makes the notes of earlier runs pending, given the folder's files. If it fails, it has done nothing.
func (n *notes) replay(files map[string]int64) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	var found []noteFile
	var events []Event
	bases := slices.Sorted(maps.Keys(files))
	for _, base := range bases {
		if !strings.HasPrefix(base, notesPrefix) {
			continue
		}
		name := filepath.Join(Folder, base)
		data, err := n.folder.Read(name, 0, 0, disk.ToEnd)
		if disk.UnlessUnreadable(err) != nil {
			return err
		}
		for _, record := range disk.Records(data, notesSalt(name)) {
			if noted := new(note); ledger.Unmarshal(record.Body, noted) == nil && (noted.Kind != Lookup || len(noted.Keys) == 1) {
				events = append(events, noted.Event)
			}
		}
		found = append(found, noteFile{name, files[base]})
	}
	for _, e := range events {
		n.pending.add(e)
	}
	n.retired = append(n.retired, found...)
	if n.export != nil {
		n.export.resume(bases, files)
	}
	return nil
}
