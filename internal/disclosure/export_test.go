package disclosure

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// exportAt starts n6 again, with a file for its records.
func (w *world) exportAt(path string) {
	w.node("n6").stop()
	w.exportFile = path
	w.start("n6", w.node("n6").disk)
	w.rest()
}

func inExportingWorld(t *testing.T, test func(*world)) {
	path := filepath.Join(t.TempDir(), "access.jsonl")
	inWorld(t, func(w *world) {
		w.exportAt(path)
		test(w)
	})
}

func askedFor(key, user string) Event {
	e := lookup(key, user)
	e.Source = &Source{Call: "Log/Lookup", Address: "10.0.0.1", Key: key, Next: 7}
	return e
}

func parseLines(t *testing.T, text []byte) (lines []Line) {
	for encoded := range bytes.Lines(text) {
		var l Line
		if err := json.Unmarshal(encoded, &l); err != nil {
			t.Fatalf("%q: %v", encoded, err)
		}
		lines = append(lines, l)
	}
	return lines
}

func (w *world) exported() []Line {
	older, _ := os.ReadFile(w.exportFile + ".1")
	text, err := os.ReadFile(w.exportFile)
	w.must(err)
	return parseLines(w.T, append(older, text...))
}

func (w *world) signedLines(node string) (lines []Line) {
	saved, err := openSaved(w.node(node).config.Folder)
	w.must(err)
	w.must(saved.EachLine(func(l *Line) error { lines = append(lines, *l); return nil }))
	return lines
}

func wantLines(t *testing.T, lines []Line, want ...string) {
	t.Helper()
	var got []string
	for _, l := range lines {
		got = append(got, strings.Join(strings.Fields(fmt.Sprintln(l.Action, l.Call, l.Key, l.User, l.Count)), " "))
	}
	if !slices.Equal(got, want) {
		t.Errorf("the lines are %q, want %q", got, want)
	}
}

func TestTheExportHasEachKindOfRecordAndSoHaveTheKeepers(t *testing.T) {
	inExportingWorld(t, func(w *world) {
		n := w.node("n6")
		step := func(do func()) { do(); w.rest() }
		denial := Call{Action: Denied, Hospital: "south", System: "kiosk", Method: "Log/Read", Address: "10.0.0.2"}
		write := denial
		write.Action, write.Method = Wrote, "Log/Append"
		step(func() { n.Note(askedFor("ann", "dr-a")) })
		step(func() { w.must(n.Record(w.Context(), askedFor("ann", "dr-b"))) })
		step(func() { n.NoteCall(w.Context(), denial, 1) })
		step(func() { n.NoteCall(w.Context(), write, 40) })
		step(func() {
			for range 3 {
				n.NoteCall(w.Context(), write, 5)
			}
		})
		wantLines(t, w.exported(), "read Log/Lookup ann dr-a 1", "read Log/Lookup ann dr-b 1", "denied Log/Read 1", "write Log/Append 40", "write Log/Append 15")
		wantLines(t, w.signedLines("n1"), "read dr-b 1", "read dr-a 1", "denied Log/Read 1", "write Log/Append 40", "write Log/Append 15")
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")

		text, err := os.ReadFile(w.exportFile)
		w.must(err)
		const want = `"node":"n6","hospital":"south","name":"ehr","action":"read","call":"Log/Lookup","address":"10.0.0.1","key":"ann","from":0,"user":"dr-a","next":7,"count":1}`
		if !bytes.Contains(text, []byte(want)) {
			t.Errorf("the export is %s", text)
		}
	})
}

func TestAPowerCutLosesNoLineOfTheExport(t *testing.T) {
	inExportingWorld(t, func(w *world) {
		n := w.node("n6")
		n.routine.mu.Lock() // so nothing is signed
		n.Note(askedFor("ann", "dr-a"))
		w.must(n.Sync(w.Context()))
		n.NoteCall(w.Context(), Call{Action: Denied, Hospital: "south", Method: "Log/Read", Address: "10.0.0.2"}, 1)
		n.cutOff.Store(true)
		left := n.disk.Crash(func() bool { return false })
		n.routine.mu.Unlock()
		n.stop()
		w.must(os.Remove(w.exportFile))
		w.start("n6", left)
		w.rest()
		wantLines(t, w.exported(), "read Log/Lookup ann dr-a 1", "denied Log/Read 1")
	})
}

