package server_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestARefusalDoesNotTellWhichHospitalWrote(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		c := w.keyAt(url, "north", "reader,scoped")
		for _, origin := range []string{"south", "east"} { // only south has treated bob
			_, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "bob", Origin: origin, AsOf: "7"})
			if w.wantReason(err, api.Reason_REASON_OUT_OF_SCOPE); api.FailureOf(err).FirstPosition != 1 {
				w.Errorf("for %s the refusal is %v", origin, api.FailureOf(err))
			}
		}
		own, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", Origin: "north", AsOf: "7"})
		if w.must(err); !slices.Equal(positionsIn(own.Entries), []ledger.Position{2}) {
			w.Errorf("its own entries are %v", positionsIn(own.Entries))
		}
	})
}

func TestEachRefusedLookupIsRecorded(t *testing.T) {
	w := startRecordingWards(t)
	c := w.keyAt(w.url, "north", "reader,scoped")
	for _, request := range []string{`{"key":"ann"}`, `{"key":"ann","origin":"east","as_of":"7"}`} {
		c.post("Log/Lookup", request, 403, "REASON_OUT_OF_SCOPE")
	}
	c.post("Log/Lookup", `{"key":"ann","user":"nurse","purpose":"round","owed_only":true}`, 403, "REASON_OUT_OF_SCOPE")
	c.post("Log/Lookup", `{"key":"ann","from":1}`, 200)
	c.post("Log/Receipt", `{"position":2}`, 200)
	got := map[string]uint64{} // a line is of one day, and midnight may pass
	for _, d := range w.linesOf("ward", "ann", "bob") {
		got[fmt.Sprintf("%s %q refused=%v", d.Kind, d.User, strings.HasPrefix(d.Detail, "refused"))] += d.Count
	}
	want := map[string]uint64{`lookup "" refused=false`: 1, `lookup "" refused=true`: 2, `lookup "nurse" refused=true`: 1, `receipt "" refused=false`: 1}
	if !maps.Equal(got, want) {
		t.Errorf("the records say %v, want %v", got, want)
	}
}

// Each way to learn where strangers were treated uses up the allowance. Then a stranger with no entry is busy too, or "busy" would tell.
func TestProbesOfStrangersAreLimited(t *testing.T) {
	t.Parallel()
	for name, probe := range map[string]func(key string) *api.LookupRequest{
		"refusals": func(key string) *api.LookupRequest { return &api.LookupRequest{Key: key} },
		"origins":  func(key string) *api.LookupRequest { return &api.LookupRequest{Key: key, Origin: "east", AsOf: "1007"} },
		"briefs": func(key string) *api.LookupRequest {
			return &api.LookupRequest{Key: key, Selections: true, Briefs: api.Briefs_BRIEFS_ORIGINS}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWards(t)
			w.treats.Store(true)
			patients := make([]ledger.Entry, 1000)
			for i := range patients {
				patients[i] = ledger.Entry{Origin: "south", Key: fmt.Sprint("patient ", i)}
			}
			w.add(slices.Collect(slices.Chunk(patients, 50))...)
			c := w.keyAt(w.url, "north", "reader,scoped")
			isBusy := func(req *api.LookupRequest) bool {
				_, err := c.log.Lookup(t.Context(), req)
				return api.FailureOf(err).GetReason() == api.Reason_REASON_BUSY
			}
			// The allowance refills meanwhile, so it goes on until one of each kind is busy.
			told := slices.IndexFunc(patients, func(e ledger.Entry) bool { return isBusy(probe(e.Key)) && isBusy(probe("no one")) })
			if told < 200 {
				t.Fatalf("it was stopped at patient %d", told)
			}
			for _, free := range []*api.LookupRequest{probe("patient 0"), {Key: "ann", From: 1}, {Key: "patient 999", Origin: "north", AsOf: "1007"}} {
				if isBusy(free) {
					t.Errorf("%v is busy", free)
				}
			}
		})
	}
}
