package rehearsal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// String lays the breakdown out as Markdown tables, ready for the journal.
func (b *Breakdown) String() string {
	w := new(strings.Builder)
	fmt.Fprintf(w, "Of %d sampled appends, %d were followed. The median is %.1f ms, and the p99 %.1f.\n", b.Sampled, b.Followed, b.MedianMS, b.P99MS)
	fmt.Fprintf(w, "The limit is %.1f ms for these hops, and %.1f for any protocol, with a sync of %.2f.\n", b.TheseHopsMS, b.AnyProtocolMS, b.SyncMS)

	fmt.Fprint(w, "\n| An append, ms | Typical | Slowest 1% |\n|---|--:|--:|\n")
	var typical, slowest float64
	for _, l := range b.Legs {
		fmt.Fprintf(w, "| %s | %.1f | %.1f |\n", l.Name, l.TypicalMS, l.SlowestMS)
		typical, slowest = typical+l.TypicalMS, slowest+l.SlowestMS
	}
	fmt.Fprintf(w, "| **all** | %.1f | %.1f |\n", typical, slowest)

	fmt.Fprint(w, "\n| The slowest 1% lost most in | At | Which was | Share |\n|---|---|---|--:|\n")
	const mostRows = 10
	for _, blame := range b.Slowest[:min(mostRows, len(b.Slowest))] {
		fmt.Fprintf(w, "| %s | %s | %s | %.0f%% |\n", blame.Leg, blame.Role, blame.Cause, 100*blame.Share)
	}

	fmt.Fprint(w, "\n| A replacement, ms from the request | Machines | Half | 90% | Last | Last, at worst | The last was most often |\n|---|--:|--:|--:|--:|--:|---|\n")
	for _, p := range b.Phases {
		if len(p.Last) > 0 {
			last := slices.MaxFunc(slices.Sorted(maps.Keys(p.Last)), func(x, y string) int { return cmp.Compare(p.Last[x], p.Last[y]) })
			fmt.Fprintf(w, "| %s | %d | %.0f | %.0f | %.0f | %.0f | %s (%d) |\n", p.Name, p.Machines, p.HalfMS, p.MostMS, p.LastMS, p.WorstMS, last, p.Last[last])
		}
	}

	fmt.Fprint(w, "\n| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n")
	for _, s := range b.Machines {
		fmt.Fprintf(w, "| %s | %d |", s.Role, s.Machines)
		for _, share := range []float64{s.Node, s.Lab, s.Network, s.Stolen, s.Idle, s.ForProcessor, s.ForDisk} {
			fmt.Fprintf(w, " %.0f |", 100*share)
		}
		fmt.Fprintf(w, " %.0f; %.0f |\n", s.InMBPerS, s.OutMBPerS)
	}
	return w.String()
}
