package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// asWindowsSaves returns a text in each form in which a Windows program may save it.
func asWindowsSaves(t *testing.T, text string) (forms []string) {
	for _, e := range []encoding.Encoding{
		encoding.Nop, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		form, err := e.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		check(t, err)
		forms = append(forms, form)
	}
	return forms
}

func linesOf(t *testing.T, input string) (lines []string) {
	check(t, eachLine(strings.NewReader(input), func(line []byte) error {
		lines = append(lines, string(line))
		return nil
	}))
	return lines
}

func TestLinesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	want := []string{"5 µg, Müller", strings.Repeat("x", ledger.MaxPayloadBytes), "医院"}
	for _, end := range []string{"", "\n"} {
		for i, form := range asWindowsSaves(t, strings.Join(want, "\n")+end) {
			if got := linesOf(t, form); !slices.Equal(got, want) {
				t.Errorf("form %d gave %.20q", i, got)
			}
		}
	}
	for _, exact := range [][]string{{"MSH|1\rPID|1\r", "MSH|2\rPID|2\r"}, {"\xff\x00\xfe", "M\xfcller"}} {
		if got := linesOf(t, strings.Join(exact, "\n")+"\n"); !slices.Equal(got, exact) {
			t.Errorf("%q became %q", exact, got)
		}
	}
}

func TestWideTextThatIsNotReadIsRefused(t *testing.T) {
	for _, e := range slices.Concat(utf32.All, []encoding.Encoding{
		unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), utf32.UTF32(utf32.LittleEndian, utf32.UseBOM),
	}) {
		text, err := e.NewEncoder().String("order 1\norder 2\n")
		check(t, err)
		err = eachLine(strings.NewReader(text), func(line []byte) error { return fmt.Errorf("it sent %q", line) })
		if err == nil || !strings.Contains(err.Error(), "Save it as UTF-8") {
			t.Errorf("%v: %v", e, err)
		}
	}
}

func TestAFirstLineOfOneLetterDoesNotWaitForMore(t *testing.T) {
	r, w := io.Pipe()
	go func() { _, _ = io.WriteString(w, "a\n") }()
	check(t, eachLine(r, func([]byte) error { return w.Close() }))
}

func TestAppendTakesADocumentWhole(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, 1, 0), filepath.Join(t.TempDir(), "order.json")
	const order = "{\r\n  \"drug\": \"warfarin\"\r\n}\r\n"
	check(t, os.WriteFile(path, []byte(order), 0o600))
	c.run(order, "append --key ann").exits(cli.ExitUsage, "nothing was sent", "--file")
	c.run("", "append --key ann --file "+path).exits(0).prints("0\n")
	c.run(order, "append --key ann --unchanged-since 1 --file -").exits(0).prints("1\n")
	c.run("", "append --file -").exits(cli.ExitUsage, "empty")
	c.run(strings.Repeat("x", ledger.MaxPayloadBytes+1), "append --file -").exits(cli.ExitUsage, "too large")
	c.run("", "read --fresh --raw").exits(0).prints(order + "\n" + order + "\n")
}

func TestFilesThatWindowsSavedAreRead(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 1, 0), t.TempDir()
	c.run("first\n", "append --receipts "+dir).exits(0)
	receipt := filepath.Join(dir, "0.json")
	forms := map[string][]string{receipt: nil}
	for _, name := range []string{"genesis.json", "profile.toml", "root.pem", "certificate.pem", "key.pem", "enrolment.json"} {
		forms[filepath.Join(filepath.Dir(c.ProfilePath()), name)] = nil
	}
	for path := range forms {
		text, err := os.ReadFile(path)
		check(t, err)
		forms[path] = asWindowsSaves(t, string(text))
	}
	for i := range forms[receipt] {
		for path := range forms {
			check(t, os.WriteFile(path, []byte(forms[path][i]), 0o600))
		}
		c.run("", "read --fresh --raw").exits(0).prints("first\n")
		kestrel(t, "", "verify", "--json", "--genesis", c.GenesisPath(), receipt).exits(0).prints(`{"overridden":false,"position":0,"valid":true}` + "\n")
		kestrel(t, "", "audit", "--genesis", c.GenesisPath(), "--out", filepath.Join(t.TempDir(), "proof.json"), receipt).exits(0)
	}
}

// A resend begins at a later line, and must give the same entries.
func TestALineIsTheSameBehindOneWithAnotherEnd(t *testing.T) {
	if got := linesOf(t, "heading\nwarfarin\r\n"); !slices.Equal(got, []string{"heading", "warfarin"}) {
		t.Errorf("the lines are %q", got)
	}
}

func TestAResendOfPartOfAWindowsFileHasTheSameLines(t *testing.T) {
	const messages = "MSH|1\rPID|1\r\nMSH|2\rPID|2\r\r\n"
	want := []string{"MSH|1\rPID|1\r", "MSH|2\rPID|2\r"}
	if whole, rest := linesOf(t, "FHS|batch\r\n"+messages), linesOf(t, messages); !slices.Equal(whole[1:], want) || !slices.Equal(rest, want) {
		t.Errorf("the file gives %q, and its rest %q", whole, rest)
	}
}
