package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Entry returns an entry of the writer that Append uses.
func Entry(sequence uint64, payload string) ledger.Entry {
	return ledger.Entry{Origin: "hospital-n1", System: "pharmacy", Writer: "writer", Sequence: sequence, Payload: []byte(payload)}
}

// Writer is the writer that Append uses.
var Writer = state.WriterOf(new(Entry(1, "")))

// StartTime dates block 0. Each block is a millisecond after its parent.
const StartTime = 1_800_000_000_000

// A Log is one chain of blocks, as honest nodes would sign it.
type Log struct {
	*Consortium
	Lineage  *ledger.Lineage
	Charters []*ledger.Charter // oldest first
	Blocks   []*state.Block    // whole; Blocks[i] has height i+1
	State    *state.State      // after the last block
	Later    uint64            // milliseconds that are added to the time of each new block
	packs    uint64            // made so far
	voters   []ledger.Seat     // if set, the only founders that have voted on this branch of an attack
}

// New founds a log and opens its first round, led by Nodes[0], with the empty block 1.
func New(seed uint64, acceptors, spares int) *Log {
	return NewAt(ledger.LatestProtocol, seed, acceptors, spares)
}

// NewAt is New for a log that begins at the given protocol version.
func NewAt(protocol ledger.Protocol, seed uint64, acceptors, spares int) *Log {
	c := NewConsortium(seed, acceptors, spares)
	c.Protocol = protocol
	return c.Start()
}

// Start is New for a genesis that a test has altered.
func (c *Consortium) Start() *Log {
	c.ID = c.Genesis.ID()
	l := &Log{Consortium: c, Lineage: ledger.NewLineage(c.Genesis)}
	l.State = state.New(l.Lineage)
	group, _ := c.Genesis.Groups()
	l.Open(l.ByPromises(c.Seat(0), group))
	return l
}

// Fork returns a copy that grows separately. Growing both makes liars.
func (l *Log) Fork() *Log {
	return &Log{l.Consortium, l.Lineage, slices.Clone(l.Charters), slices.Clone(l.Blocks), l.State.Clone(), l.Later, l.packs, l.voters}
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
		entries[i] = Entry(session.Next+uint64(i), p)
	}
	return l.Add(state.Controls{}, entries...)
}

// AppendKeyed adds one block with Writer's next entries, which are small and have keys.
func (l *Log) AppendKeyed(count int) *state.Block {
	session, err := l.State.Sessions.Lookup(Writer)
	must(err)
	entries := make([]ledger.Entry, count)
	for i := range entries {
		entries[i] = Entry(session.Next+uint64(i), "x")
		entries[i].Key = "patient"
	}
	return l.Add(state.Controls{}, entries...)
}

// Add adds one block, with a pack for each stretch of entries that have one origin.
func (l *Log) Add(controls state.Controls, entries ...ledger.Entry) *state.Block {
	var packs []*ledger.Pack
	for len(entries) > 0 {
		n := 1
		for n < min(len(entries), ledger.MaxPackEntries) && entries[n].Origin == entries[0].Origin {
			n++
		}
		packs, entries = append(packs, l.Pack(entries[:n]...)), entries[n:]
	}
	return l.List(controls, packs...)
}

// Pack signs the entries' pack, for the next block, with the key of a node of their hospital.
func (l *Log) Pack(entries ...ledger.Entry) *ledger.Pack {
	return l.PackIn(l.Head().Round.Generation.Era(), entries...)
}

// PackIn is Pack for a block of the given era.
func (l *Log) PackIn(era uint64, entries ...ledger.Entry) *ledger.Pack {
	origin := entries[0].Origin
	key := l.key("maker of " + origin)
	signer := ledger.Enrolment{Role: ledger.RoleNode, Name: "maker", Hospital: origin, Key: ledger.KeyOf(key)}.Sign(l.Root)
	encoded := make([][]byte, len(entries))
	for i := range entries {
		encoded[i] = ledger.Marshal(&entries[i])
	}
	l.packs++
	h := ledger.PackHeader{Signer: signer, Era: era, Run: 1, Number: l.packs, Last: l.Head().Height + 100}
	p, _, err := pack.Make(l.ID, key, h, encoded, nil)
	must(err)
	return p
}

// List adds one block that lists the packs.
func (l *Log) List(controls state.Controls, packs ...*ledger.Pack) *state.Block {
	head := l.Head()
	return l.add(head.Round, head.Charter, controls, packs)
}

// Checkpoint adds an empty block that is a checkpoint, and returns its snapshot.
func (l *Log) Checkpoint() *state.Snapshot {
	snapshot := l.State.Snapshot(l.Head().Height + 1)
	hash := snapshot.Hash()
	l.Add(state.Controls{Checkpoint: &hash})
	return snapshot
}

func (l *Log) add(round ledger.Round, charter ledger.Hash, controls state.Controls, packs []*ledger.Pack) *state.Block {
	parent := l.Head()
	b := &state.Block{Block: &ledger.Block{}, Controls: controls}
	b.Header = ledger.Header{
		Round: round, Charter: charter, Height: parent.Height + 1, Parent: parent.Hash(),
		First: parent.End(), Time: StartTime + uint64(parent.Height) + 1 + l.Later,
	}
	if era := round.Generation.Era(); l.State.Membership.Generation.Era() < era && len(packs) > 0 { // the test has left out the era's changes
		membership := *l.State.Membership
		membership.Generation, l.State.Membership = round.Generation, &membership
	}
	for _, p := range packs {
		summary, err := pack.ParseSummary(p)
		must(err)
		must(l.State.List(b, p, summary))
	}
	b.Protocol = l.Protocol
	must(l.State.Seal(b))
	b.Proposal = l.Propose(b.Header)
	l.Blocks = append(l.Blocks, b)
	return b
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
	listing, index := b.Find(position)
	r := l.Listed(b.Height, listing, index)
	r.Position = position
	return r
}

// Listed is Receipt, without a position, for any entry of one of a block's packs.
func (l *Log) Listed(height ledger.Height, listing int, index uint64) *ledger.Receipt {
	b := l.Block(height)
	entries, tree, err := pack.Open(&b.Packs[listing].Pack)
	must(err)
	r := &ledger.Receipt{
		Index: index, Path: tree.Path(int(index)), Pack: ledger.NewPackTree(b.Packs).Place(listing),
		Commit: *l.Commit(b.Height, l.Head().Height), Lineage: slices.Clone(l.Charters),
	}
	must(ledger.Unmarshal(entries[index], &r.Entry))
	return r
}

func must(err error) {
	if err != nil {
		panic("ledgertest: " + err.Error())
	}
}

// Admission returns the change that admits a node, with node info that it has signed. By default that is its latest.
func (c *Consortium) Admission(info ledger.NodeInfo, key ed25519.PrivateKey) state.Change {
	if c.Protocol > ledger.FirstProtocol { // every program has the first
		info.Protocol = cmp.Or(info.Protocol, c.Protocol)
	}
	c.serial++
	info.Serial = cmp.Or(info.Serial, c.serial)
	return state.Change{Kind: state.Admit, NodeInfo: info.Sign(c.ID, key)}
}
