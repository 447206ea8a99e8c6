package fhir

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/ledger"
)

// A fakeLog is a cluster in memory. Each entry of a lookup is a page of its own.
type fakeLog struct {
	mu           sync.Mutex
	era          uint64
	entries      []client.Entry
	completeFrom ledger.Position
	archived     bool            // the entries before completeFrom are not discarded
	scopedTo     string          // if set, a read, or a lookup with no user, is given only this hospital's entries
	hiddenFrom   ledger.Position // if set, the own node leaves out the entries from there on
	notesGoneTo  ledger.Position // earlier notes are discarded, though the index has them
	awayTo       ledger.Position // earlier entries are only in an archive that is away
	notes        int             // among the entries
	given        int             // entries, by all lookups
	lookupErr    error           // if set, of every lookup
	failFrom     ledger.Position // if set, a lookup from there on runs out of time
	chart        client.Chart    // the one link, if there is any
	// If intercept is set, it is given the next append, whose outcome is then unknown.
	intercept func(land func())
	// If beforeNote is set, it is called just before the next note lands.
	beforeNote func()
}

type fakeClient struct {
	*fakeLog
	hospital string
}

func (c fakeClient) Hospital() string { return c.hospital }

func (l *fakeLog) Scoped() bool { return l.scopedTo != "" }

func (l *fakeLog) add(hospital, key, payload string) ledger.Position {
	position := ledger.Position(len(l.entries))
	l.entries = append(l.entries, client.Entry{
		Position: position, Time: time.UnixMilli(0), Entry: ledger.Entry{Origin: hospital, Key: key, Payload: []byte(payload)},
	})
	return position
}

func (l *fakeLog) Lookup(_ context.Context, key string, options client.LookupOptions) (*client.History, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failFrom > 0 && options.From >= l.failFrom {
		return nil, context.DeadlineExceeded
	}
	h := &client.History{AsOf: ledger.Mark{Era: l.era, Position: ledger.Position(len(l.entries))}, CompleteFrom: max(l.completeFrom, options.From)}
	if options.Before > 0 {
		h.AsOf.Position = options.Before
		h.CompleteFrom = min(h.CompleteFrom, options.Before)
	}
	if l.chart.Has(key) {
		h.Chart, h.AsOf = l.chart, h.AsOf.With(ledger.WholeChart)
	}
	for _, e := range l.entries[h.CompleteFrom:h.AsOf.Position] {
		if e.Key != key && !h.Chart.Has(e.Key) || options.OwnWord && l.hiddenFrom > 0 && e.Position >= l.hiddenFrom {
			continue
		}
		if e.Position < l.notesGoneTo && consumer.IsRecord(&e) {
			h.CompleteFrom = e.Position + 1
			continue
		}
		if e.Position < l.awayTo {
			return nil, client.ErrUnavailable
		}
		if l.Scoped() && options.User == "" && e.Origin != l.scopedTo {
			return nil, &client.ScopeError{Position: e.Position}
		}
		l.given++
		h.Entries = append(h.Entries, e)
		if options.Until != nil && options.Until(e) {
			h.AsOf.Position = e.Position + 1
			break
		}
	}
	return h, l.lookupErr
}

// PositionAt takes the entries before the index for those of 2027, and the rest for later ones.
func (l *fakeLog) PositionAt(_ context.Context, t time.Time) (ledger.Position, error) {
	if t.Year() <= 2027 {
		return 0, nil
	}
	return l.completeFrom, nil
}

func (l *fakeLog) Read(_ context.Context, query client.Query) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		if !l.archived && query.From < l.completeFrom {
			yield(client.Entry{}, &client.GoneError{First: l.completeFrom + 1000, Left: l.completeFrom})
			return
		}
		for _, e := range l.entries[query.From:query.Before] {
			owed := !l.Scoped() || e.Origin == l.scopedTo
			if e.Key == query.Key && !owed && query.Whole {
				yield(client.Entry{}, &client.ScopeError{Position: e.Position})
				return
			}
			if e.Key == query.Key && owed && !yield(e, nil) {
				return
			}
		}
	}
}

