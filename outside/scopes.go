package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
)

// A scopedRead is what one read gave a scoped key.
type scopedRead struct {
	Name      string
	Hospital  int
	Key       string // of its filter, or empty
	From      int64
	Passed    int64 // the client said that it had given all that is owed before this
	FreshAt   int64 // when it began, if it was fresh and ended with no error
	Positions []int64
}

// A holding is the appends whose payloads were found in a scoped node's folder.
type holding struct {
	Node     string
	Hospital int
	Items    []item // only their writers and numbers
}

func (s *scenario) scoped(hospital int) bool { return slices.Contains(s.Scoped, hospital) }

// rights are those of a hospital's replica or systems.
func (s *scenario) rights(hospital int, unscoped string) string {
	if s.scoped(hospital) {
		return unscoped + ",scoped"
	}
	return unscoped
}

// readScoped makes one read and records it. It calls passed whenever that gets further.
func (d *driver) readScoped(ctx context.Context, c *conn, name string, q query, passed func(int64)) (err error) {
	r, began := scopedRead{Name: name, Hospital: c.hospital, Key: q.key, From: q.from, Passed: q.from}, now()
	q.progress = func(p int64) {
		if p > r.Passed {
			r.Passed = p
			passed(p)
		}
	}
	for e, failure := range c.read(ctx, q) {
		if err = failure; err != nil {
			d.note(name, err)
			break
		}
		r.Positions = append(r.Positions, e.Position)
		q.progress(d.see(name, e, -1))
	}
	if q.fresh && err == nil {
		r.FreshAt = began
	}
	d.keep(func(all *report) { all.ScopedReads = append(all.ScopedReads, r) })
	return err
}

// followScoped is follow for a scoped key.
func (d *driver) followScoped(c *conn, name string, q query, goal func() int64) {
	var next, last atomic.Int64
	next.Store(q.from)
	last.Store(now())
	ctx, cancel := d.untilGoalOrStuck(&next, &last, goal)
	defer cancel()
	f := follow{Name: name, Marks: []mark{{q.from, now()}}}
	for ; ctx.Err() == nil; sleepUntil(ctx, now()+100e6) {
		q.from = next.Load()
		err := d.readScoped(ctx, c, name, q, func(p int64) {
			awaited := next.Swap(p)
			if last.Store(now()); now()-f.Marks[len(f.Marks)-1].T > 100e6 {
				f.Marks = append(f.Marks, mark{awaited, now()})
			}
		})
		f.Errors += truth(err != nil && ctx.Err() == nil)
	}
	if next.Load() < goal() {
		f.Marks = append(f.Marks, mark{next.Load(), now()})
	}
	d.keep(func(r *report) { r.Follows = append(r.Follows, f) })
}

// readOwed reads all that a hospital is owed, at one node.
func (d *driver) readOwed(hospital int, node string, length int64) {
	c := d.dial(hospital, dialOptions{node: node})
	defer d.close(c)
	d.followScoped(c, "the last scoped read at "+node, query{fresh: true}, func() int64 { return length })
}

var payloadStart = regexp.MustCompile(secret + ` \d+ \d+ \d+ `)

// searchScopedDisks lists the payloads in the folder of each scoped node. The nodes have stopped.
func (c *cluster) searchScopedDisks() {
	for _, m := range c.members {
		if !m.replica || m.off || !c.scenario.scoped(m.hospital) {
			continue
		}
		h := holding{Node: m.name, Hospital: m.hospital}
		must(filepath.WalkDir(c.path("data", m.name), func(path string, file fs.DirEntry, err error) error {
			if err != nil || !file.Type().IsRegular() {
				return err
			}
			for _, start := range payloadStart.FindAll(get(os.ReadFile(path)), -1) {
				var it item
				get(fmt.Sscanf(string(start), secret+" %d %d", &it.Writer, &it.Number))
				h.Items = append(h.Items, it)
			}
			return nil
		}))
		c.logf("the folder of %s has %d payloads", m.name, len(h.Items))
		c.Holdings = append(c.Holdings, h)
	}
}

