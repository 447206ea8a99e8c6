package shares

import (
	"bytes"
	"encoding/pem"
	"math/bits"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var (
	secret = []byte("the seed of a key")
	label  = Label{"Meridian", RecoveryKey, "0a"}
)

func write(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func split(t *testing.T, label Label) (all []Share, paths []string) {
	all, err := Split(secret, label, []string{"a", "b", "c", "d", "e"}, 3)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range all {
		paths = append(paths, write(t, s.FileName(), s.Encode()))
	}
	return all, paths
}

func TestAnyThreeOfFiveOpenTheKeyAndNoFewer(t *testing.T) {
	all, paths := split(t, label)
	for set := range uint(32) {
		var some []string
		for i, path := range paths {
			if set>>i&1 == 1 {
				some = append(some, path)
			}
		}
		got, gotLabel, err := Join(RecoveryKey, some)
		if opened := err == nil && bytes.Equal(got, secret) && gotLabel == label; opened != (bits.OnesCount(set) >= 3) {
			t.Errorf("set %05b: %q, %v", set, got, err)
		}
	}
	all[0].Need = 2
	if _, err := open(all[:2]); err == nil {
		t.Error("two shares open the key once they claim to be enough")
	}
}

func TestAShareThatCannotServeIsNamed(t *testing.T) {
	all, paths := split(t, label)
	_, again := split(t, label)
	_, foreign := split(t, Label{"Other", RecoveryKey, "0b"})
	_, archive := split(t, Label{"Meridian", ArchiveKey, "0c"})
	changed := all[3]
	changed.Value = all[4].Value
	for cause, path := range map[string]string{
		"another split":          again[3],
		"another key":            foreign[3],
		`the "archive" key`:      archive[3],
		"repeats the share of a": write(t, "copy", all[0].Encode()),
		"damaged":                write(t, "changed", changed.Encode()),
		"cut short":              write(t, "short", all[3].Encode()[:600]),
		"several shares":         write(t, "both", append(all[3].Encode(), all[4].Encode()...)),
		"not a share":            write(t, "empty", nil),
		"over 1 MiB":             write(t, "large", make([]byte, 2*maxFileBytes)),
	} {
		_, _, err := Join(RecoveryKey, []string{paths[0], path, paths[1], paths[2]})
		if err == nil || !strings.HasPrefix(err.Error(), path) || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%s: %v", cause, err)
		}
	}
}

func TestNoFlippedBitPassesForAnotherShare(t *testing.T) {
	all, _ := split(t, label)
	block, _ := pem.Decode(all[1].Encode())
	for bit := range 8 * len(block.Bytes) {
		block.Bytes[bit/8] ^= 1 << (bit % 8)
		if got, err := decode(string(pem.EncodeToMemory(block))); err == nil && !reflect.DeepEqual(got, all[1]) {
			t.Errorf("bit %d changes the share unseen", bit)
		}
		block.Bytes[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAShareIsReadAsPeopleKeepIt(t *testing.T) {
	all, _ := split(t, label)
	text := string(all[0].Encode())
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for form, kept := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"),
		"UTF-16":       wide,
		"one line":     strings.ReplaceAll(text, "\n", " "),
		"narrow":       strings.ReplaceAll(text, "I", "\nI"),
		"quoted":       "Here it is.\n> > " + strings.ReplaceAll(text, "\n", "\n> > ") + "\nRegards",
		"typeset":      strings.NewReplacer("--", "\u2014", " ", "\u00a0", "\n", "\u200b\n").Replace(text),
	} {
		if got, err := Read(write(t, "kept", []byte(kept))); err != nil || !reflect.DeepEqual(got, all[0]) {
			t.Errorf("%s: %v", form, err)
		}
	}
}

func TestCustodiansThatCannotKeepAKeyAreRefused(t *testing.T) {
	for names, need := range map[string]int{"a": 1, "a,b": 1, "a,b,c": 4, "a,A,b": 2, "a,../b": 2, "a,,b": 2} {
		if _, err := Split(secret, label, strings.Split(names, ","), need); err == nil {
			t.Errorf("%d of %s is accepted", need, names)
		}
	}
}
