package console

import (
	"testing"

	"example.com/kestrel/client"
)

func TestAHospitalsRowAddsUpItsNodesSinceTheConsoleBegan(t *testing.T) {
	totals := func(made, failed, failing, packs float64) readings {
		return readings{
			`kestrel_probes_total{probe="append"}`: made, `kestrel_probe_failures_total{probe="append"}`: failed,
			`kestrel_probe_failing{probe="append"}`: failing, `kestrel_probe_seconds{probe="append"}`: made / 8,
			`kestrel_stage_seconds_bucket{stage="flight",le="0.1"}`: packs, `kestrel_stage_seconds_bucket{stage="flight",le="+Inf"}`: packs,
		}
	}
	var members []client.Member
	for _, name := range []string{"a", "b", "down", "unasked"} {
		members = append(members, client.Member{Name: name, Hospital: "north", Replica: true})
	}
	rows := describeHospitals(append(members, client.Member{Name: "spare", Hospital: "south"}),
		map[string]readings{"a": totals(8, 3, 1, 9), "b": totals(2, 0, 0, 0), "down": nil},
		map[string]readings{"a": totals(5, 2, 0, 4), "b": totals(0, 0, 0, 0)})
	h := rows[0]
	if len(rows) != 1 || h.Nodes != 4 || h.Asked != 3 || h.Answering != 2 || len(h.Probes) != 1 || int(h.P99MS["flight"]+.5) != 99 {
		t.Errorf("the first of %d rows is %+v", len(rows), h)
	}
	if got := *h.Probes["append"]; got != (probes{Made: 5, Failed: 1, Failing: 1, LastMS: 1000}) {
		t.Errorf("its appends are %+v", got)
	}
}
