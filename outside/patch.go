package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// nightLimit bounds one node's wait for its turn.
const nightLimit = 4 * time.Minute

// A patch is one node's time away under a lease.
type patch struct {
	Node     string
	Hospital int
	Acceptor bool // when it was drained
	span          // from the drain's return until the node was started again
	Failure  string
}

// patchAll does at every node at once what the systemd unit does at a reboot. It is called with the lock held.
// The late nodes stay away until they have been healed away, and must then become spares.
func (c *cluster) patchAll(e event, late []*member, random *stream) {
	c.Faults = append(c.Faults, &span{now(), never})
	for _, m := range c.named([]string{"all"}) {
		begins, away := time.Duration(ns(e.Spread*random.float())), time.Duration(ns(e.For*(0.5+random.float())))
		c.timed.Go(func() {
			time.Sleep(begins)
			p := &patch{Node: m.name, Hospital: m.hospital}
			err := c.patchOne(m, p, away, slices.Contains(late, m))
			c.locked(func() {
				if m.off { // it died for good meanwhile
					return
				} else if err != nil {
					p.Failure = err.Error()
				}
				c.Patches = append(c.Patches, p)
			})
		})
	}
}

func (c *cluster) patchOne(m *member, p *patch, away time.Duration, late bool) error {
	lease := "2m"
	if late {
		lease = "5s"
	}
	if err := c.atNode(m, "drain", "--for", lease); err != nil {
		return err
	}
	p.From, p.Acceptor = now(), c.says(func(s *status) bool { return slices.Contains(s.Acceptors, m.name) })
	var exited chan struct{}
	c.locked(func() {
		if exited = m.exited; m.process != nil {
			_ = m.process.Signal(syscall.SIGTERM) // it may have ended already
			m.process = nil
		}
	})
	<-exited
	c.locked(func() {
		c.down(m)
		c.net.edit(func(r *rules) { r.off[m.host.number] = true })
	})
	time.Sleep(away)
	seated := func(s *status) bool { return slices.Contains(s.Acceptors, m.name) }
	if p.To = now(); late {
		if !c.comesToSay(func(s *status) bool { return !seated(s) }) {
			return fmt.Errorf("its lease ran out, and it was not healed away")
		}
	} else if p.Acceptor && !c.says(seated) {
		return fmt.Errorf("it lost its seat during its lease")
	}
	c.locked(func() { c.start(m) })
	if err := c.atNode(m, "undrain"); err != nil {
		return err
	}
	if late && !c.comesToSay(func(s *status) bool { return slices.Contains(s.Spares, m.name) }) {
		return fmt.Errorf("it came back, and is no spare")
	}
	return nil
}

// atNode runs `kestrel node VERB` with the node's own key. The command ends with the node's machine.
func (c *cluster) atNode(m *member, verb string, flags ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), nightLimit)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			c.locked(func() {
				if m.off {
					cancel()
				}
			})
		}
	}()
	if time.Sleep(40 * time.Millisecond); ctx.Err() != nil {
		return ctx.Err()
	}
	began := now()
	code, said, complaint := c.command(ctx, "", "", slices.Concat([]string{"node", verb, "--config", c.path("keys", m.name, "node.toml")}, flags)...)
	c.logf("  %s %s: exit %d after %.1f s: %.60q %.300s", verb, m.name, code, seconds(now()-began), said, complaint)
	if code != 0 {
		return fmt.Errorf("%s exited with %d: %s", verb, code, complaint)
	}
	return nil
}

func (c *cluster) says(test func(*status) bool) (so bool) {
	c.locked(func() { so = test(c.lastStatus()) })
	return so
}

func (c *cluster) comesToSay(test func(*status) bool) bool {
	for began := now(); now()-began < int64(healing); time.Sleep(100 * time.Millisecond) {
		if c.says(test) {
			return true
		}
	}
	return false
}

// judgePatches requires that every node had its turn, that turns left room, and that no hospital noticed.
func (j *judgement) judgePatches() {
	for _, p := range j.Patches {
		if j.tried[366]++; p.Failure != "" {
			j.breach(366, "%s: %s", p.Node, p.Failure)
			continue
		}
		j.tried[365]++
		acceptors := 0
		for _, other := range j.Patches {
			if !other.covers(p.From, p.From) {
				continue
			}
			acceptors += truth(other.Acceptor)
			if other != p && other.Hospital == p.Hospital {
				j.breach(365, "%s and %s, of one hospital, were both drained at %.1f s", p.Node, other.Node, seconds(p.From))
			}
		}
		if size := j.Scenario.Acceptors; acceptors > (size-1)/2-truth(size >= 5) {
			j.breach(365, "%d of %d acceptors were drained at %.1f s", acceptors, size, seconds(p.From))
		}
	}
	if j.Scenario.LongestGap == 0 {
		return
	}
	var waits [hospitals][]span
	for _, it := range j.Planned {
		waits[it.Hospital] = append(waits[it.Hospital], span{it.Scheduled, cmp.Or(it.Acked, j.Ended)})
	}
	for hospital, own := range waits {
		j.tried[369] += truth(len(own) > 0)
		if gap, _ := longestGap(own, span{0, never}); gap > ns(j.Scenario.LongestGap) {
			j.breach(369, "%s had a gap of %.2f s", hospitalName(hospital), seconds(gap))
		}
	}
}
