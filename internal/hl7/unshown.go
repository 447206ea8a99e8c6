package hl7

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/kestrel/ledger"
)

// unshown is a folder with an empty file for each message that has had to wait, and that the listener has not accepted since.
// It outlasts a file that a person moves away, so that no later mark of that patient says that the listener has seen it.
type unshown struct {
	dir   string
	mu    sync.Mutex
	names map[string][]string // by patient
}

func (u *unshown) open(cursorFile string) error {
	u.dir, u.names = cursorFile+".unshown", map[string][]string{}
	if err := os.MkdirAll(u.dir, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(u.dir)
	for _, file := range files {
		name := file.Name() + ".hl7"
		u.names[patientOf(name)] = append(u.names[patientOf(name)], name)
	}
	return err
}

func (u *unshown) pathOf(name string) string {
	return filepath.Join(u.dir, strings.TrimSuffix(name, ".hl7"))
}

// add returns once the name is synced.
func (u *unshown) add(name string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if slices.Contains(u.names[patientOf(name)], name) {
		return nil
	}
	u.names[patientOf(name)] = append(u.names[patientOf(name)], name)
	if err := os.WriteFile(u.pathOf(name), nil, 0o600); err != nil {
		return err
	}
	return syncFolder(u.dir)
}

// remove need not last, or even succeed: a name too many only fails a mark.
func (u *unshown) remove(name string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	patient := patientOf(name)
	i := slices.Index(u.names[patient], name)
	if i < 0 {
		return
	}
	_ = os.Remove(u.pathOf(name))
	u.names[patient] = slices.Delete(u.names[patient], i, i+1)
	if len(u.names[patient]) == 0 {
		delete(u.names, patient)
	}
}

// shownFrom returns the position from which the listener has had all of the patient's messages before the named one.
func (u *unshown) shownFrom(name string) ledger.Position {
	u.mu.Lock()
	defer u.mu.Unlock()
	return afterLast(u.names[patientOf(name)], leadingPosition(name))
}

// allShownFrom is shownFrom for every patient, up to a position.
func (u *unshown) allShownFrom(end ledger.Position) (from ledger.Position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, names := range u.names {
		from = max(from, afterLast(names, end))
	}
	return from
}

// leadingPosition reads the position in a file's name, or in an entry's id.
func leadingPosition(name string) ledger.Position {
	position, _ := strconv.ParseUint(positionOf(name), 10, 64) // a name that a person has made up counts as 0
	return ledger.Position(position)
}

// afterLast returns the position just after the last of the named entries that are before end, or 0.
func afterLast(names []string, end ledger.Position) (after ledger.Position) {
	for _, name := range names {
		if position := leadingPosition(name); position < end {
			after = max(after, position+1)
		}
	}
	return after
}

// withTrueMark mends a message's mark when it is sent, since an earlier message may have been moved away while this one waited.
func (d *delivery) withTrueMark(name, text string) string {
	from := d.undelivered.unshown.shownFrom(name)
	if !d.Annotate || from == 0 {
		return text
	}
	at := strings.LastIndex(text, "\rZKR|")
	if at < 0 {
		return text
	}
	old := piece(text[at:], "|", 2)
	mark, ok := parseCondition(old)
	if !ok {
		return text
	}
	mark.shownFrom = max(mark.shownFrom, from)
	return text[:at] + strings.Replace(text[at:], "|"+old+"|", "|"+mark.String()+"|", 1)
}
