package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestScale(t *testing.T) {
	code, last := lab(t.Context(), t, func(string) {}, "scale --nodes 18 --rate 100 --duration 3s --clients 2 --idle 0s")
	if delivery, _ := last["delivery_p99_ms"].(float64); code != cli.ExitDone || last["acked"] != 300.0 || last["wrong"] != 0.0 || delivery <= 0 {
		t.Fatalf("exit code %d, with %v", code, last)
	}
	var lines bytes.Buffer
	for _, last["nodes"] = range []int{18, 60} {
		if err := json.NewEncoder(&lines).Encode(last); err != nil {
			t.Fatal(err)
		}
	}
	runs, err := readRuns(&lines)
	if err == nil {
		err = xml.Unmarshal([]byte(plot(runs)), new(struct{}))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestScaleWithScopedHospitals(t *testing.T) {
	code, last := lab(t.Context(), t, func(string) {}, "scale --scoped --nodes 13 --rate 100 --duration 3s --clients 2 --idle 0s")
	if code != cli.ExitDone || last["acked"] != 300.0 || last["wrong"] != 0.0 {
		t.Fatalf("exit code %d, with %v", code, last)
	}
}
