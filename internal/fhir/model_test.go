package fhir

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/ledger"
)

// An act is one thing that a sender means to do, however often it sends it.
type act struct {
	method, path, body string
	headers            []string
	began              int // the log's length when it was first sent
	landed, refused    bool
	judgedFrom         ledger.Position // where the refusal's chart began
	refusedAt          int             // the log's length then
}

// A model knows which act made each entry, and so what each resource's latest version is.
type model struct {
	*rand.Rand
	t      *testing.T
	log    *fakeLog
	acts   []*act
	ids    []string
	latest map[string]ledger.Position
}

const modelWindow = 12

// newAct draws from few contents, so that acts look alike. Each has a name of its own, or a condition, or no identifier.
func (m *model) newAct() *act {
	a := &act{method: http.MethodPost, path: medicationRequest, body: order(fmt.Sprint(len(m.acts)/5 + m.IntN(3))), began: len(m.log.entries)}
	name := fmt.Sprint("act-", len(m.acts))
	key := "Idempotency-Key: " + name
	chart := fmt.Sprintf(`If-Match: W/"chart-%d"`, max(0, a.began-m.IntN(2)))
	version := fmt.Sprintf(`If-Match: W/"%d"`, 1+m.IntN(3))
	switch kind := m.IntN(6); {
	case kind == 0:
		a.body = orderFor(ann)
	case kind == 1:
		a.body = withID(name, a.body)
	case kind == 2 || len(m.ids) == 0:
		a.headers = [][]string{{key}, {chart}, {key, chart}}[m.IntN(3)]
	default:
		id := m.ids[max(0, len(m.ids)-1-m.IntN(3))]
		a.method, a.path = http.MethodPut, a.path+"/"+id
		a.body = withID(id, strings.Replace(a.body, "active", []string{"active", "on-hold", "cancelled"}[m.IntN(3)], 1))
		a.headers = [][]string{{key}, {chart}, {version}, {key, version}}[m.IntN(4)]
	}
	m.acts = append(m.acts, a)
	return a
}

func (m *model) send(b testBridge, a *act) {
	end := len(m.log.entries)
	r := b.do(a.method, a.path, a.body, a.headers...)
	if i := slices.IndexFunc(m.log.entries[end:], func(e client.Entry) bool { return e.Key == "ann" }); i >= 0 {
		end += i
		if a.landed || a.refused && (a.judgedFrom == m.log.completeFrom || end-a.refusedAt <= modelWindow/2) {
			m.t.Fatalf("%+v has landed after all", a)
		}
		a.landed = true
		stored, _ := r4.Parse(m.log.entries[end].Payload)
		id := stored.Text("id")
		if _, known := m.latest[id]; known != (a.method == http.MethodPut) {
			m.t.Fatalf("%+v has written %s", a, id)
		} else if !known {
			m.ids = append(m.ids, id)
		}
		m.latest[id] = ledger.Position(end)
	}
	if r.Code/100 == 2 && !a.landed {
		m.t.Fatalf("%+v got %d, and is not in the log", a, r.Code)
	}
	if r.Code/100 == 4 && !a.refused {
		a.refusedAt = end
		a.refused, a.judgedFrom = true, b.charts.get((&change{key: "ann"}).chartName()).completeFrom
	}
}

func (m *model) read(b testBridge, id string) {
	r := b.get(medicationRequest + "/" + id)
	if r.Code != http.StatusServiceUnavailable || m.latest[id] >= m.log.completeFrom {
		r.is(200, fmt.Sprintf(`{"code":"%d","system":%q}`, m.latest[id], positionTag))
	}
}

// One bridge keeps its charts, and the other begins again where the index does.
func TestTwoBridgesWhoseChartsBeginApartAgreeWithAModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := new(fakeLog)
			m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, log: l, latest: map[string]ledger.Position{}}
			bridges := []testBridge{l.bridge(t, "north"), l.bridge(t, "north")}
			bridges[0].ResendWindow, bridges[1].ResendWindow = modelWindow, modelWindow
			for range 100 {
				m.send(bridges[m.IntN(2)], m.newAct())
				if a := m.acts[max(0, len(m.acts)-1-m.IntN(10))]; len(l.entries)-a.began < modelWindow {
					m.send(bridges[m.IntN(2)], a)
				}
				if m.IntN(3) == 0 {
					l.add("south", "bob", "x")
				}
				if m.IntN(8) == 0 {
					l.completeFrom = max(l.completeFrom, ledger.Position(max(0, len(l.entries)-1-m.IntN(3*modelWindow))))
					clear(bridges[1].charts.charts)
				}
				if len(m.ids) > 0 {
					m.read(bridges[0], m.ids[len(m.ids)-1])
					m.read(bridges[m.IntN(2)], m.ids[m.IntN(len(m.ids))])
				}
			}
			if len(m.ids) < 5 {
				t.Errorf("only %d resources were made", len(m.ids))
			}
		})
	}
}
