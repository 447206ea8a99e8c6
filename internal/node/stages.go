package node

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/stage"
	"example.com/kestrel/ledger"
)

// A proposal is a block of this node's own that it has yet to commit.
type proposal struct {
	height ledger.Height
	at     time.Time
}

// timeEffects notes the stages that end with the core's effects. It runs in the loop.
func (n *node) timeEffects(effects *paxos.Effects) {
	now := time.Now()
	for _, l := range effects.Listed {
		n.stages.Observe(stage.Holders, l.ForHolders)
		n.stages.Observe(stage.Listing, l.ForBlock)
		n.stages.MarkPack(stage.Available, l.Pack, now.Add(-l.ForBlock))
		n.stages.MarkPack(stage.Listed, l.Pack, now)
	}
	for _, e := range effects.Send {
		if m, ok := e.Message.(*paxos.Propose); ok && (len(n.proposals) == 0 || m.Height > n.proposals[len(n.proposals)-1].height) {
			n.proposals = append(n.proposals, proposal{m.Height, now})
		}
	}
	for _, commit := range effects.Commits {
		for _, b := range commit.Blocks {
			n.timeCommit(b.Block, now)
		}
	}
}

func (n *node) timeCommit(b *ledger.Block, now time.Time) {
	if len(n.proposals) > 0 && n.proposals[0].height == b.Height && b.Round.Leader == n.seat {
		n.stages.Observe(stage.Certificate, now.Sub(n.proposals[0].at))
	}
	n.proposals = slices.DeleteFunc(n.proposals, func(p proposal) bool { return p.height <= b.Height })
	if !n.config.Replica {
		n.stages.Mark(stage.Committed, uint64(b.Height), now)
	}
}

// timeVote notes a signed pledge, if it is a vote, given when its write was queued.
func (n *node) timeVote(m paxos.Message, queued time.Time) {
	if vote, ok := m.(*paxos.Vote); ok {
		now := time.Now()
		n.stages.Observe(stage.VoteSync, now.Sub(queued))
		n.stages.Mark(stage.Voting, uint64(vote.Tip.Height), queued)
		n.stages.Mark(stage.Voted, uint64(vote.Tip.Height), now)
	}
}

// timeHolding notes a pack that has just been synced.
func (n *node) timeHolding(h *ledger.PackHeader, taken time.Time) {
	now := time.Now()
	n.stages.Observe(stage.HolderSync, now.Sub(taken))
	n.stages.MarkPack(stage.Taken, h, taken)
	n.stages.MarkPack(stage.Synced, h, now)
}

// timeReplacement marks the steps of a replacement that lie between two statuses.
func (n *node) timeReplacement(old, status *paxos.Status) {
	if old.Membership != status.Membership && countLeavers(old.Membership) != countLeavers(status.Membership) {
		n.stages.Mark(stage.Leavers, countLeavers(status.Membership), time.Now())
	}
	if status.Charter.Round != old.Charter.Round {
		n.stages.Mark(stage.Round, uint64(status.Charter.Base.Height), time.Now())
	}
}

func countLeavers(membership *state.Membership) (count uint64) {
	for i := range membership.Members {
		if membership.Members[i].IsLeaver() {
			count++
		}
	}
	return count
}

func (n *node) collectStages(s scrape) {
	desc := describe("stage_seconds", "How long packs and blocks took over each stage of an append that this node sees.", "stage")
	for i, h := range n.stages.Histograms() {
		s <- prometheus.MustNewConstHistogram(desc, h.Count, h.Seconds, h.Buckets(), stage.Stage(i).String())
	}
}

func (n *node) serveMarks(w http.ResponseWriter, r *http.Request) {
	from, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("from"), "0"), 10, 64)
	if err != nil {
		http.Error(w, "from must be a whole number, such as the last answer's next", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(n.stages.From(from)) // it fails only if the client has gone
}