// owed applies the rule of docs/use/scoped.md to what the writers sent. No run outlasts a scope's period.
func (j *judgement) owed(hospital int) []bool {
	owed, own := make([]bool, len(j.Log)), map[uint16]bool{}
	for p, o := range j.owner {
		if o != 0 {
			it := &j.items[o-1]
			own[it.Patient] = own[it.Patient] || int(it.Hospital) == hospital
			owed[p] = own[it.Patient]
		} else {
			owed[p] = j.KeyNotes[int64(p)] == hospitalName(hospital) || j.Records[int64(p)] && hospital == j.Scenario.ConsumerAt
		}
	}
	return owed
}

func (j *judgement) judgeScopes() {
	for _, hospital := range j.Scenario.Scoped {
		owed := j.owed(hospital)
		for _, r := range j.ScopedReads {
			if r.Hospital == hospital {
				j.judgeScopedRead(&r, owed)
			}
		}
		for _, l := range j.Lookups {
			if l.Hospital == hospital && !l.Filtered {
				j.judgeScopedLookup(&l, owed)
			}
		}
		for _, a := range j.Consumed.Arrived {
			if hospital == j.Scenario.ConsumerAt && beyond(owed, []int64{a.Position}) {
				j.breach(74, "the consumer of %s delivered position %d, which it is not owed", hospitalName(hospital), a.Position)
			}
		}
		for _, h := range j.Holdings {
			if h.Hospital == hospital {
				j.judgeHolding(&h, owed)
			}
		}
	}
}

func (j *judgement) judgeScopedRead(r *scopedRead, owed []bool) {
	matches := func(p int64) bool {
		return r.Key == "" || j.owner[p] != 0 && r.Key == keyOf(j.items[j.owner[p]-1].Patient)
	}
	next := r.From
	for _, p := range r.Positions {
		if j.tried[74]++; p >= int64(len(owed)) || !owed[p] {
			j.breach(74, "%s gave %s position %d, which it is not owed", r.Name, hospitalName(r.Hospital), p)
		} else if p < next || !matches(p) {
			j.breach(73, "%s gave position %d twice, out of order or against its filter", r.Name, p)
		}
		next = p + 1
	}
	for p := r.From; p < int64(len(owed)) && (p < r.Passed || j.earliest[p] < r.FreshAt); p++ {
		if !owed[p] || !matches(p) {
			continue
		}
		j.tried[73]++
		if _, given := slices.BinarySearch(r.Positions, p); !given {
			j.breach(73, "%s, from %d, did not give %s position %d, which it is owed", r.Name, r.From, hospitalName(r.Hospital), p)
		}
	}
}

func beyond(owed []bool, positions []int64) bool {
	return slices.ContainsFunc(positions, func(p int64) bool { return p >= int64(len(owed)) || !owed[p] })
}

// judgeScopedLookup leaves it to promise 27 that a lookup which succeeds is whole. Promise 75 lets a lookup be called out of scope
// only if it names no user and its range has an entry that is not owed, such as one from before the hospital gained the patient.
func (j *judgement) judgeScopedLookup(l *lookup, owed []bool) {
	name := fmt.Sprintf("the lookup of %s by %s, begun at %.3f s,", keyOf(l.Patient), hospitalName(l.Hospital), seconds(l.Began))
	j.tried[75] += truth(l.OK || l.OutOfScope)
	if l.OK && l.User == "" && beyond(owed, l.Positions) {
		j.breach(74, "%s named no user, and gave entries that the hospital is not owed", name)
	}
	if l.OutOfScope && (l.User != "" || !slices.ContainsFunc(j.byPatient[l.Patient], func(p int64) bool {
		return p >= l.Asked && !owed[p] && j.items[j.owner[p]-1].Sent < l.Ended
	})) {
		j.breach(75, "%s was refused as out of scope, though it named a user or had only owed entries", name)
	}
}

func (j *judgement) judgeHolding(h *holding, owed []bool) {
	forbidden := map[item]bool{}
	for _, it := range j.items {
		p, placed := j.at[it.Digest]
		forbidden[item{Writer: it.Writer, Number: it.Number}] = int(it.Hospital) != h.Hospital && (!placed || !owed[p])
	}
	for _, it := range h.Items {
		if j.tried[74]++; forbidden[it] {
			j.breach(74, "the folder of %s has append %d of writer %d, which its hospital is not owed", h.Node, it.Number, it.Writer)
		}
	}
}
