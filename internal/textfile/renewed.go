package textfile

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// rereadEvery is how often files that are in use are read again.
const rereadEvery = time.Second

// A Renewed is a value that is made from files, and made again when their text changes, such as a certificate with its key.
// While the files are missing or do not fit together, the last good value stands. It is safe for concurrent use.
type Renewed[T any] struct {
	paths []string
	parse func(texts [][]byte) (T, error)
	warn  func(error)
	value atomic.Pointer[T]

	reading sync.Mutex // guards the rest
	texts   [][]byte   // from which the value was made
	readAt  time.Time
	warned  string
}

// Renew makes the first value. Parse gets each path's text, and nil for an empty path. Warn, if set, is told once of each later failure.
func Renew[T any](parse func(texts [][]byte) (T, error), warn func(error), paths ...string) (*Renewed[T], error) {
	r := &Renewed[T]{paths: paths, parse: parse, warn: warn}
	if err := r.read(); err != nil {
		return nil, err
	}
	return r, nil
}

// Get returns the present value. It does not wait for another caller who is reading the files.
func (r *Renewed[T]) Get() T {
	if r.reading.TryLock() {
		defer r.reading.Unlock()
		if time.Since(r.readAt) >= rereadEvery {
			r.report(r.read())
		}
	}
	return *r.value.Load()
}

func (r *Renewed[T]) report(err error) {
	switch {
	case err == nil:
		r.warned = ""
	case err.Error() != r.warned && r.warn != nil:
		r.warned = err.Error()
		r.warn(err)
	}
}

func (r *Renewed[T]) read() (err error) {
	r.readAt = time.Now()
	texts := make([][]byte, len(r.paths))
	for i, path := range r.paths {
		if path == "" {
			continue
		}
		if info, err := os.Stat(path); r.texts != nil && err == nil && !info.Mode().IsRegular() { // a pipe gives its text once
			texts[i] = r.texts[i]
			continue
		}
		if texts[i], err = Read(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(texts, r.texts, bytes.Equal) {
		return nil
	}
	value, err := r.parse(texts)
	if err == nil {
		r.texts = texts
		r.value.Store(&value)
	}
	return err
}
