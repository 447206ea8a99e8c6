package paxos

import (
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/datapath/mempool"
	"example.com/kestrel/ledger"
)

// The core orders packs by their summaries, and package mempool sees to their bodies. This file joins the two.
//
// Following a block is not holding it. A pending block is written to the disk only once all its packs are
// available, and its parent is written. Only a written block gets a vote, or is named in a promise.
// So a leader that lists packs which nobody has cannot leave a tip that no later leader can build on.

const (
	// A node fetches the packs of a pending block only when the log has stood still for wantAfter.
	// Until then word of their holders is probably on its way, or other nodes' votes will do.
	wantAfter = 100 * time.Millisecond
	wantEvery = 5 * wantAfter
)

// A Want asks the core's caller to get a pack from its own disk or from some nodes,
// to check it whole, to sync it, and then to call Synced.
type Want struct {
	Pack *ledger.Pack // without its body
	From []ledger.Key
}

// An outlook is what decides the mempool's view, apart from the membership.
type outlook struct {
	opened, candidate ledger.Round
	charter           *ledger.Charter
}

// Submit makes this node the home of a pack that has been checked whole.
func (c *Core) Submit(p *ledger.Pack) {
	c.Wake()
	c.mempool.Submit(p)
}

// Synced reports that a pack of Effects.Store or Effects.Want is durable.
func (c *Core) Synced(h *ledger.PackHeader) { c.mempool.Synced(h) }

// Session returns how far a writer has got in the committed log.
func (c *Core) Session(w state.Writer) (state.Session, error) {
	return c.chain.State().Sessions.Lookup(w)
}

// holdAvailable writes, and votes for, each pending block whose packs have become available.
func (c *Core) holdAvailable() {
	c.chain.Hold(c.available, func(l *chain.Pending) { c.vote(&l.Proposal) })
}

// An availability is what the node knows of the packs of one pending block.
type availability struct {
	known  int           // how many of its first packs are available
	wantAt time.Duration // when to fetch the rest
}

func (c *Core) availabilityOf(l *chain.Pending) *availability {
	if c.packWaits[l.ID] == nil {
		c.packWaits[l.ID] = new(availability)
	}
	return c.packWaits[l.ID]
}

func (c *Core) available(l *chain.Pending) bool {
	a, acceptors := c.availabilityOf(l), c.Lineage.Charter(l.Charter).Acceptors
	for a.known < len(l.Packs) && c.mempool.Available(&l.Packs[a.known].Pack, acceptors) {
		a.known++
	}
	return a.known == len(l.Packs)
}

// wantPacks asks for the packs that keep this node from voting, if the log seems to be waiting for that.
func (c *Core) wantPacks() {
	if _, seated := c.chain.NewestCharter().Acceptors.SeatOf(c.seat.Node); !seated || c.congested {
		return
	}
	for _, l := range c.chain.Unwritten() {
		a := c.availabilityOf(l)
		if a.wantAt == 0 {
			a.wantAt = c.now + wantAfter
		}
		if c.now < max(a.wantAt, c.follow.committedAt+wantAfter) || !c.chain.Holds(l.ID) {
			continue
		}
		a.wantAt = c.now + wantEvery
		acceptors := c.Lineage.Charter(l.Charter).Acceptors
		for i := a.known; i < len(l.Packs); i++ {
			if p := &l.Packs[i].Pack; !c.mempool.Available(p, acceptors) {
				c.out.Want = append(c.out.Want, Want{p, c.others(acceptors.Nodes(), c.chain.NewestCharter().Acceptors.Nodes())})
			}
		}
	}
}

func (c *Core) currentOutlook() outlook {
	o := outlook{opened: c.view.opened, charter: c.chain.NewestCharter()}
	if c.campaign != nil && c.campaign.book != nil {
		o.candidate = c.campaign.round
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
	if c.relayed() {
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
	c.out.Store, c.out.Void = effects.Store, effects.Void
	for _, e := range effects.Send {
		c.send(e.Message, e.To...)
	}
}
