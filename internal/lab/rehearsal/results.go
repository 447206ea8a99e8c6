package rehearsal

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/setup"
)

const resultSuffix = ".json.gz"

// save writes one of the machine's results.
func (m *Machine) save(name string, v any) error {
	var data bytes.Buffer
	zipper, _ := gzip.NewWriterLevel(&data, gzip.BestCompression) // the level is valid
	if err := errors.Join(json.NewEncoder(zipper).Encode(v), zipper.Close()); err != nil {
		return err
	}
	return setup.WriteFile(filepath.Join(m.Out, name+resultSuffix), data.Bytes())
}

func readResult(path string, into any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unzipper, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(unzipper).Decode(into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
