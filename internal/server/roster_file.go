package server

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The founders and the seeds are replaced in time, so a roster is saved for the next start. What it reads back says
// only whom to ask and whom to ignore: it still sends nothing until it has reason to think that its charter is the present one.

const rosterFile = "roster"

// A savedNode is one record of the roster's file.
type savedNode struct {
	nodeInfo ledger.NodeInfo
	barred   bool
	charter  ledger.Hash // the roster's, and so the same in every record
}

func (n *savedNode) Code(c *ledger.Codec) {
	n.nodeInfo.Code(c)
	c.Bool(&n.barred)
	n.charter.Code(c)
}

// Load takes what was saved, once the lineage has the node's charters. Node info is verified as if a peer
// had sent it, and is all that is taken from a damaged file. No failure stops the node, which has genesis and its seeds.
func (r *Roster) Load(folder disk.Folder, logger *slog.Logger) {
	nodes, whole, err := disk.ReadItems[savedNode](folder, rosterFile)
	if err != nil || !whole && len(nodes) > 0 {
		logger.Warn("damage found on the disk", "what", "roster", "err", err)
	}
	for _, n := range nodes {
		r.learn(&n.nodeInfo)
	}
	if !whole || len(nodes) == 0 {
		return
	}
	r.seatCharter(nodes[0].charter)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range nodes {
		if n.barred {
			r.barred[n.nodeInfo.Enrolment.Key] = true
		}
	}
}

// SaveRoster writes the file for a node that has had no roster, from what it knows of the nodes that may have seats.
func SaveRoster(folder disk.Folder, charter ledger.Hash, nodeInfos []ledger.NodeInfo, barred func(ledger.Key) bool) error {
	var nodes []*savedNode
	for _, info := range nodeInfos {
		nodes = append(nodes, &savedNode{info, barred(info.Enrolment.Key), charter})
	}
	return disk.ReplaceItems(folder, rosterFile, nodes...)
}

// KeepSaved saves the roster when it has changed, and once more when ctx ends.
func (r *Roster) KeepSaved(ctx context.Context, folder disk.Folder, logger *slog.Logger) {
	var saved []*savedNode
	failing := false
	for running := true; running; {
		running = await.Sleep(ctx, rosterRetry)
		nodes := r.toSave()
		unchanged := slices.EqualFunc(nodes, saved, func(a, b *savedNode) bool { return *a == *b })
		if nodes == nil || unchanged && running {
			continue
		}
		err := disk.ReplaceItems(folder, rosterFile, nodes...)
		if err == nil {
			saved = nodes
		} else if !failing {
			logger.Warn("the acceptors' addresses are not being saved, so after a restart this node may need new seeds", "err", err)
		}
		failing = err != nil
	}
}

// toSave returns nil until the roster is usable, since a file that could not be read may know more.
func (r *Roster) toSave() (nodes []*savedNode) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.usable {
		return nil
	}
	for _, key := range slices.SortedFunc(maps.Keys(r.nodeInfos), func(a, b ledger.Key) int { return bytes.Compare(a[:], b[:]) }) {
		nodes = append(nodes, &savedNode{r.nodeInfos[key], r.barred[key], r.charterHash})
	}
	return nodes
}
