package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// hauntFor is how long a liar goes on showing its ghosts.
const hauntFor = 2 * time.Second

// A haunting is a history in which a corrupt leader has blocks certified, and then drops them. Those are ghosts: each
// has a true certificate, and is not in the log. The liar shows them to honest nodes while the log goes on.
type haunting struct {
	*World
	rng    *rand.Rand
	liar   *Machine
	voters []*Machine     // the honest acceptors that were sent the ghosts
	hidden []chain.Commit // of the ghosts

	sharesVote bool // the liar sends its own vote to all, so the voters can make the certificate themselves
}

// ExploreGhost plays the history that the seed draws. An honest node that has not committed a ghost must never
// act on it. If one has, then what it and any node on the other branch have committed must name the liar, and no one else.
func ExploreGhost(o Options) (counts map[string]int, err error) { return new(haunting).play(o) }

func (h *haunting) play(o Options) (counts map[string]int, err error) {
	h.rng = rand.New(rand.NewPCG(o.Seed, 4))
	o.Acceptors = []int{3, 3, 5, 7}[h.rng.IntN(4)]
	h.World = New(o)
	if !h.Await(healWithin, h.Healthy) || !h.Append(healWithin) || !h.Await(healWithin, h.Healthy) {
		return h.Counts, fmt.Errorf("it never became healthy: %w", h.err)
	}
	h.liar = h.Leader()
	h.liars[h.liar.Key()] = true
	h.forked = true
	backup := h.liar.Backup()
	if !h.certifyGhosts() {
		return h.Counts, errors.New("the liar had no block certified")
	}
	if h.rng.IntN(3) == 0 {
		h.certifyTwin()
	}
	h.forget(backup)
	h.haunt()
	return h.judgeGhosts()
}

// certifyGhosts has a bare majority vote for a few blocks, with or without entries, and keeps the certificates from everyone.
func (h *haunting) certifyGhosts() bool {
	honest := h.honest()
	h.rng.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	h.voters = honest[:h.Acceptors/2]
	h.liar.hide = func(commits []chain.Commit) { h.hidden = append(h.hidden, commits...) }
	h.Intercept = func(from, to *Machine, m paxos.Message) bool {
		switch m.(type) {
		case *paxos.Certify, *paxos.Heartbeat, *paxos.Blocks:
			return from != h.liar
		case *paxos.Propose:
			return slices.Contains(h.voters, to)
		case *paxos.Vote:
			return from != h.liar || to == h.liar || h.sharesVote
		default:
			return true
		}
	}
	wr := h.newWriter()
	wr.gateway = h.liar
	for i := range 1 + h.rng.IntN(3) {
		if h.rng.IntN(2) == 0 {
			wr.append(1)
		} else {
			h.liar.act(func() { h.liar.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: h.liar.Status().Seat}}) })
		}
		if !h.Await(100*time.Millisecond, func() bool { return len(h.hidden) > i }) {
			return false
		}
	}
	wr.stop() // the writer has its receipts, and sends those entries no more
	h.ghost = h.hidden[0].Blocks[0].Block
	return true
}

// certifyTwin has the other honest acceptors commit another block in the first ghost's place, in the same round.
func (h *haunting) certifyTwin() {
	twin := clone(&paxos.Propose{Block: h.hidden[0].Blocks[0]}).(*paxos.Propose)
	twin.Time++
	signAgain(twin, h.liar)
	own := &paxos.Vote{Tip: twin.Tip(), Vote: ledger.Vote{By: twin.Round.Leader}}
	signAgain(own, h.liar)
	certify := &paxos.Certify{Certificate: ledger.Certificate{Tip: twin.Tip(), Votes: []ledger.Vote{own.Vote}}}
	h.Intercept = func(from, _ *Machine, m paxos.Message) bool {
		if vote, ok := m.(*paxos.Vote); ok && vote.Tip == twin.Tip() && !slices.Contains(certify.Certificate.Votes, vote.Vote) {
			certify.Certificate.Votes = append(certify.Certificate.Votes, vote.Vote)
		}
		return from != h.liar
	}
	others := slices.DeleteFunc(h.honest(), func(m *Machine) bool { return slices.Contains(h.voters, m) })
	for _, m := range others {
		m.step(h.liar, clone(twin))
	}
	h.Await(100*time.Millisecond, func() bool { return len(certify.Certificate.Votes) > len(others) })
	for _, m := range others {
		m.step(h.liar, clone(certify))
	}
	h.Counts["twin"] = 1
}

// forget takes the liar back to before the ghosts, in the same seat. Its yields and promises then leave them out.
// The ghosts' voters are often slow to answer the next campaign, or their promises would bring the ghosts back.
func (h *haunting) forget(backup int) {
	h.Intercept = nil
	h.liar.Restore(backup)
	h.liar.hide = nil
	h.liar.keepsSeat = true
	h.liar.Start()
	if h.rng.IntN(4) > 0 {
		for _, m := range h.voters {
			m.Pause(h.upTo(time.Second))
		}
	}
}

