package main

import (
	"encoding/base64"
	"fmt"
	"html"
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// reportOf audits some sources, and requires an exit code. It returns the page's path and its text.
func reportOf(t *testing.T, code int, genesis string, sources ...string) (path, page string) {
	t.Helper()
	path = t.ArtifactDir() + "/report.html"
	kestrel(t, "", append([]string{"audit", "--genesis", genesis, "--report", path}, sources...)...).exits(code, "The report is in")
	data, err := os.ReadFile(path)
	check(t, err)
	return path, string(data)
}

// wantOnPage requires each of the words, or their absence if they begin with "!".
func wantOnPage(t *testing.T, page string, words ...string) {
	t.Helper()
	for _, word := range words {
		if bare, absent := strings.CutPrefix(word, "!"); strings.Contains(page, bare) == absent {
			t.Fatalf("want %q on this page:\n%.16000s", word, page)
		}
	}
}

func TestAReportFindsTheAlteredDoseInTheMiddleOfAPack(t *testing.T) {
	f := fork(t, "altered-entry")
	want := []string{fmt.Sprintf("first differ at position %d.", f.Position), "warfarin <mark>05</mark> mg", "warfarin <mark>50</mark> mg", "n1, of hospital-01", "!n2, of"}
	folders := []string{f.node("n2").DataDir, f.node("n3").DataDir}
	for _, dir := range folders {
		await(t, "the block is on disk", func() bool {
			r, _ := kestrel(t, "", "audit", "--json", "--genesis", f.GenesisPath(), dir).audited()
			return r.NextPosition > f.Position
		})
	}
	_, page := reportOf(t, cli.ExitFork, f.GenesisPath(), "--profile", f.OperatorPath(), "--timeout", "1m", "node:n2", "node:n3")
	wantOnPage(t, page, want...)
	_, page = reportOf(t, cli.ExitFork, f.GenesisPath(), "--profile", enrolAuditor(t, f.Consortium()), "--timeout", "1m", "node:n2", "node:n3")
	wantOnPage(t, page, "n1, of hospital-01", "not enrolled as a reader", "!warfarin")
	check(t, f.Stop("n2"))
	check(t, f.Stop("n3"))
	_, page = reportOf(t, cli.ExitFork, f.GenesisPath(), folders...)
	wantOnPage(t, page, want...)
}

func TestUsersTextStaysTextInAReport(t *testing.T) {
	const markup = `</td><script>console.log("ran")</script><img src=x onerror=alert(1)>`
	left, dir := ledgertest.New(1, 3, 0), t.TempDir()
	left.Append("agreed")
	right := left.Fork()
	left.Append("MSH|^~\\&|WARD\rPID|1||17||Müller^Zoë\rRXE||warfarin|5|mg")
	odd := ledgertest.Entry(2, "MSH|^~\\&|WARD\rPID|1||17||Müller^Zoë\rRXE||warfarin|\u202e50\xff|mg"+markup)
	odd.Key = "<h1>key"
	right.Add(state.Controls{}, odd)
	archived, err := archive.Open("file://"+dir+"/archive", left.ID)
	check(t, err)
	check(t, archived.Mark(t.Context(), ledger.Hash{1}))
	_, err = archived.Put(t.Context(), ledger.Hash{1}, left.Lineage, archive.Spans{*left.Span(1, 3)})
	check(t, err)
	genesis := saveJSON(t, dir+"/genesis.json", left.Genesis)
	path, page := reportOf(t, cli.ExitFork, genesis, dir+"/archive", saveJSON(t, dir+"/<i>$(it's).json", right.Receipt(1)))
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v: %v", info.Mode(), err)
	}

	proof, err := base64.StdEncoding.DecodeString(html.UnescapeString(regexp.MustCompile(`base64,([^"]*)`).FindStringSubmatch(page)[1]))
	check(t, err)
	check(t, os.WriteFile(dir+"/proof.json", proof, 0o600))
	kestrel(t, "", "verify", "--genesis", genesis, dir+"/proof.json").exits(cli.ExitDone)

	inert := []string{"first differ at position 1.", "&lt;script&gt;", "&lt;h1&gt;key", "U+202E", "Müller", "!<script", "!<img", "!<i>", "!\u202e"}
	wantOnPage(t, page, inert...)
	wantOnPage(t, browse(t, "file://"+path), append(inert, `$(it'\''s).json'`)...)
}

func TestAReportSaysNoMoreThanTheAuditShows(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		dir := t.TempDir()
		genesis, left := saveJSON(t, dir+"/genesis.json", attack.Left.Genesis), saveJSON(t, dir+"/left.json", attack.Receipts[0])
		right := saveJSON(t, dir+"/right.json", attack.Receipts[1])
		_, page := reportOf(t, cli.ExitFork, genesis, left, right)
		wantOnPage(t, page, "two conflicting histories", "differ at position 1.", "holds patient data", "!.</b> <br>")
		_, offence, _ := strings.Cut(attack.Culprits[0], ": ")
		if strings.Contains(page, "need not have been a lie") == ledger.Offence(offence).Lie() {
			t.Errorf("%s: the page is wrong on whether that is a lie", attack.Name)
		}
		_, page = reportOf(t, cli.ExitDone, genesis, left)
		wantOnPage(t, page, "No conflict was found", "Nobody is named", "holds no patient data")
		_, page = reportOf(t, cli.ExitUsage, genesis, left, dir+"/missing")
		wantOnPage(t, page, "not decided", "could not all be read", "!No conflict", "!One history holds")
		attack.Receipts[1].Entry.Payload = []byte("doctored")
		_, page = reportOf(t, cli.ExitFork, genesis, left, saveJSON(t, right, attack.Receipts[1]))
		wantOnPage(t, page, "do not hold two different entries", "!doctored")
		kestrel(t, "", "audit", "--genesis", genesis, "--report", left, right).exits(cli.ExitUsage, "ends in .html")
	}
}
