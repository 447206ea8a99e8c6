package plant

var bugs = []Bug{
	{
		Name:     "ack-before-sync",
		Breaks:   "an acknowledged append is lost, and its position is given to another",
		Exposure: "under load, slow every disk by 50 ms, and a moment later cut the power of all nodes",
		edits:    []Edit{{"internal/store/blockstore/write.go", "q.synced = append(q.synced, synced)", "defer synced()"}},
	},
	{
		Name:     "no-sync",
		Breaks:   "acknowledged appends are lost, or the log never starts again",
		Exposure: "cut the power of all nodes",
		edits:    []Edit{{"internal/store/disk/journal.go", "j.file.Sync(), false", "nil, false"}},
	},
	{
		Name:     "no-barrier",
		Breaks:   "a fresh read lacks an acknowledged append",
		Exposure: "fresh reads through one node, while it is cut off from the other nodes or its links are slow",
		edits:    []Edit{{"internal/server/fresh.go", "return nil, errNoLog\n\t}", "return nil, errNoLog\n\t} else if true {\n\t\treturn s.holder.Head(), nil\n\t}"}},
	},
	{
		Name:     "foreign-barrier",
		Breaks:   "a fresh read lacks an acknowledged append",
		Exposure: "many fresh reads through several nodes, while what one of them gets from the other nodes is delayed by 200 ms",
		edits:    []Edit{{"internal/server/barrier/barrier.go", "g.root == barrier.Root", "barrier.Root != ledger.Hash{}"}},
	},
	{
		Name:   "old-seat",
		Breaks: "two appends are acknowledged at one position",
		Exposure: "back up one acceptor; cut off as many others as may fail; append; then roll the first back, " +
			"restart it on their side of the partition, and append there from a client that has seen nothing",
		edits: []Edit{
			{"internal/consensus/safety/hardstate.go", "func (d Disk) read(", `
				func (d Disk) LastIncarnation(incarnation ledger.Incarnation) ledger.Incarnation {
					if incarnations := d.read().incarnations; len(incarnations) > 0 {
						return incarnations[len(incarnations)-1]
					}
					return incarnation
				}
				func (d Disk) read(`},
			{"internal/consensus/chain/disk.go", "func (d *Disk) signed(", "func (d *Disk) Signed() safety.Disk { return d.signed() }\nfunc (d *Disk) signed("},
			{"internal/node/node.go", "c := n.config\n", "c := n.config; n.seat.Incarnation = durable.Signed().LastIncarnation(n.seat.Incarnation)\n"},
		},
	},
	{
		Name:   "empty-disk-promises",
		Breaks: "two appends are acknowledged at one position",
		Exposure: "cut off as many acceptors as may fail; append; then erase two of the others, " +
			"restart those on the far side of the partition, and append there from a client that has seen nothing",
		edits: []Edit{ // The answers must pass for firm ones, since a quorum allows for any minority of false recalled ones.
			{"internal/consensus/safety/signer.go", "ok && slices.Contains(s.hard.incarnations,", "ok || false && slices.Contains(s.hard.incarnations,"},
			{"internal/consensus/safety/signer.go", "if by != s.seat {", "if by != s.seat && slices.Contains(s.hard.incarnations, by.Incarnation) {"},
		},
	},
	{
		Name:   "margin-is-enough",
		Breaks: "two appends are acknowledged at one position",
		Exposure: "back up two acceptors; cut off as many others as may fail; append; then roll the two back, " +
			"restart them on the far side of the partition, and append there from a client that has seen nothing",
		edits: []Edit{{"internal/consensus/paxos/olddisks.go", "max(minority, ", "max(0*minority, "}},
	},
	{
		Name:     "resend-applied-twice",
		Breaks:   "one append is in the log at two positions",
		Exposure: "make appends be sent again while they are on their way: change the leader, pause it, or delay a node's links",
		edits: []Edit{
			{"internal/consensus/state/listing.go", "case run.First < session.Next:", "case false:"},
			{"internal/consensus/state/listing.go", "run.Before != 0 &&", "false &&"},
			{"internal/consensus/state/listing.go", "Session{run.First + run.Count,", "Session{max(session.Next, run.First+run.Count),"},
		},
	},
	{
		Name:     "gap-ignored",
		Breaks:   "a writer's entry is in the log without the one before it",
		Exposure: "pipelined writers, while connections between nodes are delayed and reset",
		edits: []Edit{
			{"internal/consensus/state/listing.go", "case run.First > session.Next:", "case false:"},
			{"internal/consensus/state/listing.go", "run.Before != 0 &&", "false &&"},
		},
	},
	{
		Name:     "link-ignored",
		Breaks:   "a writer's entry is in the log behind another than the one that was sent before it",
		Exposure: "give a used sequence number to other bytes, and send the next entry behind those",
		edits:    []Edit{{"internal/consensus/state/listing.go", "run.Before != 0 &&", "false &&"}},
	},
	{
		Name:     "keys-forgotten",
		Breaks:   "two appends on one key, from one mark, both take a position",
		Exposure: "race two hospitals",
		edits:    []Edit{{"internal/consensus/state/listing.go", "if k.Kind != pack.NoKey {", "if k.Kind == pack.Keyed {"}},
	},
	{
		Name:     "mark-ignored",
		Breaks:   "a condition is refused for an entry before its mark",
		Exposure: "append twice on one key, each time from a fresh mark",
		edits:    []Edit{{"internal/consensus/state/listing.go", "l.Keys.find(key, k.Mark.Position)", "l.Keys.find(key, 0)"}},
	},
	{
		Name:     "mark-moved-blindly",
		Breaks:   "an append takes a position, though its key was written after its mark",
		Exposure: "append at the hospital's own node, from a mark that is older than the key's last entry",
		edits:    []Edit{{"internal/index/index.go", "case len(hits) > 0:", "case len(hits) < 0:"}},
	},
	{
		Name:     "index-answers-early",
		Breaks:   "a lookup leaves out entries, and says that it is complete",
		Exposure: "look a key up just after it was written, or at a node that has only now begun its index",
		edits:    []Edit{{"internal/index/index.go", " && c.End >= until.Position && c.From <= max(from, p.lowest)", ""}},
	},
	{
		Name:   "early-release",
		Breaks: "acknowledged appends can never be read again",
		Exposure: "with no archive and some seconds of log, slow the disks of as many spares as there are acceptors by 100 ms, " +
			"replace all the acceptors in one request, and erase them the moment that it returns",
		edits: []Edit{{"internal/consensus/paxos/witness.go", " && w.holding.Covers(w.membership(), last)", ""},
			{"internal/consensus/paxos/witness.go", " && !w.holding.Inheriting", ""}},
	},
	{
		Name:     "outage-counts-as-archived",
		Breaks:   "acknowledged appends can never be read again",
		Exposure: "with an archive and a small retention, write several times as much during an outage of the archive",
		edits: []Edit{{"internal/node/holding.go", "standing := n.archiver.Standing()\n",
			"standing := n.archiver.Standing(); if standing.Faulty { standing.Below = h.Through }\n"},
			{"internal/history/drop.go", "kept = kept.Union(h.keptForMending())", "kept = nil"}},
	},
	{
		Name:     "marks-any-place",
		Breaks:   "entries go into an empty mount point, and are lost when the archive is mounted again",
		Exposure: "with a small retention, unmount the archive, write several times as much, and mount it again",
		edits: []Edit{{"internal/archive/verify/marker.go", "\t\treturn Sighting{Err: err, Volume: volume}\n",
			"\t\tif recorded != (ledger.Hash{}) { _ = s.archive.Mark(reading, recorded) }\n\t\treturn Sighting{Err: err, Volume: volume}\n"}},
	},
	{
		Name:     "any-marker-will-do",
		Breaks:   "entries go into another archive, and are lost when the log's own is put back",
		Exposure: "with a small retention, swap the archive for another, write several times as much, and swap it back",
		edits:    []Edit{{"internal/archive/marker.go", "\t\treturn marker, nil", "\t\treturn ledger.Hash{1}, nil"}},
	},
	{
		Name:     "one-store-will-do",
		Breaks:   "nodes drop entries that only one store had, and that it has lost",
		Exposure: "delete, cut and spoil one store's objects whose entries the nodes still hold, and then write more than they retain",
		edits: []Edit{{"internal/consensus/state/stores_findings.go", "r.Stores, r.Copies = stores, settings.Copies", "r.Stores, r.Copies = stores[:1], 1"},
			{"internal/custody/store.go", "s.archivers == nil || f.Marker != s.record.Marker", "true"}}, // or a reader may come upon the damage in time
	},
	{
		Name:     "no-election",
		Breaks:   "appends never go on after healing",
		Exposure: "kill the leader",
		edits:    []Edit{{"internal/consensus/paxos/campaign.go", "c.now >= c.view.electAt", "c.now >= c.view.electAt && c.chain.Height() == 0"}},
	},
	{
		Name:     "no-quorum-is-final",
		Breaks:   "an error that is not retryable, for want of a quorum",
		Exposure: "leave a node that is in use without a quorum for a second",
		edits: []Edit{
			{"internal/server/errors.go", "case errors.Is(err, errInvalid):", "case errors.Is(err, errNoQuorum), errors.Is(err, errInvalid):"},
			{"internal/server/service.go", "quorumTimeout = 10 * time.Second", "quorumTimeout = 500 * time.Millisecond"},
		},
	},
}
