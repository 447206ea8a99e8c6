package setup

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/enrol"
)

// checkTwin refuses a request whose P-256 key is certified under another name. A request does not show that its sender holds that key.
func (c *Consortium) checkTwin(request *enrol.Request) error {
	if c.hasTwin(request.Name, request.P256Key) { // a renewal
		return nil
	}
	entries, err := os.ReadDir(filepath.Join(c.dir, issuedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if c.hasTwin(entry.Name(), request.P256Key) {
			return inputf("the P-256 key of %s is enrolled as %s: make new keys", request.Name, entry.Name())
		}
	}
	return nil
}

// hasTwin goes by the holder's saved request, which was verified when it was enrolled.
func (c *Consortium) hasTwin(name string, twin []byte) bool {
	var saved enrol.Request
	text, err := os.ReadFile(filepath.Join(c.Issued(name), RequestFile))
	return err == nil && json.Unmarshal(text, &saved) == nil && len(twin) > 0 && bytes.Equal(saved.P256Key, twin)
}
