package disclosure

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
)

// A tally adds up events into the lines of one page.
type tally struct {
	lines map[cursor]*api.Disclosure
	after cursor // the last line of the page before, if any
	last  cursor // the last line of this page, once a later one has been left out

	key     pack.KeyHash
	asked   map[cursor]int // lookups out of scope, by line
	refused map[cursor]int
}

// A cursor names a line, and orders the lines by time.
type cursor string

// lineOf gives like events one line: those of one day, or for lookups out of scope those of one moment.
func lineOf(b *batch, e *Event) cursor {
	when := e.Time
	if !b.OutOfScope {
		when -= when % dayMillis
	}
	texts := []string{b.Node.Name, b.Node.Hospital, e.Hospital, e.System, e.Via, e.User, e.Purpose}
	if e.isLoneRefusal() {
		texts = append(texts, outOfScopeDetail)
	}
	if b.importedBy != "" {
		texts = append(texts, lateDetail(b.importedBy))
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%v %v %v %q", b.OutOfScope, e.Kind, e.Scoped, texts))
	return cursor(append(binary.BigEndian.AppendUint64(nil, when), sum[:]...))
}

func (t *tally) inPage(at cursor) bool { return at > t.after && (t.last == "" || at <= t.last) }

func (t *tally) add(b *batch, e *Event) {
	at := lineOf(b, e)
	if e.isRefusal() && !e.isLoneRefusal() {
		t.addRefusal(b, e)
		return
	} else if !t.inPage(at) {
		return
	}
	line := t.lines[at]
	if line == nil {
		text := func(s string) string { return strings.ToValidUTF8(s, "\uFFFD") } // or no answer could be encoded
		line = &api.Disclosure{
			Kind: e.Kind.String(), Hospital: text(e.Hospital), System: text(e.System), User: text(e.User), Purpose: text(e.Purpose),
			Node: b.Node.Name, Via: text(e.Via), OutOfScope: b.OutOfScope, UnixMs: e.Time,
		}
		if e.isLoneRefusal() {
			line.Kind, line.Detail = Lookup.String(), outOfScopeDetail
		}
		if b.importedBy != "" {
			line.Late, line.Detail = true, joinDetails(line.Detail, text(lateDetail(b.importedBy)))
		}
		t.lines[at] = line
	}
	line.UnixMs = min(line.UnixMs, e.Time)
	line.LastUnixMs = max(line.LastUnixMs, e.Time)
	line.Count += uint64(t.times(e)) //nolint:gosec // it counts keys
	if b.OutOfScope {
		t.noteAsked(at, e)
	}
	if len(t.lines) >= 2*maxLines {
		t.cut()
	}
}

func joinDetails(first, second string) string {
	return strings.Trim(first+"; "+second, "; ")
}

// times returns how often an event gave the patient's entries. One system's lookups of one batch share an event, which has a key for each.
func (t *tally) times(e *Event) (n int) {
	if e.Kind != Lookup {
		return 1
	}
	for _, key := range e.Keys {
		if key == t.key {
			n++
		}
	}
	return n
}

// cut leaves all but the first maxLines for later pages.
func (t *tally) cut() {
	if len(t.lines) > maxLines {
		t.last = slices.Sorted(maps.Keys(t.lines))[maxLines-1]
		maps.DeleteFunc(t.lines, func(at cursor, _ *api.Disclosure) bool { return at > t.last })
		maps.DeleteFunc(t.asked, func(at cursor, _ int) bool { return at > t.last })
	}
}
