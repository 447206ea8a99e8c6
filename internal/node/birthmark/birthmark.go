// Package birthmark tells a file from a copy of it, by a time that the file system sets and that no program can give to a copy.
// An image of the whole disk keeps that time, so an image cannot be told.
//
// The file holds one line. Where the file system keeps times of birth, that is the file's own: SECONDS.NANOSECONDS.
// Elsewhere it is ".stampDIGITS SECONDS.NANOSECONDS": how the name of an empty file beside it ends, and when the inode of that stamp last changed.
// A file cannot hold its own time of change, since writing moves that. So does a change of owner or mode, which makes a stamp look like a copy.
package birthmark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

const (
	name        = "birthmark"
	stampSuffix = ".stamp" // and then digits, so that a new stamp never takes the place of one that is in use

	// never is recorded for a stamp whose file system keeps no true time of change. It matches no stamp, so the file is always taken for a copy.
	never = "0.000000000"
)

// aMark matches what Make writes. A copy has that too, so anything else is damage.
var aMark = regexp.MustCompile(`^(?:(\` + stampSuffix + `\d+) )?(\d+\.\d{9})\n$`)

// A Verdict says what a file is.
type Verdict int

// The verdicts. Of several files, the greatest counts.
const (
	Unknown Verdict = iota // there is no such file, or it is damaged
	Copy                   // or it cannot be told from one
	Original
)

// A clock gives the times that a file system keeps of a file. Each is "" if it keeps none, or if the file is missing.
type clock struct{ born, changed func(path string) string }

var system = clock{born, changed}

// Make puts a new file in the place of any other. A power cut leaves the old file or the new one, each with its stamp.
func Make(path string) error { return system.mark(path) }

// Judge says whether a file is the one that Make made.
func Judge(path string) Verdict { return system.judge(path) }

func (c clock) mark(path string) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, filepath.Base(path)+".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	line, stamp := c.born(file.Name()), ""
	if line == "" {
		var at string
		stamp, at, err = c.newStamp(path)
		line = stamp + " " + at
	}
	if err == nil {
		_, err = file.WriteString(line + "\n")
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return removeStamps(path, stamp)
}

// newStamp makes a stamp, durably. It returns what the stamp's name adds to the birthmark's, and the stamp's time of change.
func (c clock) newStamp(path string) (suffix, at string, _ error) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+stampSuffix)
	if err != nil {
		return "", "", err
	}
	// Some file systems give the time of writing as the time of change, and a copy keeps that. Backdating the stamp shows them.
	backdated := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	_ = os.Chtimes(file.Name(), backdated, backdated) // where that is refused, a copy cannot set the time either
	err = errors.Join(file.Sync(), file.Close(), vfs.OS{}.SyncDir(filepath.Dir(path)))
	at = c.changed(file.Name())
	if at == "" || at == format(backdated.Unix(), 0) {
		at = never
	}
	return strings.TrimPrefix(filepath.Base(file.Name()), filepath.Base(path)), at, err
}

// removeStamps removes a birthmark's stamps but the one to keep, once no birthmark that names them can come back.
func removeStamps(path, keep string) error {
	dir, base := filepath.Dir(path), filepath.Base(path)
	entries, _ := os.ReadDir(dir) // a stamp that is left over does no harm
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), base+stampSuffix) && entry.Name() != base+keep {
			if err := (vfs.OS{}).SyncDir(dir); err != nil {
				return err
			}
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	return nil
}

func (c clock) judge(path string) Verdict {
	text, _ := os.ReadFile(path)
	found := aMark.FindStringSubmatch(string(text))
	if found == nil {
		return Unknown
	}
	stamp, recorded := found[1], found[2]
	actual := c.born(path)
	if stamp != "" {
		actual = c.changed(path + stamp)
	}
	if actual == recorded && recorded != never {
		return Original
	}
	return Copy
}

func format(seconds, nanoseconds int64) string { return fmt.Sprintf("%d.%09d", seconds, nanoseconds) }
