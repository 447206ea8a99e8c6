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

// notes is the write-ahead log of the routine chain's pending events.
type notes struct {
	folder  disk.Folder
	pending *pending

	mu     sync.Mutex
	open   *noteGroup // takes new notes, or is nil
	latest *noteGroup // has the last note

	writing await.Mutex
	name    string // of the file that is being written, if any
	size    int
	serial  int64
	retired []string // files all of whose events have been taken
}

// A noteGroup is the notes that share a sync.
type noteGroup struct {
	notes   []note
	begin   sync.Once
	written chan struct{}
}

// add is [pending.add].
func (n *notes) add(e Event) (news bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open == nil {
		n.open = &noteGroup{written: make(chan struct{})}
		n.latest = n.open
	}
	e.Time = now()
	if len(n.open.notes) < maxGroupNotes {
		n.open.notes = append(n.open.notes, note{e})
	}
	_, news = n.pending.add(e)
	return news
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

func (n *notes) sync(ctx context.Context) error {
	n.mu.Lock()
	group := n.latest
	n.mu.Unlock()
	if group == nil {
		return nil
	}
	group.begin.Do(func() { go n.flush(group) })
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
	if n.name == "" {
		n.serial = max(n.serial+1, time.Now().UnixNano())
		n.name, n.size = filepath.Join(Folder, fmt.Sprint(notesPrefix, n.serial)), disk.LabelBytes
	}
	var records []byte
	head := disk.Head{Salt: notesSalt(n.name)}
	for i := range group.notes {
		records = disk.AppendRecord(records, head, &group.notes[i])
	}
	err := n.folder.Update(n.name, func(file vfs.File, _ int64) error {
		_, err := file.WriteAt(records, int64(n.size))
		return err
	})
	if err == nil {
		n.size += len(records)
	}
	group.notes = nil
}

// take is [pending.take]. Later notes go in another file.
func (n *notes) take() (events []Event, lost uint64) {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.mu.Lock()
	group := n.open
	n.open = nil
	events, lost = n.pending.take()
	n.mu.Unlock()
	if group != nil {
		n.write(group)
	}
	if n.name != "" {
		n.retired, n.name = append(n.retired, n.name), ""
	}
	return events, lost
}

// removeTaken is called once all that has been taken is saved. If a file stays, the next run counts its events again.
func (n *notes) removeTaken() {
	n.writing.Lock()
	retired := n.retired
	n.retired = nil
	n.writing.Unlock()
	for _, name := range retired {
		_ = n.folder.Remove(name)
	}
	if len(retired) > 0 {
		_ = n.folder.FS.SyncDir(n.folder.Path(Folder))
	}
}

// replay makes the notes of earlier runs pending, given the folder's files. If it fails, it has done nothing.
func (n *notes) replay(files map[string]int64) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	var names []string
	var events []Event
	for _, base := range slices.Sorted(maps.Keys(files)) {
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
		names = append(names, name)
	}
	for _, e := range events {
		n.pending.add(e)
	}
	n.retired = append(n.retired, names...)
	return nil
}
