package hl7

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// A cursor is where delivery resumes. It names its log and era, because another's positions hold other entries.
type cursor struct {
	Log  string          `json:"log"`
	Era  uint64          `json:"era"`
	Next ledger.Position `json:"next_position"`

	From    ledger.Position `json:"from"`             // since where the listener has been shown all that the filter chooses
	Filter  string          `json:"filter,omitempty"` // a hash of the flags that choose messages
	Reached ledger.Position `json:"reached"`          // Next, as the bridge left it
	Key     string          `json:"key,omitempty"`    // scopedKey or wholeLogKey: the rights with which it last moved, if they are known

	FilterFrom *ledger.Position `json:"filter_from,omitempty"` // where the filter began, if that is known
	AtFrom     bool             `json:"at_from,omitempty"`     // the bridge itself left From at Next
	NoFHIRFrom *ledger.Position `json:"no_fhir,omitempty"`     // since where it has had --without-fhir

	Began ledger.Position `json:"began,omitempty"` // the lowest that Next has been
	Last  client.Landmark `json:"last,omitzero"`   // of the last entry that the bridge has passed
}

const scopedKey, wholeLogKey = "scoped", "whole-log"

// landmarks returns all that is known of the branch on which the cursor at path has moved.
func (c *cursor) landmarks(path string) []client.Landmark {
	landmarks := append(readTrail(path), client.Landmark{Next: min(c.Began, c.Next)})
	if c.Last != (client.Landmark{}) {
		landmarks = append(landmarks, c.Last)
	}
	return landmarks
}

// checkFilter refuses a new filter once the old one has hidden entries, since the listener may be owed those.
// Its error continues a sentence about the cursor.
func (c *cursor) checkFilter(filter string) error {
	since := c.filterFrom()
	if c.Filter == filter || c.Filter == "" || c.Next <= since || c.Next == c.From && !c.AtFrom {
		return nil
	}
	field := "from"
	if c.AtFrom {
		field = "filter_from"
	}
	return fmt.Errorf(`has passed positions %d to %d under another --hospital, --key, --type or --addressee, so it may have skipped messages that these flags choose. `+
		`Give the earlier flags, or edit the cursor: set "next_position" to %[1]d to go back for those messages, or %[3]q to %[4]d to go on without them`,
		since, c.Next-1, field, c.Next)
}

func (c *cursor) filterFrom() ledger.Position {
	if c.FilterFrom == nil {
		return min(c.Began, c.From)
	}
	return *c.FilterFrom
}

// chooseFHIR refuses to deliver FHIR resources once the cursor has passed over some, as checkFilter does. To leave them out needs no consent.
func (c *cursor) chooseFHIR(without bool) error {
	since := c.Next
	if c.NoFHIRFrom != nil {
		since = min(since, *c.NoFHIRFrom)
	}
	switch {
	case without:
		c.NoFHIRFrom = &since
	case since < c.Next:
		return fmt.Errorf(`has had --without-fhir since position %d. Give that flag, or edit the cursor: `+
			`set "next_position" to %[1]d to go back for the FHIR resources, or "no_fhir" to %d to go on without them`, since, c.Next)
	default:
		c.NoFHIRFrom = nil
	}
	return nil
}

// goOnWith takes note that the listener has missed messages, if the filter has changed, the key is wider, or a person has raised the cursor.
func (c *cursor) goOnWith(filter string, scoped bool) {
	if c.Filter != filter || c.Key == scopedKey && !scoped || c.Next > c.Reached || c.Next < c.From {
		c.From = c.Next
	}
	c.FilterFrom = new(min(c.filterFrom(), c.Next))
	if c.Filter != filter {
		c.FilterFrom = new(c.Next)
	}
	if filter == "" {
		c.FilterFrom = nil
	}
	c.Filter = filter
	c.Key = wholeLogKey
	if scoped {
		c.Key = scopedKey
	}
	c.Began = min(c.Began, c.Next)
}