func TestAKeyCannotPushItsOwnLookupOutOfTheRecords(t *testing.T) {
	inExportingWorld(t, func(w *world) {
		w.node("n6").Note(askedFor("ann", "dr-a"))
		for round := range 20 {
			for i := range 500 {
				w.node("n6").Note(askedFor(fmt.Sprint(round, i), fmt.Sprintf("%0100d", i)))
			}
			w.rest()
		}
		if lines := w.exported(); lines[0].Key == "ann" || lines[len(lines)-1].Key != "19 499" {
			t.Errorf("the files have %d lines, from %v", len(lines), lines[0])
		}
		ann := pack.HashKey("ann")
		other := func(l Line) bool { return l.KeyHash != hex.EncodeToString(ann[:]) }
		wantLines(t, slices.DeleteFunc(w.signedLines("n1"), other), "read dr-a 1")
	})
}

func TestAnExportThatCannotBeWrittenWaitsAndSaysWhatItLeftOut(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "logs")
	inWorld(t, func(w *world) {
		w.exportAt(filepath.Join(dir, "access.jsonl"))
		for i := range 100 { // each takes a block of the backlog
			w.node("n6").Note(askedFor("ann", fmt.Sprint(i)))
			time.Sleep(sealEvery)
		}
		if len(w.node("n6").ExportProblems()) != 1 {
			t.Error("nothing says that the export waits")
		}
		w.exportAt(w.exportFile)
		w.must(os.Mkdir(dir, 0o700))
		w.rest()
		w.node("n6").Note(askedFor("ann", "last"))
		w.rest()
		var want []string
		for i := range leastBytes / 4 / rangeCostBytes {
			want = append(want, fmt.Sprintf("read Log/Lookup ann %d 1", i))
		}
		wantLines(t, w.exported(), append(want, "missing 0", "read Log/Lookup ann last 1")...)
		if problems := w.node("n6").ExportProblems(); len(problems) > 0 {
			t.Error(problems)
		}
	})
}

func TestAKeyThatIsDeniedInManyWaysIsOnlyCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		const calls = 5000
		for i := range calls {
			w.node("n6").NoteCall(w.Context(), Call{Action: Denied, Key: ledger.Key{1}, Hospital: "south", Method: fmt.Sprint(i), Address: "10.0.0.2"}, 1)
		}
		w.rest()
		lines, total := w.signedLines("n1"), uint64(0)
		for _, l := range lines {
			total += l.Count
		}
		if total != calls || len(lines) > calls/2 || w.node("n6").Admit(payer("south", 2)) != nil {
			t.Errorf("%d lines count %d calls, or the hospital is busy", len(lines), total)
		}
	})
}

func TestAPipeIsGivenEachLineOnce(t *testing.T) {
	f := &exportFile{path: filepath.Join(t.TempDir(), "pipe"), rotateBytes: 1}
	defer f.close()
	if err := syscall.Mkfifo(f.path, 0o600); err != nil {
		t.Fatal(err)
	}
	var want []Line
	for i := range uint64(2000) { // more than the pipe holds
		want = append(want, Line{Count: i})
	}
	if f.queue(want[:1000]); f.flush() == nil {
		t.Fatal("a pipe with no reader took lines")
	}
	reader, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	written := make(chan error)
	go func() {
		err := f.flush()
		f.queue(want[1000:])
		written <- errors.Join(err, f.flush())
	}()
	in := bufio.NewScanner(reader)
	for _, l := range want {
		if !in.Scan() || parseLines(t, in.Bytes())[0].Count != l.Count {
			t.Fatalf("line %d is %q", l.Count, in.Text())
		}
	}
	if err := <-written; err != nil {
		t.Error(err)
	}
}

func TestTheLinesThatTheLastReleaseLeftInItsDraftsAreExported(t *testing.T) {
	dir := t.TempDir()
	const line = `{"time":"2027-01-04T12:00:00.25Z","node":"n6","hospital":"north","name":"ward","action":"read","call":"Log/Read","from":0,"next":%d,"count":%[1]d}`
	draft := filepath.Join(dir, ".access.jsonl.draft1")
	inWorld(t, func(w *world) {
		w.must(os.WriteFile(draft, []byte("\n"+fmt.Sprintf(line, 1)+"\n"+fmt.Sprintf(line, 2)+"\n{torn"), 0o600))
		w.exportAt(filepath.Join(dir, "access.jsonl"))
		w.exportAt(w.exportFile)
		wantLines(t, w.exported(), "read Log/Read 2")
	})
}
