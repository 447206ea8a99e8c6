package access

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// The latest lines are in FILE and FILE.1, which each have three eighths of the room. FILE.2 has one eighth, and its next version another.
// It keeps the older lines of each caller up to an equal share. So a flood pushes out the lines of whoever has most.

func (r *Record) fileBytes() int64 { return r.maxBytes / 8 * 3 }

// rotate makes way for a new file.
func (r *Record) rotate() error {
	if _, err := os.Stat(r.path + ".1"); err == nil {
		next := filepath.Join(filepath.Dir(r.path), "."+filepath.Base(r.path)+".2")
		if writeShares(next, r.maxBytes/8, r.path+".2", r.path+".1") != nil || os.Rename(next, r.path+".2") != nil {
			_ = os.Remove(next) // on a full disk, only the rotation makes room for new lines
		}
	}
	return os.Rename(r.path, r.path+".1")
}

// writeShares copies each caller's latest lines from some files, oldest first, to a new one of at most room bytes.
func writeShares(path string, room int64, sources ...string) error {
	left := map[string]int64{}
	if err := eachLine(sources, func(caller string, text []byte) { left[caller] += int64(len(text)) }); err != nil {
		return err
	}
	share := equalShare(slices.Sorted(maps.Values(left)), room)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	err = eachLine(sources, func(caller string, text []byte) {
		if left[caller] <= share {
			_, _ = out.Write(text) // Flush reports a failure
		}
		left[caller] -= int64(len(text))
	})
	return errors.Join(err, out.Flush(), file.Sync(), file.Close())
}

// equalShare returns the most that each may have, given their needs in rising order.
func equalShare(needs []int64, room int64) int64 {
	var share int64
	for i, need := range needs {
		share = room / int64(len(needs)-i)
		if need > share {
			break
		}
		room -= need
	}
	return share
}

func eachLine(paths []string, visit func(caller string, text []byte)) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		in := bufio.NewReader(file)
		text, err := in.ReadBytes('\n')
		for ; err == nil; text, err = in.ReadBytes('\n') {
			visit(callerIn(text), text)
		}
		_ = file.Close() // it was only read
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

// callerIn returns the part of a line that says whose key made the call. Decoding would take several times as long.
// A node can pass calls on in anyone's name, so those count as its own. No caller's text has a bare quotation mark.
func callerIn(text []byte) string {
	_, text, _ = bytes.Cut(text, []byte(`,"hospital":`))
	text, _, _ = bytes.Cut(text, []byte(`,"action":`))
	if _, via, passedOn := bytes.Cut(text, []byte(`,"via":`)); passedOn {
		return string(via)
	}
	return string(text)
}
