package main

import (
	"bufio"
	"io"
	"sync"
	"time"
)

const (
	outputBytes = 256 << 10
	outputDelay = 2 * time.Millisecond
)

// A promptWriter gathers many small writes into one, and holds none for longer
// than outputDelay, so that a script can wait for a line.
type promptWriter struct {
	mu     sync.Mutex
	buffer *bufio.Writer
	timed  bool
}

func newPromptWriter(w io.Writer) *promptWriter {
	return &promptWriter{buffer: bufio.NewWriterSize(w, outputBytes)}
}

func (w *promptWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.timed {
		w.timed = true
		time.AfterFunc(outputDelay, func() { _ = w.Flush() }) // the buffer keeps the error for the next call
	}
	return w.buffer.Write(p)
}

func (w *promptWriter) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timed = false
	return w.buffer.Flush()
}
