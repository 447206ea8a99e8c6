package textfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLastGoodValueStandsUntilARenewalIsWhole(t *testing.T) {
	certificate, key := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	synctest.Test(t, func(t *testing.T) {
		write := func(path, text string) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		write(certificate, "old")
		write(key, "old")
		warnings := 0
		pair, err := Renew(func(texts [][]byte) (string, error) {
			if !bytes.Equal(texts[0], texts[1]) {
				return "", errors.New("they do not fit")
			}
			return string(texts[0]), nil
		}, func(error) { warnings++ }, certificate, key)
		if err != nil {
			t.Fatal(err)
		}
		want := func(value string, warned int) {
			t.Helper()
			time.Sleep(rereadEvery)
			if got := pair.Get(); got != value || warnings != warned {
				t.Errorf("got %q after %d warnings", got, warnings)
			}
		}
		write(certificate, "new")
		want("old", 1)
		want("old", 1)
		if err := os.Remove(key); err != nil {
			t.Fatal(err)
		}
		want("old", 2)
		write(key, "new")
		want("new", 2)
	})
}
