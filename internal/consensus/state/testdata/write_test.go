package state_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// These are the stories whose outcomes differ at protocol version 8. "2:" means an operator of n2's hospital.
var stories = []string{
	"replace n1=n4, replace n4=n5, release n4, cancel n1, cancel n4, replace n2=n4, lapse n5, cancel n1",
	"add n4 n5, seat, remove n1 n2, cancel n1, add n1",
	"admit twin, replace n1=n4, replace n2=twin, lapse n4, cancel n1",
	"1:scope 36500, 1:scope 365, 2:scope 36500, 1:scope 90, 3:scope 30, 2:scope 90",
	"replace n1=n4, 3:waive n1, 3:scope 30, 3:depose n2, 1:depose n3, 2:depose n3, 1:scope 30, 1:waive n1, 1:depose n2",
}

var verbs = strings.NewReplacer("scope", string(ledger.VerbScope), "waive", string(ledger.VerbWaive), "upgrade", string(ledger.VerbUpgrade))

func TestWriteHistories(t *testing.T) {
	var histories []map[string]any
	for i, story := range stories {
		for _, protocol := range []ledger.Protocol{6, 7} {
			c := clerk{ledgertest.NewAt(protocol, 1, 3, 3), t}
			for step := range strings.SplitSeq(story, ", ") {
				c.take(step)
			}
			c.install(7, "n1", "n2", "n3", "n4", "n5", "n6")
			c.take("4:upgrade 7")
			c.take("5:upgrade 7")
			c.wander(rand.New(rand.NewPCG(uint64(i), uint64(protocol))))
			histories = append(histories, c.record())
		}
	}
	text, err := json.Marshal(histories)
	check(t, err)
	check(t, os.WriteFile("histories.json", text, 0o600))
}

// take ignores refusals, which are part of the history.
func (c clerk) take(step string) {
	by, command, named := strings.Cut(step, ":")
	switch whose, deposes := strings.CutPrefix(command, "depose "); {
	case step == "admit twin":
		c.try(c.admission("twin", func(e *ledger.Enrolment) { e.Hospital = "hospital-n1" }))
	case deposes:
		c.try(c.Request(c.operatorOf("n"+by), ledger.Revoking(c.operatorOf(whose).Enrolment.Key)))
	case named:
		c.try(c.Request(c.operatorOf("n"+by), ledger.Command(verbs.Replace(command))))
	default:
		c.do(step)
	}
}

func (c clerk) wander(random *rand.Rand) {
	steps := []string{"replace n#=n#", "replace n#=n#", "cancel n#", "add n#", "remove n#", "release n#", "release n#",
		"lapse n#", "lapse n#", "heal n# n#", "#:waive n#", "#:scope #", "revoke n#"}
	for range 40 {
		c.take(strings.Map(func(r rune) rune {
			if r == '#' {
				return '1' + random.Int32N(6)
			}
			return r
		}, steps[random.IntN(len(steps))]))
	}
	c.AppendKeyed(3)
	check(c.t, c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 20, Archive: ledger.Hash{1}})))
	for fact := state.Checked; fact <= state.Lost; fact++ {
		finding := state.Finding{Fact: fact, Blocks: ranges.Range{Low: 1, High: 10 - ledger.Height(fact)}, At: 20}
		c.try(c.Witnessed(state.Deed{Kind: state.Attest, Finding: finding}))
	}
}

func (c clerk) record() map[string]any {
	snapshot := c.Checkpoint()
	var charters, blocks [][]byte
	var states []ledger.Hash
	for _, charter := range c.Charters {
		charters = append(charters, ledger.Marshal(charter))
	}
	replayed := state.New(c.Lineage)
	for _, b := range c.Blocks {
		check(c.t, replayed.Apply(b))
		blocks = append(blocks, ledger.Marshal(b))
		states = append(states, replayed.Snapshot(b.Height+1).Hash())
	}
	c.t.Log(len(blocks), "blocks, at version", c.membership().Protocol, c.membership().Scopes)
	return map[string]any{"Genesis": ledger.Marshal(c.Genesis), "Charters": charters, "Blocks": blocks, "States": states, "Snapshot": ledger.Marshal(snapshot)}
}
