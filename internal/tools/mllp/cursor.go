package mllp

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"example.com/kestrel/ledger"
)

// A cursor is where delivery resumes. It names its log and era, because another's positions hold other entries.
type cursor struct {
	Log  string          `json:"log"`
	Era  uint64          `json:"era"`
	Next ledger.Position `json:"next_position"`
}

// loadCursor returns the saved cursor, or first if there is no file. The log has end entries.
func loadCursor(path string, first cursor, end ledger.Position) (cursor, error) {
	c := first
	data, err := os.ReadFile(path) //nolint:gosec // the operator names it
	if err == nil {
		c = cursor{}
		err = json.Unmarshal(data, &c)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return c, fmt.Errorf("reading the cursor %s: %w", path, err)
	case c.Log != first.Log:
		return c, fmt.Errorf("the cursor %s is of another log", path)
	case c.Era != first.Era:
		return c, fmt.Errorf("the cursor %s is of era %d, and the log is in era %d: messages that were delivered may be lost. "+
			"Settle those, remove the cursor, and start from the era's first position", path, c.Era, first.Era)
	case c.Next > end:
		return c, fmt.Errorf("delivery would start at position %d, and the log has only %d entries", c.Next, end)
	}
	return c, nil
}

// save replaces the file in one step, and syncs it.
func (c cursor) save(path string) error {
	file, err := os.Create(path + ".new") //nolint:gosec // the operator names it
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(c), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil || runtime.GOOS == "windows" { // which cannot sync a folder
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
