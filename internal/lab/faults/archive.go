package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// An Outage is what the nodes find in place of their archive.
type Outage string

// Whatever is written during an outage is out of reach after it.
const (
	Failing   Outage = "failing"   // every use fails
	Unmounted Outage = "unmounted" // an empty folder
	Swapped   Outage = "swapped"   // an archive of the same log, with another marker
)

// Outages lists them all.
var Outages = []Outage{Failing, Unmounted, Swapped}

// SetArchiveDown begins an outage in which every use of the archive fails, or ends any outage.
func (c *Cluster) SetArchiveDown(down bool) error {
	if down {
		return c.TakeArchiveAway(Failing)
	}
	return c.linkArchive(archiveDir)
}

// TakeArchiveAway begins an outage.
func (c *Cluster) TakeArchiveAway(outage Outage) error {
	if outage == Failing {
		return c.linkArchive(filepath.Base(c.GenesisPath())) // not a folder, and cannot be made one
	}
	place, err := os.MkdirTemp(c.path(""), "mount-")
	if err == nil && outage == Swapped {
		logs, listErr := os.ReadDir(c.ArchiveDir())
		if len(logs) != 1 {
			return errors.Join(errors.New("there is no archive to swap"), listErr)
		}
		dir := filepath.Join(place, logs[0].Name())
		err = errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "marker"), []byte("layout 2 "+strings.Repeat("ab", 32)), 0o600))
	}
	if err != nil {
		return err
	}
	return c.linkArchive(filepath.Base(place))
}

func (c *Cluster) linkArchive(target string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := c.path(archiveLink + ".next")
	if err := os.Symlink(target, next); err != nil {
		return err
	}
	return os.Rename(next, c.path(archiveLink))
}

// ArchivedBodies returns the paths of the archive's objects that hold entries, oldest first.
func (c *Cluster) ArchivedBodies() (paths []string) {
	all, _ := filepath.Glob(filepath.Join(c.ArchiveDir(), "*/bodies/*/*/*/[0-9]*")) // the pattern is sound
	for _, path := range all {
		if holdsBodies(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// holdsBodies reads the count that follows an object's label and random bytes. Its size does not tell, since it holds outlines too.
func holdsBodies(path string) bool {
	const headBytes = 56
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var count [4]byte
	_, err = file.ReadAt(count[:], headBytes)
	return err == nil && count != [4]byte{}
}

// DamageObjects deletes the first of every three files, cuts the second short, and flips a bit in the third.
func DamageObjects(paths []string) error {
	for i, path := range paths {
		data, err := os.ReadFile(path)
		switch {
		case err != nil:
		case i%3 == 0:
			err = os.Remove(path)
		case i%3 == 1:
			err = os.Truncate(path, int64(len(data)/2))
		default:
			data[len(data)/2] ^= 1
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			return fmt.Errorf("damaging the archive: %w", err)
		}
	}
	return nil
}