func (c fakeClient) AppendIf(ctx context.Context, key string, since ledger.Mark, payload []byte) (*ledger.Receipt, error) {
	if intercept := c.intercept; intercept != nil {
		c.intercept = nil
		intercept(func() { _, _ = c.AppendIf(ctx, key, since, payload) })
		return nil, client.ErrOutcomeUnknown
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(payload) > ledger.MaxPayloadBytes {
		return nil, client.ErrInvalid
	}
	for _, e := range c.entries[since.Position:] {
		if e.Key == key {
			return nil, client.ErrConditionFailed
		}
	}
	position := c.add(c.hospital, key, string(payload))
	c.entries[position].Condition = &since
	return &ledger.Receipt{Position: position, Commit: ledger.Commit{Proposals: make([]ledger.Proposal, 1)}}, nil
}

// Making links is tested on real nodes, in cmd/kestrel.
func (*fakeLog) Link(context.Context, client.LinkRequest) (*client.LinkResult, error) {
	return nil, client.ErrDenied
}

func (*fakeLog) Unlink(context.Context, client.LinkRequest) (*client.LinkResult, error) {
	return nil, client.ErrDenied
}

// notesOfRequest is the context's key for a noteCount.
type notesOfRequest struct{}

type noteCount struct{ claims, claimants, refusals int }

func (c fakeClient) Append(ctx context.Context, entries ...bridge.Entry) error {
	for _, e := range entries {
		if before := c.beforeNote; before != nil {
			c.beforeNote = nil
			before()
		}
		c.addNote(ctx.Value(notesOfRequest{}).(*noteCount), e)
	}
	return nil
}

func (c fakeClient) addNote(count *noteCount, e bridge.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes++
	switch text := string(e.Payload); {
	case strings.Contains(text, `"claim"`):
		count.claims++
	case strings.Contains(text, `"claimant"`):
		count.claimants++
	default:
		count.refusals++
	}
	c.add(c.hospital, e.Key, string(e.Payload))
}

// has does not count notes, which do checks for each request.
func (l *fakeLog) has(t *testing.T, entries int) {
	t.Helper()
	if len(l.entries)-l.notes != entries {
		t.Fatalf("the log has %d entries, want %d", len(l.entries), entries)
	}
}

type testBridge struct {
	*server
	t *testing.T
}

func (l *fakeLog) bridge(t *testing.T, hospital string) testBridge {
	b := Bridge{ResendWindow: 3, LoopbackOnly: true, Logger: slog.New(slog.DiscardHandler)}
	return testBridge{b.newServer(fakeClient{l, hospital}, func(error) {}), t}
}

// byNurse lets a hospital change another's resource.
const byNurse = userHeader + ": nurse"

const testBase = "http://localhost/fhir/"

type reply struct {
	*httptest.ResponseRecorder
	t *testing.T
}

// do takes headers as "Name: value".
func (b testBridge) do(method, path, body string, headers ...string) reply {
	if !strings.HasPrefix(path, "http:") {
		path = testBase + path
	}
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	r.Header.Set("Content-Type", fhirJSON)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	w := httptest.NewRecorder()
	var notes noteCount
	b.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), notesOfRequest{}, &notes)))
	mayNote := w.Code == http.StatusConflict || strings.Contains(w.Body.String(), "beyond the end") || strings.Contains(w.Body.String(), codeMultipleMatches)
	if notes.refusals > 1 || notes.refusals > 0 && !mayNote || notes.claims > len(r.Header["Idempotency-Key"]) || notes.claimants != notes.claims {
		b.t.Errorf("%+v notes were appended for the answer %d %.200s", notes, w.Code, w.Body)
	}
	return reply{w, b.t}
}

func (b testBridge) get(path string, headers ...string) reply {
	return b.do(http.MethodGet, path, "", headers...)
}

func (b testBridge) create(body string, headers ...string) reply {
	return b.do(http.MethodPost, medicationRequest, body, headers...)
}

// update puts an order of Ann's, with the given id and status.
func (b testBridge) update(id, status string, headers ...string) reply {
	body := strings.Replace(order("1"), `"active"`, fmt.Sprintf(`%q,"id":%q`, status, id), 1)
	return b.do(http.MethodPut, medicationRequest+"/"+id, body, headers...)
}

func (r reply) is(status int, words ...string) reply {
	r.t.Helper()
	if status >= http.StatusBadRequest {
		words = append(words, `"resourceType":"OperationOutcome"`)
	}
	for _, word := range append(words, "") {
		if r.Code != status || !strings.Contains(r.Body.String(), word) {
			r.t.Fatalf("the answer is %d %.2000s; want %d and %q", r.Code, r.Body, status, word)
		}
	}
	return r
}

func (r reply) json() r4.Object {
	r.t.Helper()
	object, err := r4.Parse(r.Body.Bytes())
	if err != nil {
		r.t.Fatal(err)
	}
	return object
}

func (r reply) id() string      { return r.json().Text("id") }
func (r reply) ifMatch() string { return "If-Match: " + r.Header().Get("ETag") }

const ann = `{"reference":"Patient/ann"}`

// orderFor returns an order with no identifier.
func orderFor(subject string) string {
	return `{"resourceType":"MedicationRequest","status":"active","intent":"order",` +
		`"medicationCodeableConcept":{"coding":[{"system":"urn:drugs","code":"warfarin"}]},"subject":` + subject + "}"
}

func order(number string) string {
	return orderFor(ann + `,"identifier":[{"system":"urn:orders","value":"` + number + `"}]`)
}

const hl7Order = "MSH|^~\\&|CPOE|NORTH|||20270104||RDE^O11|1|P|2.5\rPID|1||ann\r"
