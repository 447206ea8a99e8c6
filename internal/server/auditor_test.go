package server_test

import (
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// patientData returns the calls that give a key any of a patient's payloads, the patient's key, or its hash, and the calls that it may make.
func (w *wards) patientData(c *caller, patient string) (leaks, allowed []string) {
	hash := pack.HashKey(patient)
	for _, call := range append(everyCall(), api.AccessDisclosuresProcedure, api.AccessKeepRecordsProcedure, api.AccessFlushRecordsProcedure) {
		for _, request := range append([]proto.Message{new(api.HeadRequest)}, w.prying()[path.Base(call)]...) {
			answer := c.rawAnswer(call, request)
			for kind, forms := range map[string][]string{"payload": secrets, "key": {patient}, "hash": {string(hash[:]), hex.EncodeToString(hash[:])}} {
				if slices.ContainsFunc(forms, func(form string) bool { return holds(answer, form) }) {
					leaks = append(leaks, fmt.Sprint(kind, " from ", path.Base(call)))
				}
			}
			if !strings.Contains(answer, "does not give that right") {
				allowed = append(allowed, path.Base(call))
			}
		}
	}
	slices.Sort(allowed)
	return leaks, allowed
}

func TestAnAuditorGetsEvidenceAndNothingOfAnyPatient(t *testing.T) {
	const patient = "patient-4471-xq"
	atEachKindOfNode(t, func(w *wards, url string) {
		w.add([]ledger.Entry{{Origin: "north", Key: patient}})
		leaks, allowed := w.patientData(w.keyAt(url, "north", "auditor"), patient)
		if len(leaks) > 0 || fmt.Sprint(allowed) != "[Evidence Head Lineage Members Report Status metrics]" {
			w.Errorf("it got %q, and may call %q", leaks, allowed)
		}
		if url != w.url {
			return
		}
		leaks, _ = w.patientData(w.keyAt(url, "north", "reader"), patient)
		for _, want := range []string{"payload from Read", "key from Read", "hash from Read"} {
			if !slices.Contains(leaks, want) {
				w.Errorf("the search cannot find a reader's %s", want)
			}
		}
	})
}
