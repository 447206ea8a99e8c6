// Package textfile reads text as people save it. Windows programs put a byte order mark before UTF-8, or write UTF-16.
// Text with such a mark comes out as plain UTF-8, and all other bytes are unchanged.
package textfile

import (
	"bufio"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// leastMarkByte is the lowest byte with which a byte order mark begins.
const leastMarkByte = 0xEF

// NewReader waits for the first byte of r, and returns its text.
func NewReader(r io.Reader) io.Reader {
	buffered := bufio.NewReader(r)
	// The decoder waits for three bytes, which would hold up a first line of one letter on a pipe.
	if first, _ := buffered.Peek(1); len(first) == 1 && first[0] < leastMarkByte {
		return buffered
	}
	return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
}

// Read returns the text of a file.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}
