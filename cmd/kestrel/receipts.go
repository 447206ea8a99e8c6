package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// maxSaveAttempts bounds how often other commands may take a name first.
const maxSaveAttempts = 8

// saveDocument is writeDocument, and makes the name durable too.
func saveDocument(path string, document any) error {
	data, err := json.Marshal(document)
	if err != nil {
		return err
	}
	if err := writeDocument(path, append(data, '\n')); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

// writeDocument syncs a document to NAME.json. It renames any other of that name to NAME.RANDOM.json: after
// a recovery or a fork, one position has two receipts, and the old one may be the only record of a lost order.
func writeDocument(path string, data []byte) (err error) {
	for range maxSaveAttempts {
		err = writeNew(path, data)
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		old, failed := os.ReadFile(path)
		if failed == nil && bytes.Equal(old, data) {
			return syncSaved(path) // the command that wrote it may have been killed before it could
		} else if failed == nil {
			// The name must be new: by now another command may have put its own file at the path.
			failed = os.Rename(path, fmt.Sprintf("%s.%s.json", strings.TrimSuffix(path, ".json"), rand.Text()))
		}
		if failed != nil && !errors.Is(failed, fs.ErrNotExist) {
			return failed
		}
	}
	return err
}

// writeNew syncs a file that must not exist yet.
func writeNew(path string, data []byte) error {
	file, err := createNew(path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return finishNew(file, err)
}

func createNew(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// finishNew syncs and closes a new file. If that fails, or the write did, it leaves no part of the file.
func finishNew(file *os.File, unwritten error) error {
	if err := errors.Join(unwritten, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
