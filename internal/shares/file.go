package shares

import (
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"example.com/kestrel/internal/textfile"
)

const (
	blockType    = "KESTREL SHARE"
	maxFileBytes = 1 << 20
)

// FileName returns the name under which the share is first written.
func (s Share) FileName() string { return s.Custodian() + "." + s.Holds + ".share" }

// Encode returns the share's file.
func (s Share) Encode() []byte {
	encoded, _ := json.Marshal(s) // strings, numbers and bytes always encode
	head := fmt.Sprintf("The share of %s in the %s key of %q. Any %d of the %d open that key.\nKeep it secret, and apart from the others. To check it: kestrel share check FILE\n\n",
		s.Custodian(), s.Holds, s.Log, s.Need, len(s.Custodians))
	return append([]byte(head), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded})...)
}

// Read returns the share in a file, which it has checked. An error names the file, and quotes none of it.
func Read(path string) (Share, error) {
	file, err := os.Open(path)
	if err != nil {
		return Share{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(file), maxFileBytes+1))
	if err != nil {
		return Share{}, err
	}
	s, err := decode(string(text))
	if err != nil {
		return Share{}, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// decode drops the spaces and quotation marks that mail adds, and takes lines of any length, as package pem does not.
func decode(text string) (s Share, _ error) {
	if len(text) > maxFileBytes {
		return s, errors.New("it is not a share: it is over 1 MiB")
	}
	begin, end := squeeze("BEGIN "+blockType), squeeze("END "+blockType)
	_, rest, begins := strings.Cut(squeeze(text), begin)
	body, rest, ends := strings.Cut(rest, end)
	switch {
	case !begins:
		return s, errors.New("it is not a share: it has no line BEGIN " + blockType + ". If it is a document or a mail, save the share from it as plain text")
	case !ends:
		return s, errors.New("the share is cut short: it has no line END " + blockType)
	case strings.Contains(rest, begin):
		return s, errors.New("it holds several shares: give each a file of its own")
	}
	encoded, err := base64.RawStdEncoding.DecodeString(body)
	if err != nil {
		return s, fmt.Errorf("%w: characters were added or lost between its BEGIN and END lines", errDamaged)
	}
	if json.Unmarshal(encoded, &s) != nil {
		return s, fmt.Errorf("%w: the text between its BEGIN and END lines has changed", errDamaged)
	}
	return s, s.check()
}

// squeeze removes the characters that carry nothing: spaces, invisible marks, dashes, padding, and the > of a quoted mail.
func squeeze(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '>' || r == '=' || unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Pd) {
			return -1
		}
		return r
	}, text)
}
