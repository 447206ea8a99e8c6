package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"
)

// gauges are a swap's measurements that are not of waits.
type gauges struct {
	counts, plainWrites bool

	meter *costMeter
}

type gaugesResult struct {
	PerAppend   costs         `json:"per_append,omitempty"`
	PlainWrites []plainWrites `json:"plain_writes,omitempty"` // before the load, and after it
	OutOfBlanks []string      `json:"out_of_blanks,omitempty"`
}

func (g *gauges) addFlags(flags *pflag.FlagSet) {
	// Off, since each only chooses an output, and takes time. --usual sets both: see journal/design/the-usual-run.md.
	flags.BoolVar(&g.counts, "counts", false, "count the nodes' bytes, syncs, signatures and allocations for each append (Linux only)")
	flags.BoolVar(&g.plainWrites, "plain-writes", false, "time plain writes to the same disk, before the load and after it")
}

// gaugeDisk times plain writes, if they were asked for.
func (s *swap) gaugeDisk() error {
	if !s.gauges.plainWrites {
		return nil
	}
	plain, err := timePlainWrites()
	s.result.PlainWrites = append(s.result.PlainWrites, plain)
	return err
}

// startCounting is called as the load begins. The function that it returns is called once the load has drained.
func (s *swap) startCounting(ctx context.Context) (finish func()) {
	if !s.gauges.counts {
		return func() {}
	}
	m := &costMeter{site: &s.site, cluster: s.cluster, first: map[string]cost{}, last: map[string]cost{}}
	s.gauges.meter, s.beforeKill = m, func(names []string) { m.sample(ctx, names...) }
	m.sample(ctx)
	return func() { m.sample(ctx) }
}

func (s *swap) readGauges() (err error) {
	if s.gauges.meter != nil {
		s.result.PerAppend, err = s.gauges.meter.perAppend(s.figures.Acked)
	}
	var unseen error
	if s.site.preallocate > 0 {
		s.result.OutOfBlanks, unseen = s.outOfBlanks()
	}
	return errors.Join(err, unseen, s.gaugeDisk())
}

func (r gaugesResult) String() (text string) {
	if len(r.PlainWrites) == 2 {
		text = fmt.Sprintf("\n  plain writes   before: %v; after: %v", r.PlainWrites[0], r.PlainWrites[1])
	}
	if len(r.OutOfBlanks) > 0 {
		text += fmt.Sprintf("\n  new files      %v used up what they had preallocated", r.OutOfBlanks)
	}
	return text + r.PerAppend.String()
}