// haunt shows the ghosts to honest nodes: some before the log has passed them, and some that have lost their disks or are new.
func (h *haunting) haunt() {
	showFrom := h.now + h.upTo(hauntFor/2)
	var erased *Machine
	for end := h.now + hauntFor; h.now < end; h.Run(h.upTo(60 * time.Millisecond)) {
		honest := h.honest()
		m := honest[h.rng.IntN(len(honest))]
		switch k := h.rng.IntN(40); {
		case k == 0:
			m.restart()
		case k == 1 && erased == nil && h.Acceptors > 3 && !slices.Contains(h.voters, m):
			erased = m
			m.Restore(0)
			m.Start()
		case k == 2 && len(h.machines) == h.Acceptors:
			h.Replace(m)
		case k < 30:
			h.Append(0)
		}
		if h.now >= showFrom {
			h.show(m)
		}
	}
}

// show offers a node the ghosts in each way that a commit can come.
func (h *haunting) show(to *Machine) {
	last := h.hidden[h.rng.IntN(len(h.hidden))].Certificate
	blocks := &paxos.Blocks{Certificate: last}
	for _, commit := range h.hidden {
		if commit.Certificate.Tip.Height <= last.Tip.Height {
			blocks.Committed = append(blocks.Committed, commit.Blocks...)
		}
	}
	messages := []paxos.Message{blocks, &paxos.Certify{Certificate: last}, &paxos.Blocks{Pending: blocks.Committed}}
	to.step(h.liar, clone(messages[h.rng.IntN(len(messages))]))
}

func (h *haunting) honest() []*Machine {
	return slices.DeleteFunc(slices.Clone(h.machines), func(m *Machine) bool { return m == h.liar })
}

// judgeGhosts compares what each honest node has committed with its own disk, and with the other nodes' commits.
func (h *haunting) judgeGhosts() (map[string]int, error) {
	counts := map[string]int{"history": 1, "twin": h.Counts["twin"]}
	f := &fork{worlds: [2]*World{h.World, h.World}, rng: h.rng}
	if _, err := f.judge(); err != nil {
		return counts, err
	}
	var haunted, clear []*reading // commits that take in the first ghost, and those that have another block at its height
	for i := range h.readings {
		r := &h.readings[i]
		at := slices.IndexFunc(r.Blocks, func(b *state.Block) bool { return b.Height == h.ghost.Height })
		switch {
		case at < 0:
		case r.Blocks[at].Header == h.ghost.Header:
			haunted = append(haunted, r)
		default:
			clear = append(clear, r)
		}
	}
	for _, m := range h.honest() {
		if err := h.checkDisk(m, haunted); err != nil {
			return counts, err
		}
	}
	switch {
	case len(clear) == 0:
		counts["not dropped"] = 1
		return counts, nil
	case len(haunted) == 0:
		counts["dropped, and committed by no honest node"] = 1
		return counts, nil
	}
	counts["dropped, and committed by an honest node"] = 1
	for _, r := range haunted {
		if err := h.checkNames(f, r, clear[h.rng.IntN(len(clear))]); err != nil {
			return counts, err
		}
	}
	return counts, nil
}

// checkDisk requires that a node which would serve the ghost as part of the log has itself committed it. It also requires
// that no commit of the node leaves the branch that the node was on, unless by a snapshot of the same round, which it cannot see through.
func (h *haunting) checkDisk(m *Machine, haunted []*reading) error {
	held := m.disk.committed[h.ghost.Height]
	committed := slices.ContainsFunc(haunted, func(r *reading) bool { return r.by == m })
	// The stand-in for package history copies the checker's log, which has the ghost if any node committed that first.
	if held != nil && held.Header == h.ghost.Header && !committed && h.log[held.Height-1].Header != held.Header {
		return fmt.Errorf("%s holds the dropped %v as committed, and it is not on its chain", m.Name, held.Tip())
	}
	var last *reading
	for i := range h.readings {
		r := &h.readings[i]
		if r.by != m {
			continue
		}
		if last != nil && last.lineage == r.lineage && h.leaves(last, r) {
			return fmt.Errorf("%s went from %v to %v, which is on another branch", m.Name, last.Certificate.Tip, r.Certificate.Tip)
		}
		last = r
	}
	return nil
}

// leaves reports whether a node's commit does not descend from its last, when the node could have known.
func (h *haunting) leaves(last, next *reading) bool {
	from, first := last.Certificate.Tip, next.Blocks[0]
	if !next.Skipped {
		return first.Parent != from.Hash
	}
	left := next.lineage.Departure(&first.Header, from.Round)
	return left != nil && left.Height <= from.Height && left.Hash() != from.Hash
}

// checkNames requires that two honest nodes' commits, with genesis alone, show the fork and convict the liar.
func (h *haunting) checkNames(f *fork, commits ...*reading) error {
	auditor := audit.New(ledger.NewLineage(h.genesis))
	for _, r := range commits {
		for _, charter := range r.lineage.Path(r.Blocks[len(r.Blocks)-1].Charter, ledger.Round{}) {
			auditor.AddCharter(charter)
		}
		auditor.AddCommit(new(r.Span().Commit(0)))
	}
	report := auditor.Report()
	named := slices.ContainsFunc(audit.Findings(report.Verdict), func(found audit.Finding) bool { return found.Key == h.liar.Key() })
	if report.Fork == nil || !named {
		return fmt.Errorf("%s committed the dropped %v, and the liar is not named", commits[0].by.Name, h.ghost.Tip())
	}
	return errors.Join(ledger.NewLineage(h.genesis).CheckVerdict(report.Verdict), f.checkNamed(report.Verdict))
}
