package chaos

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

// DefaultRaces is how many races go on at once, unless a run says otherwise.
const DefaultRaces = 2

const (
	racesPerKey  = 4
	lookupLength = 2000 // positions, in a lookup of a busy key
)

// startRaces has random numbers of its own, so that it does not change what a seed draws for the other clients.
func (t *traffic) startRaces(tracks int) {
	for track := range tracks {
		t.clients.Go(func() { t.races(rand.New(rand.NewPCG(^t.seed, uint64(track))), track) })
	}
}

// races has every hospital append on one key from one mark, over and over. The mark is that of one of
// them, from a lookup that need not be fresh. Now and then it is much older, or a racer is late.
func (t *traffic) races(r *rand.Rand, track int) {
	var racers []*racer
	for _, hospital := range hospitals {
		c := t.dial(hospital, "", timeout)
		for ; c == nil; c = t.dial(hospital, "", timeout) {
			if !t.rest(r, 1) {
				return
			}
		}
		defer c.Close()
		racers = append(racers, &racer{t.newScript(r, hospital, "racer"), c})
	}
	keyOf := func(race int) string { return fmt.Sprintf("race-%d-%d", track, race/racesPerKey) }
	var old ledger.Mark
	for race := 0; t.rest(r, 1); race++ {
		// A second hospital's answer would hide one node's wrong index.
		h := t.lookUp(pick(r, racers).client, "", keyOf(race), client.LookupOptions{Fresh: r.IntN(4) > 0, OwnWord: true})
		if h == nil {
			continue
		}
		mark := h.AsOf
		if r.IntN(10) == 0 {
			mark, old = old, mark
		}
		var runners sync.WaitGroup
		for _, racer := range racers {
			late, again := r.IntN(8) == 0, r.IntN(30) == 0
			node := t.anyNode(r)
			runners.Go(func() {
				if late {
					sleep(t.ctx, 5*rushRest)
				}
				racer.run(keyOf(race), mark, again, node)
			})
		}
		runners.Wait()
		if r.IntN(10) == 0 {
			t.lookUpAnywhere(r, keyOf(r.IntN(race+1)))
		}
	}
}

// A racer is one hospital's writer in a series of races.
type racer struct {
	*script
	client *client.Client
}

// run sends one conditional entry until it has an answer, and then perhaps again, at a given node.
func (rc *racer) run(key string, mark ledger.Mark, again bool, node string) {
	e := rc.entry(rc.sent.Add(1))
	e.Key, e.Condition = key, &mark
	for !rc.try(rc.client, "", e) {
		if !sleep(rc.ctx, rushRest) {
			return
		}
	}
	if !again {
		return
	}
	if c := rc.dial(rc.hospital, node, timeout); c != nil {
		defer c.Close()
		rc.try(c, node, e)
	}
}

func (rc *racer) try(c *client.Client, node string, e *ledger.Entry) (answered bool) {
	w, err := c.ResumeWriter(rc.id, e.Sequence)
	if err != nil {
		return false
	}
	line := check.Line{Op: "append", Entry: historyfile.Name(e), Since: new(uint64(e.Condition.Position)), Node: node, Start: rc.history.Now()}
	receipt, err := w.AppendIf(rc.ctx, e.Key, *e.Condition, e.Payload)
	line.End, line.Error = rc.history.Now(), rc.word(err)
	refused, isRefused := errors.AsType[*client.ConditionError](err)
	if err == nil {
		line.Position = new(uint64(receipt.Position))
	} else if line.Text = err.Error(); isRefused {
		if winner, ok := refused.Winner(); ok {
			line.Winner, line.Text = new(uint64(winner)), ""
		}
	}
	rc.history.Write(line)
	return err == nil || isRefused
}

// word is historyfile.Word for a call that may have been cut short by the end of the load.
func (t *traffic) word(err error) string {
	if word := historyfile.Word(err); word != "other" || !errors.Is(err, t.ctx.Err()) {
		return word
	}
	return "closed"
}

// lookUpAnywhere asks any node for an old key, and for the latest entries of a busy one.
func (t *traffic) lookUpAnywhere(r *rand.Rand, key string) {
	node := t.anyNode(r)
	if c := t.dial(pick(r, hospitals), node, timeout); c != nil {
		defer c.Close()
		known := t.known.Load()
		if t.lookUp(c, node, key, client.LookupOptions{Fresh: r.IntN(2) == 0}) != nil {
			t.lookUp(c, node, "ann", client.LookupOptions{From: ledger.Position(known - min(known, r.Uint64N(lookupLength)))})
		}
	}
}

// lookUp records one lookup, and returns nil if it failed.
func (t *traffic) lookUp(c *client.Client, node, key string, options client.LookupOptions) *client.History {
	line := check.Line{Op: "lookup", Entry: historyfile.Entry{Key: key}, Node: node, Fresh: options.Fresh, Least: uint64(options.From), Start: t.history.Now()}
	h, err := c.Lookup(t.ctx, key, options)
	if line.End, line.Error = t.history.Now(), t.word(err); err != nil {
		line.Text = err.Error()
	} else {
		line.From, line.Next = uint64(h.CompleteFrom), uint64(h.AsOf.Position)
		for _, e := range h.Entries {
			line.Sum += check.Term(historyfile.Name(&e.Entry), uint64(e.Position))
		}
	}
	t.history.Write(line)
	return h
}
