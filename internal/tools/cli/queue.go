package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 1 << 20
	// writeTimeout is how long a line is waited for while the reader keeps up, so that a crash does not lose the line that explains it.
	writeTimeout = 2 * time.Millisecond
	// flushTimeout is how long a program that ends waits for the reader of each of its outputs.
	flushTimeout = time.Second
)

var errStalled = errors.New("the reader of the output has stalled")

// A queue is an output whose Write never fails, and does not wait for a reader that is behind. What such a reader leaves beyond
// maxQueuedBytes is dropped, and so is what a write refuses. The next line that gets through follows one that gives their number.
type queue struct {
	to   io.Writer
	json bool

	mu      sync.Mutex
	lines   []line
	bytes   int
	dropped int           // since the last of lines
	drained chan struct{} // closed when the goroutine that writes has ended; nil if there is none
	lost    error         // why the last line was not written
}

type line struct {
	text          []byte
	droppedBefore int
}

func (q *queue) Write(p []byte) (int, error) {
	if written := q.add(p); written != nil {
		select {
		case <-written:
		case <-time.After(writeTimeout):
		}
	}
	return len(p), nil
}

// add returns what to wait on for the line, or nil if the reader is behind.
func (q *queue) add(p []byte) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxQueuedBytes {
		q.dropped++
		return nil
	}
	q.lines = append(q.lines, line{bytes.Clone(p), q.dropped})
	q.bytes, q.dropped = q.bytes+len(p), 0
	if q.drained != nil {
		return nil
	}
	q.drained = make(chan struct{})
	go q.drain()
	return q.drained
}

// drain writes each line by itself, so that those of processes which share a pipe stay whole.
func (q *queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		next := q.lines[0]
		q.lines[0], q.lines = line{}, q.lines[1:]
		q.mu.Unlock()
		_, err := q.to.Write(append(q.notice(next.droppedBefore), next.text...))
		q.mu.Lock()
		q.bytes, q.lost = q.bytes-len(next.text), err
		switch {
		case err == nil:
		case len(q.lines) > 0:
			q.lines[0].droppedBefore += next.droppedBefore + 1
		default:
			q.dropped += next.droppedBefore + 1
		}
	}
	close(q.drained)
	q.drained = nil
}

func (q *queue) notice(dropped int) []byte {
	switch {
	case dropped == 0:
		return nil
	case q.json:
		return fmt.Appendf(nil, "{\"dropped_lines\":%d}\n", dropped)
	}
	return fmt.Appendf(nil, "%d lines were dropped here, since nothing was reading them\n", dropped)
}

func (q *queue) flush() error {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
			return errStalled
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lost == nil && q.dropped > 0 {
		return errStalled
	}
	return q.lost
}
