package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/probe"
	"example.com/kestrel/ledger"
)

// traceMessage notes a message of consensus, for compare/line/account.py.
func (n *node) traceMessage(verb string, m paxos.Message, others ...ledger.Key) {
	if !probe.Tracing || n.config.Replica {
		return
	}
	var words []any
	switch m := m.(type) {
	case *paxos.Propose:
		words = []any{m.Height, m.Round, m.Checkpoint != nil}
		for i := 0; i < len(m.Packs) && verb == "send"; i++ {
			words = append(words, m.Packs[i].ID())
		}
	case *paxos.Vote:
		words = []any{m.Tip.Height}
	case *paxos.Certify:
		words = []any{m.Certificate.Tip.Height}
	case *paxos.Answer:
		words = []any{strings.ReplaceAll(m.Statement.Kind.String(), " ", "-")}
	case *paxos.Blocks:
		words = []any{len(m.Committed), m.Snapshot != nil}
	case *paxos.Transfer, *paxos.PreVote, *paxos.Book, *paxos.Stop, *paxos.Prepare, *paxos.Request:
	default:
		return
	}
	other := "-"
	if len(others) == 1 {
		other = others[0].String()
	}
	probe.Trace(append([]any{verb, n.seat.Node, other, strings.TrimPrefix(fmt.Sprintf("%T", m), "*paxos.")}, words...)...)
}

// traceTurn notes a long turn of the loop.
func (n *node) traceTurn(began time.Time) {
	if took := time.Since(began); took > 2*time.Millisecond && !n.config.Replica {
		probe.Trace("turn", n.seat.Node, took.Microseconds())
	}
}

// traceProcess notes which node this is, and then the processor time that a real process has used.
func (n *node) traceProcess(ctx context.Context) {
	probe.Trace("node", n.seat.Node, n.config.Name, cmp.Or(n.config.Site, "0"))
	for probe.Tracing && !n.machine.Simulated && await.Sleep(ctx, 100*time.Millisecond) {
		stat, _ := os.ReadFile("/proc/self/stat")
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			probe.Trace("cpu", n.seat.Node, fields[13], fields[14])
		}
	}
}

func (n *node) traceCommits(effects *paxos.Effects) {
	if !probe.Tracing || n.config.Replica {
		return
	}
	for _, commit := range effects.Commits {
		for _, b := range commit.Blocks {
			var kinds []string
			for _, change := range b.Changes {
				kinds = append(kinds, fmt.Sprint(change.Kind))
			}
			probe.Trace("commit", n.seat.Node, b.Height, b.Round, strings.Join(kinds, ","))
		}
	}
}
