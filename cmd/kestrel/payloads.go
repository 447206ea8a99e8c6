package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"

	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const crlf = "\r\n"

// wideText matches the start of text that has zero bytes between its letters, after any byte order mark that was not understood.
var wideText = regexp.MustCompile(`^[\x00\x{fffd}]{0,7}([ -~]\x00{1,3}){2}`)

// readPayload returns every byte of a file as one payload. The path "-" is standard input.
func readPayload(path string, stdin io.Reader) ([]byte, error) {
	r := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, cli.Exit(cli.ExitUsage, err)
		}
		defer file.Close()
		r = file
	}
	payload, err := io.ReadAll(io.LimitReader(r, ledger.MaxPayloadBytes+1))
	switch {
	case err != nil:
		return nil, cli.Exit(cli.ExitUsage, err)
	case len(payload) == 0:
		return nil, cli.Usagef("--file %s is empty: a payload has at least 1 byte", path)
	case len(payload) > ledger.MaxPayloadBytes:
		return nil, cli.Usagef("--file %s is too large: a payload has at most %d bytes (1 MiB)", path, ledger.MaxPayloadBytes)
	}
	return payload, nil
}

// eachLine visits each line of a text, without its line end. A carriage return is part of that end if it is the
// line's only one, or follows another. So a line that uses carriage returns itself, as an HL7 message does, keeps its last.
// No line depends on an earlier one, since a resend may begin anywhere.
func eachLine(r io.Reader, visit func(line []byte) error) error {
	lines := bufio.NewReaderSize(textfile.NewReader(r), ledger.MaxPayloadBytes+len(crlf))
	for number := 1; ; number++ {
		line, err := lines.ReadSlice('\n')
		last := errors.Is(err, io.EOF)
		if last && len(line) == 0 {
			return nil
		}
		if bytes.Count(line, []byte("\r")) == 1 || bytes.HasSuffix(line, []byte("\r"+crlf)) {
			line = bytes.TrimSuffix(line, []byte(crlf))
		}
		line = bytes.TrimSuffix(line, []byte("\n"))
		switch {
		case len(line) > ledger.MaxPayloadBytes:
			return cli.Usagef("line %d is too large: a payload has at most %d bytes (1 MiB); nothing from there on was sent", number, ledger.MaxPayloadBytes)
		case err != nil && !last:
			return fmt.Errorf("reading line %d: %w", number, err)
		case len(line) == 0:
			return cli.Usagef("line %d is empty: a payload has at least 1 byte; nothing from there on was sent", number)
		case number == 1 && wideText.Match(line):
			return cli.Usagef("the input is UTF-32, or UTF-16 with no byte order mark; nothing was sent. Save it as UTF-8, or append exact bytes with --file")
		case number == 1 && opensDocument(line):
			return cli.Usagef("line 1 only opens a JSON document, and each line would be an entry; nothing was sent. To append the document as one entry, use --file -")
		}
		if err := visit(line); err != nil || last {
			return err
		}
	}
}

// opensDocument reports whether a line is the first of indented JSON.
func opensDocument(line []byte) bool {
	line = bytes.TrimSpace(line)
	return string(line) == "{" || string(line) == "["
}
