package rehearsal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/tools/bench"
)

// A Report is the figures of a whole rehearsal.
type Report struct {
	*bench.Sum
	MedianSecondP99MS float64 `json:"median_second_p99_ms"`

	// Spared is the waits and deliveries of the hospitals whose nodes a [Kill] did not hit. The whole has the verdict.
	Spared *Spared `json:"spared,omitempty"`

	Seed       uint64     `json:"seed"`
	Slots      []Outcome  `json:"slots"`
	CleanSlots Comparison `json:"clean_slots"`
	AllSlots   Comparison `json:"all_slots"` // a replacement's own work may be what made its slot noisy

	Healthy  bool     `json:"healthy"` // at the end
	Problems []string `json:"problems"`
	Silent   []string `json:"silent_replicas"`

	Usage  map[string]*Usage `json:"usage"` // by role
	Stolen []*Theft          `json:"stolen"`
	Archive

	Time *Breakdown `json:"time"`

	missing error
}

// Spared is the figures of some hospitals.
type Spared struct {
	bench.Figures
	FreshP99MS    float64        `json:"fresh_p99_ms"`
	DeliveryP50MS float64        `json:"delivery_p50_ms"`
	DeliveryP99MS float64        `json:"delivery_p99_ms"`
	Series        []bench.Second `json:"series"`
}

func (k Kill) spared(shares []*bench.Result) *Spared {
	rest := slices.DeleteFunc(slices.Clone(shares), func(r *bench.Result) bool { return k.hits(r.Tally.Hospital) })
	if len(rest) == len(shares) || len(rest) == 0 {
		return nil
	}
	sum := bench.Add(rest, len(shares))
	return &Spared{sum.Figures, sum.FreshP99MS, sum.DeliveryP50MS, sum.DeliveryP99MS, sum.Series}
}

// results is what the machines have left.
type results struct {
	desk     Desk
	shares   []*bench.Result
	usages   []*Usage
	thefts   []*Theft
	archives []*Archive
	records  []*Record
	samples  []*Samples
}

func another[T any](list *[]*T) *T {
	*list = append(*list, new(T))
	return (*list)[len(*list)-1]
}

// read takes a file, if it is a result.
func (r *results) read(path string, _ fs.DirEntry, err error) error {
	switch name, isResult := strings.CutSuffix(filepath.Base(path), resultSuffix); {
	case err != nil || !isResult:
		return err
	case name == deskResult:
		return readResult(path, &r.desk)
	case strings.HasPrefix(name, "hospital-"):
		return readResult(path, another(&r.shares))
	case strings.HasPrefix(name, usagePrefix):
		return readResult(path, another(&r.usages))
	case strings.HasPrefix(name, theftPrefix):
		return readResult(path, another(&r.thefts))
	case strings.HasPrefix(name, recordPrefix):
		return readResult(path, another(&r.records))
	case strings.HasPrefix(name, samplesPrefix):
		return readResult(path, another(&r.samples))
	case strings.HasPrefix(name, archivePrefix):
		return readResult(path, another(&r.archives))
	}
	return nil
}

// Gather adds up the results that the machines have left, anywhere below a folder.
func (p *Plan) Gather(dir string) (*Report, error) {
	var found results
	if err := filepath.WalkDir(dir, found.read); err != nil {
		return nil, err
	} else if len(found.shares) == 0 {
		return nil, fmt.Errorf("there is no hospital's result below %s", dir)
	}
	r := &Report{
		Sum: bench.Add(found.shares, len(p.Hospitals)), Spared: p.Kill.spared(found.shares), Seed: p.Seed,
		Usage: byRole(found.usages), Stolen: found.thefts, Archive: joinArchives(found.archives), Time: p.breakDown(&found),
	}
	if last := found.desk.Last; len(found.shares) != len(p.Hospitals) || last == nil {
		r.missing = fmt.Errorf("there are results from %d of %d hospitals, and from the desk: %v", len(found.shares), len(p.Hospitals), last != nil)
	} else {
		r.Healthy, r.Problems, r.Silent = last.Healthy, last.Problems, last.SilentReplicas
	}
	var seconds []float64
	for _, s := range r.Series {
		seconds = append(seconds, s.P99MS)
	}
	if len(seconds) > 0 {
		r.MedianSecondP99MS = thousandths(median(seconds))
	}
	replacements := found.desk.Replacements
	for _, slot := range p.Slots {
		o := outcomeOf(slot, r.Sum)
		o.Noise = noiseIn(slot, p.watched(), found.thefts)
		if slot.Real && len(replacements) > 0 {
			o.Replacement, replacements = &replacements[0], replacements[1:]
		}
		r.Slots = append(r.Slots, o)
	}
	r.AllSlots = compare(r.Slots)
	r.CleanSlots = compare(slices.DeleteFunc(slices.Clone(r.Slots), func(o Outcome) bool { return o.Noisy }))
	return r, nil
}

// Err is nil only if every machine reported, every append was right, and every replacement finished.
func (r *Report) Err() error {
	err := errors.Join(r.missing, r.Sum.Err())
	for _, o := range r.Slots {
		switch {
		case o.Real && o.Replacement == nil:
			err = errors.Join(err, fmt.Errorf("the desk has no record of the replacement in the slot at %d s", o.FromS))
		case o.failed():
			err = errors.Join(err, fmt.Errorf("the replacement at %.0f s: %s", o.Replacement.AtS, o.Replacement.Failure))
		}
	}
	return err
}

// notable returns the hospitals that are worth a line: all of sixty, and of more the busiest and those with the worst seconds.
func notable(hospitals []bench.Hospital) []bench.Hospital {
	const each = 10
	if len(hospitals) <= bench.Hospitals {
		return hospitals
	}
	rest := slices.SortedFunc(slices.Values(hospitals[each:]), func(a, b bench.Hospital) int {
		return cmp.Compare(b.WorstSecondP99MS, a.WorstSecondP99MS)
	})
	return slices.Concat(hospitals[:each], rest[:each])
}

// String lays the report out for people.
func (r *Report) String() string {
	w := new(strings.Builder)
	fmt.Fprintf(w, "%v\n  archive lag    %.1f s at most\n", &r.Result, r.LagMaxS)
	if s := r.Spared; s != nil {
		fmt.Fprintf(w, "  not killed     median %.1f ms, p99 %.1f ms, worst second %.1f ms, worst window %.1f%%, delivery's p99 %.1f ms\n",
			s.P50MS, s.P99MS, s.WorstSecondP99MS, 100*s.WorstWindowRatio, s.DeliveryP99MS)
	}
	fmt.Fprint(w, "\n  hospital        median  worst second  longest gap")
	for _, h := range notable(r.Hospitals) {
		fmt.Fprintf(w, "\n  %s %7.0f ms %10.0f ms %9.0f ms, at %d s", h.Name, h.P50MS, h.WorstSecondP99MS, h.LongestGapMS, h.LongestGapAtS)
	}
	if len(r.Slots) > 0 {
		fmt.Fprint(w, "\n\n", outcomesHeading)
		for _, o := range r.Slots {
			fmt.Fprint(w, "\n", o)
		}
		fmt.Fprintf(w, "\n\n  clean slots    %v\n  all slots      %v", r.CleanSlots, r.AllSlots)
	}
	fmt.Fprint(w, "\n\n", r.Time)
	return w.String()
}
