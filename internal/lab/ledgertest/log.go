package ledgertest

import (
	"crypto/sha256"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Writer is the writer that Append uses.
var Writer = state.Writer{Origin: "hospital-n1", ID: "writer"}

// StartTime dates block 0. Each block is a millisecond after its parent.
const StartTime = 1_800_000_000_000

// A Log is one chain of blocks, as honest nodes would sign it.
type Log struct {
	*Consortium
	Lineage  *ledger.Lineage
	Charters []*ledger.Charter // oldest first
	Blocks   []*state.Block    // Blocks[i] has height i+1
	State    *state.State      // after the last block
}

// New founds a log and opens its first round, led by Nodes[0], with the empty block 1.
func New(seed uint64, acceptors, spares int) *Log {
	return NewConsortium(seed, acceptors, spares).Start()
}

// Start is New for a genesis that a test has altered.
func (c *Consortium) Start() *Log {
	c.ID = c.Genesis.ID()
	l := &Log{Consortium: c, Lineage: ledger.NewLineage(c.Genesis), State: state.New(c.Genesis)}
	group, _ := c.Genesis.Groups()
	l.Open(l.ByPromises(c.Seat(0), group))
	return l
}

// Fork returns a copy that grows separately. Growing both makes liars.
func (l *Log) Fork() *Log {
	return &Log{l.Consortium, l.Lineage, slices.Clone(l.Charters), slices.Clone(l.Blocks), l.State.Clone()}
}

// Head returns the last block's proposal.
func (l *Log) Head() ledger.Proposal {
	if len(l.Blocks) == 0 {
		return l.Lineage.Start()
	}
	return l.Blocks[len(l.Blocks)-1].Proposal
}

// Charter returns the last block's charter.
func (l *Log) Charter() *ledger.Charter { return l.Lineage.Charter(l.Head().Charter) }

// Block returns the block at height.
func (l *Log) Block(height ledger.Height) *state.Block { return l.Blocks[height-1] }

// Append adds one block with Writer's next entries.
func (l *Log) Append(payloads ...string) *state.Block {
	session, err := l.State.Sessions.Lookup(Writer)
	must(err)
	entries := make([]ledger.Entry, len(payloads))
	for i, p := range payloads {
		entries[i] = ledger.Entry{Origin: Writer.Origin, Writer: Writer.ID, Sequence: session.Next + uint64(i), Payload: []byte(p)}
	}
	return l.Add(state.Controls{}, entries...)
}

// Add adds one block. It works out the runs from the entries.
func (l *Log) Add(controls state.Controls, entries ...ledger.Entry) *state.Block {
	head := l.Head()
	return l.add(head.Round, head.Charter, controls, entries)
}

// Checkpoint adds an empty block that is a checkpoint, and returns its snapshot.
func (l *Log) Checkpoint() *state.Snapshot {
	snapshot := l.State.Snapshot(l.Head().Height + 1)
	hash := snapshot.Hash()
	l.Add(state.Controls{Checkpoint: &hash})
	return snapshot
}

func (l *Log) add(round ledger.Round, charter ledger.Hash, controls state.Controls, entries []ledger.Entry) *state.Block {
	parent := l.Head()
	b := &ledger.Block{}
	for i := range entries {
		b.Entries = append(b.Entries, ledger.Marshal(&entries[i]))
	}
	controls.Runs = l.runs(entries, parent.Height+1)
	b.Records = ledger.Marshal(&controls)
	b.Proposal = l.Propose(ledger.Header{
		Round: round, Charter: charter, Height: parent.Height + 1, Parent: parent.Hash(),
		First: parent.End(), Count: uint64(len(entries)), Time: StartTime + uint64(parent.Height) + 1,
		Skip: l.State.Frontier.Skip(parent.Height + 1), Nonces: controls.BarrierTree().Root(),
		Root: ledger.Root(ledger.LeafHashes(b.Entries)), Control: sha256.Sum256(b.Records),
	})
	opened, err := state.Open(b)
	must(err)
	must(l.State.Apply(opened))
	l.Blocks = append(l.Blocks, opened)
	return opened
}

func (l *Log) runs(entries []ledger.Entry, height ledger.Height) []state.Run {
	var runs []state.Run
	seen := map[state.Writer]bool{}
	for _, e := range entries {
		w := state.Writer{Origin: e.Origin, ID: e.Writer}
		if n := len(runs); n > 0 && runs[n-1].Writer == w {
			runs[n-1].Count++
			continue
		}
		session, err := l.State.Sessions.Lookup(w)
		must(err)
		if seen[w] {
			session.Last = height
		}
		seen[w], runs = true, append(runs, state.Run{Writer: w, First: e.Sequence, Count: 1, Previous: session.Last})
	}
	return runs
}

// Certificate returns the votes of the first majority for the block at height.
func (l *Log) Certificate(height ledger.Height) ledger.Certificate {
	b := l.Block(height)
	acceptors := l.Lineage.Charter(b.Charter).Acceptors
	return l.Certify(b.Tip(), acceptors[:acceptors.Majority()]...)
}

// Span returns the blocks from one height through another, which it certifies.
func (l *Log) Span(from, through ledger.Height) *ledger.Span {
	span := &ledger.Span{Certificate: l.Certificate(through)}
	for _, b := range l.Blocks[from-1 : through] {
		span.Blocks = append(span.Blocks, b.Block)
	}
	return span
}

// Commit is Span without the bodies.
func (l *Log) Commit(from, through ledger.Height) *ledger.Commit {
	commit := l.Span(from, through).Commit(0)
	return &commit
}

// Receipt returns the receipt of the entry at position, with its lineage. The
// certificate is that of the last block.
func (l *Log) Receipt(position ledger.Position) *ledger.Receipt {
	b := l.Blocks[slices.IndexFunc(l.Blocks, func(b *state.Block) bool { return position < b.End() })]
	index := int(position - b.First)
	r := &ledger.Receipt{
		Position: position, Path: ledger.NewTree(b.Leaves).Path(index),
		Commit: *l.Commit(b.Height, l.Head().Height), Lineage: slices.Clone(l.Charters),
	}
	must(ledger.Unmarshal(b.Entries[index], &r.Entry))
	return r
}

func must(err error) {
	if err != nil {
		panic("ledgertest: " + err.Error())
	}
}

// Requested returns an action with an operator's admin request, as of the log's head.
func (l *Log) Requested(by *Member, action state.Change) state.Change {
	membership := l.State.Membership
	action.AdminRequest = ledger.AdminRequest{Operator: by.Enrolment, Unseen: membership.Actions.Next()}.Sign(l.ID, membership.Command(&action), by.Private)
	return action
}
