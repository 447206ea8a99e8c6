package check

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"example.com/kestrel/internal/tools/historyfile"
)

// maxLineBytes is far more than any line needs.
const maxLineBytes = 1 << 20

// A Record gathers the histories of one log. The zero value is empty. It takes
// about 500 bytes of memory for each append.
type Record struct {
	log       string
	histories []*history
	sightings []sighting
	writers   map[writerName]writerID
	names     []writerName // by id
	report    Report

	conditions map[slot]*condition
	after      map[entry]entry // what was sent before each entry, where a history says
}

type (
	writerName struct{ origin, writer string }
	writerID   uint32

	// A slot is a writer's place for one entry.
	slot struct {
		writer   writerID
		sequence uint64
	}
	entry struct {
		slot
		digest uint64
	}
	// A sighting is a receipt's or a reader's word that an entry holds a position.
	sighting struct {
		entry
		position uint64
		read     bool
		key      keyHash
	}
	attempt struct {
		entry
		start, end int64
		position   uint64 // if there is no error
		err        string
	}
	// A length says that by some time a client knew the log to be at least so long.
	length struct {
		time int64
		next uint64
	}
)

// A history is what was recorded by one clock.
type history struct {
	name               string
	from, next         uint64 // what the live reader has covered
	sole, ended, whole bool
	settled            int64 // if whole, when the live reader's last fresh read began, if the history says

	attempts []attempt
	lengths  []length
	reads    []*Line // fresh reads, ranges and lookups
	spells   []*Line // of progress or of standstill
}

// Add reads one history. A history that was cut off in mid-line counts up to there.
func (r *Record) Add(name string, file io.Reader) error {
	h := &history{name: name}
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxLineBytes)
	number := 0
	for lines.Scan() {
		number++
		line := new(Line)
		err := json.Unmarshal(lines.Bytes(), line)
		switch {
		case err != nil && number > 1 && !h.ended && !lines.Scan():
			continue
		case err == nil && number == 1:
			err = r.begin(h, line)
		case err == nil:
			err = r.add(h, line)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", name, number, err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if number == 0 {
		return fmt.Errorf("%s is empty", name)
	}
	r.histories = append(r.histories, h)
	return nil
}

func (r *Record) begin(h *history, line *Line) error {
	switch {
	case line.Op != "begin" || line.Format != historyfile.Format:
		return fmt.Errorf("this is not the start of a %s file", historyfile.Format)
	case len(r.histories) > 0 && line.Log != r.log:
		return fmt.Errorf("it is of another log than %s: check each log's histories separately", r.histories[0].name)
	}
	r.log, h.from, h.next, h.sole = line.Log, line.From, line.From, line.Sole
	h.lengths = append(h.lengths, length{line.Time, line.From})
	return nil
}

func (r *Record) add(h *history, line *Line) error {
	switch line.Op {
	case "append":
		if (line.Position == nil) == (line.Error == "") {
			return errors.New("an append needs either a position or an error")
		}
		a := attempt{entry: r.entry(line.Entry), start: line.Start, end: line.End, err: line.Error}
		if a.err == "" {
			a.position = *line.Position
			r.sight(h, sighting{entry: a.entry, position: a.position, key: hashKey(line.Key)}, a.end)
		}
		if line.Since != nil {
			r.addCondition(a.entry, line)
		}
		if line.After != nil {
			if r.after == nil {
				r.after = map[entry]entry{}
			}
			r.after[a.entry] = r.entry(*line.After)
		}
		h.attempts = append(h.attempts, a)
	case "read":
		if line.Position == nil {
			return errors.New("a read needs a position")
		}
		if *line.Position != h.next {
			r.report.add(Prefix, "%s: the reader got position %d when %d was next", h.name, *line.Position, h.next)
		}
		h.next = *line.Position + 1
		r.sight(h, sighting{r.entry(line.Entry), *line.Position, true, hashKey(line.Key)}, line.Time)
	case "fresh", "range", "lookup":
		line.Fresh = line.Error == "" && (line.Fresh || line.Op == "fresh")
		if line.Last != nil && line.Next > 0 {
			r.sight(h, sighting{r.entry(*line.Last), line.Next - 1, true, hashKey(line.Last.Key)}, line.End)
		} else if line.Next > line.From {
			h.lengths = append(h.lengths, length{line.End, line.Next})
		}
		h.reads = append(h.reads, line)
	case "progress", "standstill":
		h.spells = append(h.spells, line)
	case "breach":
		r.report.add(line.Rule, "%s", line.Text)
	case "end":
		h.ended, h.whole, h.settled = true, line.Whole, line.Start
	}
	return nil
}

func (r *Record) sight(h *history, s sighting, time int64) {
	r.sightings = append(r.sightings, s)
	h.lengths = append(h.lengths, length{time, s.position + 1})
}

func (r *Record) entry(e historyfile.Entry) entry {
	name := writerName{e.Origin, e.Writer}
	id, known := r.writers[name]
	if !known {
		if r.writers == nil {
			r.writers = map[writerName]writerID{}
		}
		id = writerID(len(r.names))
		r.writers[name], r.names = id, append(r.names, name)
	}
	return entry{slot{id, e.Sequence}, digestOf(e)}
}

func (r *Record) describe(e entry) string {
	name := r.names[e.writer]
	return fmt.Sprintf("%s/%s #%d (%08x)", name.origin, name.writer, e.sequence, e.digest>>32)
}
