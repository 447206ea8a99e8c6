package console

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A fork is two branches and what they prove. All of it has been checked against genesis.
type fork struct {
	Branches [2]branch       `json:"branches"`
	Findings []audit.Finding `json:"findings"`
}

// A branch is one committed block of each side.
type branch struct {
	Height  ledger.Height   `json:"height"`
	First   ledger.Position `json:"first"`
	Count   uint64          `json:"count"`
	Hash    string          `json:"hash"`
	Round   string          `json:"round"`
	Leader  string          `json:"leader"`
	Signers []string        `json:"signers"`
}

// fetchFork asks the node that raised the alarm to show it. It returns nil unless that is proof.
func (w *watcher) fetchFork(ctx context.Context, status *client.Status) *fork {
	i := slices.IndexFunc(status.Members, func(m client.Member) bool { return m.Name == status.Node })
	if i < 0 {
		return nil
	}
	lineage := ledger.NewLineage(w.genesis)
	start := lineage.Start()
	node := api.NewLogClient(w.http, "https://"+status.Members[i].Address, connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
	head, err := node.Head(ctx, &api.HeadRequest{Seen: [][]byte{ledger.Marshal(&start.Header)}})
	if err != nil {
		return nil
	}
	commits, err := audit.ReadExhibit(lineage, head.GetExhibit())
	if err != nil {
		return nil
	}
	conflict := audit.FindConflict(lineage, commits, commits, 0)
	if conflict == nil {
		return nil
	}
	return &fork{[2]branch{newBranch(lineage, conflict[0]), newBranch(lineage, conflict[1])}, audit.Findings(conflict.Verdict(lineage))}
}

func newBranch(lineage *ledger.Lineage, commit *ledger.Commit) branch {
	block := &commit.Proposals[0]
	certified := &commit.Proposals[len(commit.Proposals)-1]
	names := map[ledger.Key]string{}
	for _, charter := range lineage.Path(certified.Charter, ledger.Round{}) {
		for _, e := range charter.Enrolments {
			names[e.Key] = e.Name
		}
	}
	for _, f := range lineage.Genesis().Founders {
		names[f.Enrolment.Key] = f.Enrolment.Name
	}
	b := branch{
		Height: block.Height, First: block.First, Count: block.Count, Hash: block.Hash().String(),
		Round: block.Round.String(), Leader: names[block.Round.Leader.Node],
	}
	for _, vote := range commit.Certificate.Votes {
		b.Signers = append(b.Signers, names[vote.By.Node])
	}
	slices.Sort(b.Signers)
	return b
}
