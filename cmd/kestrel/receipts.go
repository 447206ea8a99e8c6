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
	if err := writeDocument(path, data); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

// writeDocument syncs a document to NAME.json. It renames any other of that name to NAME.RANDOM.json: after
// a recovery or a fork, one position has two receipts, and the old one may be the only record of a lost order.
func writeDocument(path string, data []byte) (err error) {
	data = append(data, '\n')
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

// writeNew syncs a file that must not exist yet. If that fails, it leaves no part of the file.
func writeNew(path string, data []byte) error {
	file, err := trialCreate(path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, trialSyncFile(file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
