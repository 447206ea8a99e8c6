package disclosure

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
)

// pipeBytes is the most that a pipe keeps apart from other writers' bytes.
const pipeBytes = 4096

// An exportFile is where the export goes: a file, which it rotates, or a stream such as a pipe. One goroutine uses it.
type exportFile struct {
	path        string
	rotateBytes int64

	unwritten []byte   // whole lines, but for the rest of one that a stream took in part
	drafts    []string // files whose lines are among the unwritten
	pipe      *os.File // stays open, or its reader would see an end
}

func (f *exportFile) queue(lines []Line) {
	text := bytes.NewBuffer(f.unwritten)
	encoder := json.NewEncoder(text)
	for i := range lines {
		_ = encoder.Encode(&lines[i]) // they were read from JSON
	}
	f.unwritten = text.Bytes()
}

// flush writes all that is queued. If it fails, the next call goes on from there, and repeats nothing.
func (f *exportFile) flush() error {
	if err := f.write(); err != nil {
		return err
	}
	for _, draft := range f.drafts {
		_ = os.Remove(draft) // if it stays, the next start repeats its lines
	}
	f.drafts = nil
	return nil
}

func (f *exportFile) write() error {
	info, err := os.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.append()
	} else if err != nil {
		return err
	}
	for _, standard := range []*os.File{os.Stdout, os.Stderr} { // a socket cannot be opened by its name, and a file behind one must not be rotated
		if own, err := standard.Stat(); err == nil && os.SameFile(info, own) {
			surviveBrokenPipes()
			return f.stream(standard)
		}
	}
	if !info.Mode().IsRegular() {
		return f.streamToPipe()
	}
	if info.Size() > 0 && len(f.unwritten) > 0 && info.Size()+int64(len(f.unwritten)) > f.rotateBytes {
		if err := os.Rename(f.path, f.path+".1"); err != nil {
			return err
		}
	}
	return f.append()
}

// append opens the file each time, so that another program may move it away. It leaves no part of a line behind.
func (f *exportFile) append() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || len(f.unwritten) == 0 {
		return err
	}
	if _, err = file.Write(f.unwritten); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Truncate(info.Size()))
	}
	f.unwritten = nil
	return nil
}

func (f *exportFile) streamToPipe() (err error) {
	if f.pipe == nil {
		if f.pipe, err = os.OpenFile(f.path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err != nil { // with no reader it fails, and does not wait
			return err
		}
	}
	if err = f.stream(f.pipe); err != nil {
		f.close()
	}
	return err
}

// surviveBrokenPipes has a write to a standard stream fail if its reader has gone. By default that ends the process.
var surviveBrokenPipes = sync.OnceFunc(func() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) })

// stream ends each write with a line, so that the node's own log may share the pipe.
func (f *exportFile) stream(to *os.File) error {
	for len(f.unwritten) > 0 {
		end := bytes.LastIndexByte(f.unwritten[:min(len(f.unwritten), pipeBytes)], '\n') + 1
		if end == 0 {
			end = bytes.IndexByte(f.unwritten, '\n') + 1
		}
		n, err := to.Write(f.unwritten[:end])
		f.unwritten = f.unwritten[n:]
		if err != nil {
			return err
		}
	}
	f.unwritten = nil
	return nil
}

func (f *exportFile) close() {
	if f.pipe != nil {
		_ = f.pipe.Close() // it buffers nothing
		f.pipe = nil
	}
}

// adoptDrafts queues the lines that a crash of release 55d34d04 left in hidden files beside its record. Each may be there in several versions.
func (f *exportFile) adoptDrafts() {
	var lines []Line
	type identity struct {
		subject
		unixNano int64
	}
	index := map[identity]int{}
	for turn := range 2 {
		path := filepath.Join(filepath.Dir(f.path), fmt.Sprintf(".%s.draft%d", filepath.Base(f.path), turn))
		text, err := os.ReadFile(path)
		if err == nil {
			f.drafts = append(f.drafts, path)
		}
		for encoded := range bytes.Lines(text) {
			var l Line
			if json.Unmarshal(encoded, &l) != nil {
				continue
			}
			id := identity{l.subject, l.Time.UnixNano()}
			if i, known := index[id]; !known {
				index[id] = len(lines)
				lines = append(lines, l)
			} else if l.Count > lines[i].Count {
				lines[i] = l
			}
		}
	}
	f.queue(lines)
}
