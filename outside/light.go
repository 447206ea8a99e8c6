package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

var lightFigure = regexp.MustCompile(`(?m)^kestrel_light_.*`)

// A lightness is whether a node that should be light had a light node's metrics at the end.
type lightness struct {
	Node string
	Is   bool
}

// logLight puts in the timeline what shows that the light nodes were used: their metrics, and the lookups that named one as a source.
func (c *cluster) logLight() {
	for _, m := range c.named([]string{"all"}) {
		if !m.replica || !slices.Contains(c.scenario.Light, m.hospital) {
			continue
		}
		answer, err := webClient(c.path("keys", "operator")).Get("https://" + m.host.address(clientPort) + "/metrics")
		if err != nil {
			c.logf("the metrics of %s: %v", m.name, err)
			continue
		}
		metrics, _ := io.ReadAll(answer.Body)
		answer.Body.Close()
		c.locked(func() { c.IsLight = append(c.IsLight, lightness{m.name, lightFigure.Match(metrics)}) })
		through := 0
		for _, l := range c.Lookups {
			through += truth(l.OK && l.Hospital == m.hospital && c.scenario.throughLight(&l))
		}
		c.logf("%s has %s; %d lookups went through its hospital's light nodes", m.name, lightFigure.FindAll(metrics, -1), through)
	}
}

// throughLight reports whether a lookup names its hospital's light node as a source. That node may have passed it on, as a gateway does.
func (s *scenario) throughLight(l *lookup) bool {
	return slices.Contains(s.Light, l.Hospital) && slices.ContainsFunc(l.Sources, func(node string) bool {
		return strings.TrimSuffix(node, "b") == fmt.Sprint("r", l.Hospital+1)
	})
}

// judgeLight counts what put promise 355 to the test, and calls it broken if 73 or 74 is, and 404 if 25 or 27 is.
// A light node that holds nothing has only passed reads on.
func (j *judgement) judgeLight() {
	if len(j.Scenario.Light) == 0 {
		return
	}
	for _, r := range j.ScopedReads {
		j.tried[355] += len(r.Positions) * truth(slices.Contains(j.Scenario.Light, r.Hospital))
	}
	for _, found := range slices.Concat(j.found.Broken[73], j.found.Broken[74]) {
		j.breach(355, "%s", found)
	}
	for _, h := range j.Holdings {
		if slices.Contains(j.Scenario.Light, h.Hospital) && len(h.Items) == 0 {
			j.breach(355, "the light node %s holds no entry", h.Node)
		}
	}
	for _, l := range j.Lookups {
		j.tried[404] += truth(l.OK && !l.Filtered && j.Scenario.throughLight(&l))
	}
	for _, found := range slices.Concat(j.found.Broken[25], j.found.Broken[27]) {
		j.breach(404, "%s", found)
	}
	if j.Scenario.endsOutlines() {
		j.judgeWithoutOutlines()
	}
}

// judgeWithoutOutlines calls 402 broken if 73 is, and demands that every scoped replica has become light.
func (j *judgement) judgeWithoutOutlines() {
	j.tried[401], j.tried[402], j.tried[408] = j.Done["outlines_off"], j.tried[73], len(j.IsLight)
	for _, found := range j.found.Broken[73] {
		j.breach(402, "%s", found)
	}
	for _, n := range j.IsLight {
		if !n.Is {
			j.breach(408, "outlines are off, and %s is not a light node", n.Node)
		}
	}
}
