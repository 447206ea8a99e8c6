package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

const (
	// maxRange bounds a ranged read.
	maxRange = 3000
	// maxHang is longer than a node waits for a reader that has stopped.
	maxHang = 40 * time.Second
)

// A reader is one client's reads.
type reader struct {
	*traffic
	client *client.Client
	node   string
	seen   uint64 // the log's length, as far as this client's reads show
}

func (t *traffic) newReader(r *rand.Rand, node string) *reader {
	if c := t.dial(pick(r, hospitals), node, timeout); c != nil {
		return &reader{traffic: t, client: c, node: node}
	}
	return nil
}

// read records one read as a range. It calls each, unless that is nil, between entries.
func (rd *reader) read(ctx context.Context, query client.Query, each func()) check.Line {
	line := check.Line{Op: "range", Node: rd.node, From: uint64(query.From), Next: uint64(query.From), Start: rd.history.Now()}
	count := uint64(0)
	for e, err := range rd.client.Read(ctx, query) {
		if err != nil {
			line.Error, line.Text = historyfile.Word(err), err.Error()
			if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
				line.Error = "closed"
			}
			break
		}
		if count++; count == 1 && query.Last > 0 {
			line.From, line.Next = uint64(e.Position), uint64(e.Position)
		}
		name := historyfile.Name(&e.Entry)
		line.Sum += check.Term(name, uint64(e.Position))
		line.Next, line.Last = line.Next+1, &name
		if each != nil {
			each()
		}
	}
	line.End = rd.history.Now()
	if reachedEnd := query.Limit == 0 || count < query.Limit; reachedEnd {
		line.Fresh, line.Least = query.Fresh, rd.seen
	}
	if count > 0 {
		rd.seen = max(rd.seen, line.Next)
	}
	rd.history.Write(line)
	if line.Fresh && line.Error == "" {
		raise(&rd.readSince, line.Start)
	}
	return line
}

// poll keeps asking one node, or any, for the log's end. It goes on whatever becomes of the
// node, but now and then leaves it alone for long enough that a spare goes idle.
func (t *traffic) poll(r *rand.Rand, node string) {
	for t.rest(r, 4) && t.hasNode(node) {
		rd := t.newReader(r, node)
		if rd == nil {
			continue
		}
		for i := 0; i < 100 && t.rest(r, 4) && t.hasNode(node); i++ {
			rd.read(t.ctx, client.Query{Last: 1 + r.Uint64N(20), Fresh: r.IntN(5) > 0}, nil)
		}
		rd.client.Close()
		if node != "" && r.IntN(3) == 0 {
			sleep(t.ctx, upTo(r, 15*time.Second))
		}
	}
}

// pollPlainly makes fresh reads through the bare API, on the node's word. The Go client
// proves its reads fresh, so it would turn a stale answer into a delay, and hide the node's fault.
func (t *traffic) pollPlainly(r *rand.Rand, node string) {
	for t.rest(r, 8) && t.hasNode(node) {
		log, err := t.bare(node, t.profiles[hospitals[0]])
		if err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		line := check.Line{Op: "range", Node: node, Fresh: true, Start: t.history.Now()}
		page, err := log.ReadPage(ctx, &api.ReadRequest{Last: 1, Fresh: true})
		if cancel(); err != nil {
			continue // the other readers show whether errors are as they should be
		}
		line.From, line.Next, line.End = page.GetFrom(), page.GetFrom(), t.history.Now()
		for _, e := range page.GetEntries() {
			name := historyfile.Name(&ledger.Entry{
				Origin: e.GetOrigin(), System: e.GetSystem(), Writer: e.GetWriter(), Sequence: e.GetSequence(), Key: e.GetKey(), Payload: e.GetPayload(),
			})
			line.Sum, line.Next, line.Last = line.Sum+check.Term(name, e.GetPosition()), line.Next+1, &name
		}
		t.history.Write(line)
	}
}

// roam goes from node to node, reading ranges from anywhere in the log and following its end.
func (t *traffic) roam(r *rand.Rand) {
	for t.rest(r, 2) {
		rd := t.newReader(r, t.anyNode(r))
		if rd == nil {
			continue
		}
		for range 3 {
			from := ledger.Position(r.Uint64N(1 + t.known.Load()))
			rd.read(t.ctx, client.Query{From: from, Limit: 1 + r.Uint64N(maxRange), Fresh: r.IntN(2) == 0}, nil)
		}
		ctx, cancel := context.WithTimeout(t.ctx, upTo(r, time.Second))
		rd.read(ctx, client.Query{From: ledger.Position(t.known.Load()), Follow: true}, nil)
		cancel()
		rd.client.Close()
	}
}

// hang starts readers that follow the log from its start, stop listening, and go on much later.
func (t *traffic) hang(r *rand.Rand) {
	for sleep(t.ctx, upTo(r, 20*time.Second)) {
		t.spawn(func(r *rand.Rand) {
			rd := t.newReader(r, t.anyNode(r))
			if rd == nil {
				return
			}
			defer rd.client.Close()
			pause := upTo(r, maxHang)
			rd.read(t.ctx, client.Query{Follow: true, Limit: t.known.Load() + 20*maxRange}, func() {
				if pause > 0 {
					sleep(t.ctx, pause)
					pause = 0
				}
			})
		})
	}
}

// follow is the live reader, which records every entry as soon as it is committed.
// It returns when ctx ends, having kept next at the position that it wants next.
func (t *traffic) follow(ctx context.Context, next *atomic.Uint64) {
	c, err := client.Dial(ctx, t.profiles[hospitals[0]], client.Options{})
	if err != nil {
		return // and so never reaches the end
	}
	defer c.Close()
	for sleep(ctx, calmRest) {
		for e, err := range c.Read(ctx, client.Query{From: ledger.Position(next.Load()), Follow: true}) {
			if err == nil {
				t.history.Read(&e)
				next.Store(uint64(e.Position) + 1)
			} else if ctx.Err() == nil {
				now := t.history.Now()
				t.history.Write(check.Line{Op: "range", Start: now, End: now, Error: historyfile.Word(err), Text: "the live reader: " + err.Error()})
			}
		}
	}
}