// filterHash is empty if no filter is set.
func (out Outbound) filterHash() string {
	if out.Origin == "" && out.Except == "" && out.Key == "" && len(out.Types)+len(out.Addressees) == 0 {
		return ""
	}
	text := fmt.Appendf(nil, "%q %q %q", out.Origin, out.Key, out.Types)
	for _, addressee := range sorted(out.Addressees) {
		text = fmt.Appendf(text, " %q", addressee)
	}
	hash := sha256.Sum256(append(text, out.Except...))
	return hex.EncodeToString(hash[:8])
}

func sorted(names []string) []string { return slices.Sorted(slices.Values(names)) }

// lockCursor keeps any other bridge off a cursor until the lock is closed or this process ends. Two would each deliver every message.
// The lock has a file of its own, since the cursor's is replaced.
// A link would have a lock and folders of its own, and would be replaced by a second cursor.
func lockCursor(path string) (io.Closer, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return nil, fmt.Errorf("the cursor %s is a symbolic link: give the path of the file itself", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(path + ".lock")
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("locking the cursor %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("another bridge is delivering with the cursor %s: stop that one first, or give each listener a cursor of its own", path)
	}
	return lock, nil
}

// loadCursor returns the saved cursor, or first if there is no file. The log has end entries.
// The saved cursor may be of an earlier era.
func loadCursor(path string, first cursor, end ledger.Position) (cursor, error) {
	c := first
	data, err := textfile.Read(path)
	if err == nil {
		c = cursor{}
		err = json.Unmarshal(data, &c)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return c, fmt.Errorf("reading the cursor %s: %w", path, err)
	case c.Log != first.Log:
		return c, fmt.Errorf("the cursor %s is of another log", path)
	case c.Era > first.Era:
		return c, fmt.Errorf("the cursor %s is of era %d, and these nodes are in era %d", path, c.Era, first.Era)
	case c.Era == first.Era && c.Next > end:
		return c, fmt.Errorf("delivery would start at position %d, and the log has only %d entries", c.Next, end)
	}
	return c, nil
}

// enterEra takes the cursor into a later era, which has the first so many entries of the cursor's own. It refuses while the
// bridge has anything from beyond those, and then says how to go on so that no entry is passed over.
func (d *delivery) enterEra(era uint64, survived ledger.Position) error {
	lost, err := d.undelivered.countFrom(survived)
	if err != nil {
		return err
	}
	if d.cursor.Next > survived || lost > 0 {
		return fmt.Errorf("the cursor %s is at position %d of era %d, and era %d is known to have only the entries before position %d: "+
			"later messages may be lost, though they were delivered. Settle those, move away the %d undelivered files from position %[5]d on, "+
			"and set next_position in the cursor to %[7]d", d.CursorFile, d.cursor.Next, d.cursor.Era, era, survived, lost, min(d.cursor.Next, survived))
	}
	d.Logger.Warn("the log has been restored, and delivery goes on: any message that the listener has from the given position on, under the earlier era, may be lost",
		"era", era, "position", uint64(survived))
	d.cursor.Era = era
	return nil
}

// cursorBytes is the size of every cursor file. It is less than a sector, so a write in place is never torn.
const cursorBytes = 496

func (c cursor) encode() []byte {
	c.Reached = c.Next
	c.AtFrom = c.Filter != "" && c.From == c.Next
	text, _ := json.Marshal(c) // strings and numbers cannot fail
	return fmt.Appendf(nil, "%-*s\n", cursorBytes-1, text)
}

// A syncedFile is the cursor's, open for writing in place.
type syncedFile interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// create saves the cursor, and returns its file open for writing in place.
func (c cursor) create(path string) (*os.File, error) {
	if err := replaceFile(path, c.encode()); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY, 0) //nolint:gosec // the operator names it
}

// replaceFile writes a file in one step, and syncs it.
func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) //nolint:gosec // the operator names it
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// syncFolder is a variable so that tests can watch it.
var syncFolder = vfs.OS{}.SyncDir
