// Package birthmark tells a file from a copy of it. The file holds the time at which the file system made it, and no program
// can give a copy that time. An image of the whole disk keeps it, so that cannot be told.
package birthmark

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
)

// name is that of the file.
const name = "birthmark"

// aTime matches what Make writes. A copy has that too, so anything else is damage.
var aTime = regexp.MustCompile(`^\d+\.\d{9}\n$`)

// A Verdict says what a file is.
type Verdict int

// The verdicts. Of several files, the greatest counts.
const (
	Unknown Verdict = iota // there is no such file, it is damaged, or its file system keeps no such time
	Copy
	Original
)

// Make puts a new file in the place of any other. It syncs the file first, or a power cut could leave other bytes under that name.
func Make(path string) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(born(file.Name()))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// Judge says whether a file is the one that Make made.
func Judge(path string) Verdict {
	recorded, err := os.ReadFile(path)
	switch actual := born(path); {
	case err != nil || !aTime.Match(recorded) || actual == "":
		return Unknown
	case string(recorded) == actual:
		return Original
	default:
		return Copy
	}
}
