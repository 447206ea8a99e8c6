package paxos

import (
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// The core orders packs by their summaries, and package mempool sees to their bodies. This file joins the two.

// An outlook is what decides the mempool's view, apart from the membership.
type outlook struct {
	opened, candidate ledger.Round
	charter           *ledger.Charter
}

// Submit takes a pack from its packer. If it comes with its body, it must have been checked whole.
func (c *Core) Submit(p *ledger.Pack, task mempool.Task) {
	c.Wake()
	c.mempool.Submit(p, task)
}

// Synced reports that a pack of Effects.Store or Effects.Want is durable.
func (c *Core) Synced(h *ledger.PackHeader) { c.mempool.Synced(h) }

// Session returns how far a writer has got in the committed log.
func (c *Core) Session(w state.Writer) (state.Session, error) {
	committed := c.chain.State()
	committed.Settle()
	return committed.Sessions.Lookup(w)
}

func (c *Core) currentOutlook() outlook {
	o := outlook{opened: c.view.opened, charter: c.chain.NewestCharter()}
	if c.view.campaigning != (ledger.Round{}) {
		o.candidate = c.view.campaigning
	} else if o.opened.Less(c.view.candidate) && c.now < c.view.candidateUntil {
		o.candidate = c.view.candidate
	}
	return o
}

// showMempool brings the mempool's view up to date. A candidate is offered packs
// before it opens its round, so that it has them to list at once.
func (c *Core) showMempool() {
	c.shown = c.currentOutlook()
	view := mempool.View{Round: c.shown.opened, Acceptors: c.shown.charter.Acceptors, Listeners: c.learners(c.shown.charter)}
	if leader := view.Round.Leader.Node; leader != (ledger.Key{}) {
		view.Leaders = append(view.Leaders, leader)
		if next := c.shown.candidate.Leader.Node; next != (ledger.Key{}) && next != leader {
			view.Leaders = append(view.Leaders, next)
		}
	}
	c.mempool.Observe(view)
}

// driveMempool tells the mempool what has happened in this turn, and lets it send.
func (c *Core) driveMempool() {
	if c.view.relayed() {
		c.mempool.Commit(c.chain.State(), c.chain.Height(), nil)
		return
	}
	for _, commit := range c.out.Commits {
		c.mempool.Commit(c.chain.State(), c.chain.Height(), commit.Blocks)
	}
	if c.shown != c.currentOutlook() {
		c.showMempool()
	}
	c.mempool.Flush()
}

func (c *Core) takeMempoolEffects() {
	effects := c.mempool.Effects()
	c.out.Store = effects.Store
	c.out.Expired = effects.Expired
	c.out.Late = effects.Late
	c.out.Listed = effects.Listed
	c.out.Heard = effects.Heard
	for _, e := range effects.Send {
		c.send(e.Message, e.To...)
	}
}
