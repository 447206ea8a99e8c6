package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A Fate is what has become of an append that was committed on an abandoned branch.
type Fate string

// The fates. An append that has the same position on both branches is no orphan, and has none.
const (
	Lost    Fate = "orphaned" // it is not in the log: review it, and send it again
	Moved   Fate = "moved"    // it is in the log at another position: do not send it again
	Unknown Fate = "unknown"  // the entries that would tell have been discarded, or there is no log to ask

	// Uncertified is not in the log, and no source shows whether it was committed. It may have been acknowledged.
	Uncertified Fate = "uncertified"
)

// An Orphan is an append whose receipt, if its writer got one, is now void.
type Orphan struct {
	Position ledger.Position  `json:"position"` // on the abandoned branch
	Fate     Fate             `json:"fate"`
	Now      *ledger.Position `json:"now,omitempty"` // if it has moved
	Era      uint64           `json:"era"`           // the latest in which a source has it
	// Earlier is set if it is on an earlier list, or a recovery before the latest may have given it up. It may have been sent again under another writer.
	Earlier bool `json:"earlier,omitempty"`
	// Link is "link" or "undo" for either entry of one. A lost undo brings a wrong link back, and a lost link hides half a chart.
	Link string `json:"link,omitempty"`
	ledger.Entry

	round      ledger.Round // the latest that proposed it there
	superseded bool         // only blocks in whose place others were committed have it
}

// Orphans gathers the appends that were committed on the branches that a recovery gave up.
// It calls an entry lost only if it is certified, so a liar's folder is as good a source as any.
type Orphans struct {
	read    func(context.Context, client.Query) iter.Seq2[client.Entry, error] // nil if there is no log to ask
	askGaps func(context.Context) (client.Gaps, error)                         // likewise
	// scopedTo is the client's hospital, if read may leave out other hospitals' entries.
	scopedTo string

	lineage *ledger.Lineage
	kept    map[ledger.Hash]bool // the blocks up to the latest recovery's base
	era     uint64               // the latest, or 0 if there is no log to ask
	base    ledger.Header        // of that era
	found   map[placed]*Orphan
	from    ledger.Position // at or before where any of their branches parts from the kept one
	pending []ledger.Header // of the blocks taken with no certificate

	keptFrom           ledger.Height                            // from here to the base, every kept block is known
	taken              map[ledger.Hash]bool                     // the committed blocks that have been read
	positions          map[ledger.Hash]map[ledger.Position]bool // of each block's entries that have been found
	dirs               []string                                 // the data folders
	evidence, receipts Evidence
	listed             map[ledger.Hash]uint64 // the eras of the entries of earlier lists, by leaf; nil if no list was given

	firsts       []*ledger.Header       // of each folder's runs of abandoned blocks
	lacks        []lack                 // of each source by itself
	wholeAt      map[ledger.Height]bool // where some abandoned block has given all its entries
	keptReceipts []*Orphan              // the entries of receipts whose blocks were kept

	pendingFrom ledger.Position // from, for the blocks that have no certificate
	lostPending []ledger.Header // of those that a folder names, and cannot read

	gaps            []string // that no other source can fill
	discardedBefore ledger.Position
}

// placed is an entry's leaf hash and its position.
type placed struct {
	leaf     ledger.Hash
	position ledger.Position
}

// NewRemains is NewOrphans for a log that cannot go on. No block is known to be kept, so every entry is listed, and its fate is unknown.
func NewRemains(genesis *ledger.Genesis) *Orphans {
	return &Orphans{
		lineage: ledger.NewLineage(genesis), kept: map[ledger.Hash]bool{}, found: map[placed]*Orphan{}, from: math.MaxUint64, pendingFrom: math.MaxUint64,
		taken: map[ledger.Hash]bool{}, positions: map[ledger.Hash]map[ledger.Position]bool{}, wholeAt: map[ledger.Height]bool{},
	}
}

// A node that is behind has eraTries times eraPause to follow the log's era.
const (
	eraTries = 60
	eraPause = 500 * time.Millisecond
)

// NewOrphans learns from the cluster which blocks were kept.
func NewOrphans(ctx context.Context, c *client.Client, genesis *ledger.Genesis) (*Orphans, error) {
	for range eraTries {
		head, err := c.Head(ctx) // evidence is one node's, and may end in an earlier era. This also wakes a spare
		if err != nil {
			return nil, err
		}
		switch o, err := fromEvidence(ctx, c, genesis); {
		case err != nil:
			return nil, err
		case head != nil && o.era < audit.Era(head):
			await.Sleep(ctx, eraPause)
		case o.era == 0:
			return nil, errors.New("the log has not gone on from a recovery, so no branch is abandoned")
		default:
			return o, nil
		}
	}
	return nil, fmt.Errorf("%w: the node that was asked has no evidence of the log's era: name an acceptor with --node", client.ErrUnavailable)
}

// fromEvidence goes by the latest recovery that one node has.
func fromEvidence(ctx context.Context, c *client.Client, genesis *ledger.Genesis) (*Orphans, error) {
	o := NewRemains(genesis)
	o.read, o.askGaps = c.Read, c.Gaps
	if c.Scoped() {
		o.scopedTo = c.Hospital()
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(c.Evidence(ctx, "", w)) }()
	var latest *ledger.Recovery
	parents := map[ledger.Hash]ledger.Hash{}
	_, err := audit.ReadBundle(r, func(record audit.Record) {
		if c := record.Charter; c != nil && o.lineage.Add(c) == nil && c.Recovery != nil {
			latest = c.Recovery // they come in order of round
			o.base = c.Base.Header
			o.era = latest.Era()
		} else if record.Commit != nil {
			for i := range record.Commit.Proposals {
				parents[record.Commit.Proposals[i].Hash()] = record.Commit.Proposals[i].Parent
			}
		}
	})
	if err != nil {
		return nil, err
	} else if latest == nil {
		return o, nil
	}
	// The walk stops early if the node is still copying history. That only makes List compare more entries.
	o.keptFrom = latest.Base.Height + 1
	for hash, ok := latest.Base.Hash, true; ok; hash, ok = parents[hash] {
		o.kept[hash] = true
		o.keptFrom -= min(o.keptFrom, 1)
	}
	return o, nil
}

// AddReceipt takes a receipt with its lineage.
func (o *Orphans) AddReceipt(r *ledger.Receipt) error {
	if err := o.lineage.CheckReceipt(r); err != nil {
		return err
	}
	if block := &r.Commit.Proposals[0].Header; !o.kept[block.Hash()] {
		o.noteParting(block)
		o.addOf(block.Hash(), r.Position, r.Entry, Lost, block.Round)
	} else {
		o.keptReceipts = append(o.keptReceipts, &Orphan{Position: r.Position, Entry: r.Entry, round: block.Round})
	}
	o.receipts.Add(audit.Record{Commit: &r.Commit})
	return nil
}

func (o *Orphans) noteParting(block *ledger.Header) { o.from = min(o.from, o.partingOf(block)) }

// partingOf returns where an abandoned block's branch may have left the kept one.
// If the block's parent was kept, that is the block itself. Otherwise all that is known is
// that it comes after the last kept base in the block's lineage.
func (o *Orphans) partingOf(block *ledger.Header) ledger.Position {
	if o.kept[block.Parent] {
		return block.First
	}
	for block.Height > 0 && !o.kept[block.Hash()] {
		c := o.lineage.Charter(block.Charter)
		if c == nil { // below an anchor
			return 0
		}
		block = &c.Base.Header
	}
	return block.End()
}

// addOf adds an entry, and notes that its block has given it.
func (o *Orphans) addOf(block ledger.Hash, position ledger.Position, e ledger.Entry, fate Fate, round ledger.Round) {
	if o.positions[block] == nil {
		o.positions[block] = map[ledger.Position]bool{}
	}
	o.positions[block][position] = true
	o.add(position, e, fate, round)
}

func (o *Orphans) add(position ledger.Position, e ledger.Entry, fate Fate, round ledger.Round) {
	at := placed{ledger.LeafHash(ledger.Marshal(&e)), position}
	if o.found[at] == nil {
		o.found[at] = &Orphan{Position: position, Fate: fate, Entry: e}
	}
	orphan := o.found[at]
	orphan.round = ledger.MaxRound(orphan.round, round)
	orphan.superseded = false
	if fate == Lost {
		orphan.Fate = Lost
	}
}

// lastCopies returns, for each entry, its copy of the latest round.
func (o *Orphans) lastCopies() map[ledger.Hash]*Orphan {
	last := map[ledger.Hash]*Orphan{}
	for at, orphan := range o.found {
		if l := last[at.leaf]; l == nil || cmp.Or(orphan.round.Compare(l.round), cmp.Compare(orphan.Position, l.Position)) > 0 {
			last[at.leaf] = orphan
		}
	}
	return last
}

// AddFolder takes a data folder that is not in use. It fails with blockstore.ErrNoData for any other folder.
func (o *Orphans) AddFolder(dir string) error {
	if slices.ContainsFunc(o.dirs, func(taken string) bool { return sameFolder(taken, dir) }) {
		return nil
	}
	return readFolder(dir, o.lineage.ID(), o.addFolder)
}

func (o *Orphans) addFolder(f *folder) error {
	if err := teach(o.lineage, f); err != nil {
		return err
	}
	for _, run := range f.Inventory().Runs() { // one by one, because a node may have skipped from one branch to another
		abandoned, err := o.abandoned(f, run)
		if err != nil {
			return err
		}
		if abandoned.Low > abandoned.High {
			continue
		}
		first, err := f.proposal(abandoned.Low)
		if err == nil {
			err = o.lineage.CheckProposal(first)
		}
		switch {
		case errors.Is(err, blockstore.ErrMissing): // it has rotted, so the branch may part anywhere
			o.from = 0
		case err != nil:
			return err
		default:
			o.noteParting(&first.Header)
			if o.era == 0 || first.Round.Generation.Era() < o.era {
				o.firsts = append(o.firsts, &first.Header)
			}
		}
		if err := o.addBlocks(f, abandoned); err != nil {
			return err
		}
	}
	o.addPending(f)
	if err := o.addLight(f); err != nil {
		return err
	}
	if err := o.addSuperseded(f); err != nil {
		return err
	}
	o.dirs = append(o.dirs, f.dir)
	if err := o.evidence.addFolder(f.dir); err != nil {
		return err
	}
	return o.addSaved(f.dir)
}

// AddArchive takes the blocks of earlier eras that the archive at a URL has, and that the log went on without.
func (o *Orphans) AddArchive(ctx context.Context, address string) error {
	a, err := openMarked(ctx, o.lineage.ID(), address)
	if err != nil {
		return err
	}
	abandoned := archive.NewAbandoned(a, o.lineage)
	abandoned.NoneKept = o.era == 0
	var cutOff ledger.Height
	abandoned.Kept = func(block *ledger.Header) (bool, error) {
		kept, err := o.isKept(ctx, &abandoned.Linker, block)
		if !errors.As(err, new(*archive.UnlinkedError)) {
			return kept, err
		}
		if heir := o.lineage.Heir(block.Round.Generation.Era()); heir == nil || len(heir.Proof) > 0 || block.Height > heir.Base.Height {
			return false, nil // List compares its entries with the log's
		}
		cutOff = max(cutOff, block.Height) // the log could not be read there either
		return true, nil
	}
	abandoned.Take = func(b *ledger.Block) error {
		if !o.taken[b.Parent] {
			o.noteParting(&b.Header)
		}
		return o.addBlock(b, new(folder), Lost) // it is whole
	}
	lacking, err := abandoned.Read(ctx, cmp.Or(o.era, math.MaxUint64))
	for _, hole := range lacking {
		o.lacks = append(o.lacks, lack{source: "the archive", heights: hole})
	}
	if cutOff > 0 {
		o.gaps = append(o.gaps, fmt.Sprintf("a gap in the archive cuts off blocks up to %d, which were taken to be kept", cutOff))
	}
	return err
}

// isKept goes by the archive's headers too, since the node may still be copying the history. It fails if a gap keeps it from telling.
func (o *Orphans) isKept(ctx context.Context, linker *archive.Linker, block *ledger.Header) (bool, error) {
	if o.kept[block.Hash()] || block.Height > o.base.Height {
		return o.kept[block.Hash()], nil
	}
	way, err := linker.Descend(ctx, &o.base, block.Height)
	if unlinked, ok := errors.AsType[*archive.UnlinkedError](err); ok && unlinked.Height == block.Height {
		return false, nil // the kept block is another
	} else if err != nil {
		return false, err
	}
	o.kept[way[len(way)-1].Hash()] = true
	return o.kept[block.Hash()], nil
}

// abandoned returns the part of a run of blocks that lies above the last that is known to be kept.
func (o *Orphans) abandoned(f *folder, run blockstore.Range) (blockstore.Range, error) {
	for height := run.High; height >= run.Low; height-- {
		p, err := f.proposal(height)
		if errors.Is(err, blockstore.ErrMissing) {
			continue
		} else if err != nil || o.kept[p.Hash()] {
			return blockstore.Range{Low: height + 1, High: run.High}, err
		}
	}
	return run, nil
}

// addBlocks takes the entries at some heights, and notes the blocks that do not give them all.
func (o *Orphans) addBlocks(f *folder, heights blockstore.Range) error {
	for found, err := range walk(context.Background(), f, heights) {
		if err != nil {
			return err
		} else if found.span == nil {
			o.noteHole(f, found.Range)
			continue
		} else if err := o.lineage.CheckSpan(found.span); err != nil {
			return fmt.Errorf("block %d: %w", found.Low, err)
		}
		for _, b := range found.span.Blocks {
			if err := o.addBlock(b, f, Lost); err != nil {
				return fmt.Errorf("block %d: %w", b.Height, err)
			} else if o.unlisted(&b.Header) > 0 {
				o.lacks = append(o.lacks, lack{f.dir, blockstore.Range{Low: b.Height, High: b.Height}, new(b.Header)})
			}
		}
	}
	return nil
}

// addBlock takes those of a block's entries that ride in it, or that a folder has.
func (o *Orphans) addBlock(b *ledger.Block, f *folder, fate Fate) error {
	hash := b.Hash()
	take := func(_ *ledger.Header, position ledger.Position, e *ledger.Entry) error {
		o.addOf(hash, position, *e, fate, b.Round)
		return nil
	}
	err := errors.Join(visitBlock(b, f.packs, take), f.visitExcerpts(b, take))
	if fate == Lost {
		o.taken[hash] = true
		if o.unlisted(&b.Header) == 0 {
			o.wholeAt[b.Height] = true
		}
	}
	return err
}

// List looks for each append in the log as it is now, and returns the orphans
// by hospital and position, with links and undos first. A liar may have changed one entry of thousands, and
// to send the others again would double them.
func (o *Orphans) List(ctx context.Context) ([]*Orphan, error) {
	if err := o.addProved(); err != nil {
		return nil, err
	}
	o.notePendingGaps()
	if err := o.addUnreadable(ctx); err != nil {
		return nil, err
	}
	if err := o.noteDeclaredLosses(ctx); err != nil {
		return nil, err
	}
	o.noteEras()
	o.dropProposedAgain()
	if len(o.found) == 0 {
		return nil, nil
	}
	if err := o.findFates(ctx); err != nil {
		return nil, err
	}
	o.doubtUnowed()
	last := o.lastCopies() // an entry that was given up twice must be sent again only once
	maps.DeleteFunc(o.found, func(at placed, orphan *Orphan) bool { return orphan.Now == nil && orphan != last[at.leaf] })
	orphans := slices.DeleteFunc(slices.Collect(maps.Values(o.found)), func(o *Orphan) bool { return o.Now != nil && (*o.Now == o.Position || o.superseded) })
	for _, orphan := range orphans {
		orphan.Link = linkKind(&orphan.Entry)
	}
	slices.SortFunc(orphans, func(a, b *Orphan) int {
		linksFirst := cmp.Compare(min(len(b.Link), 1), min(len(a.Link), 1))
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), linksFirst, cmp.Compare(a.Position, b.Position))
	})
	return orphans, nil
}

func linkKind(e *ledger.Entry) string {
	switch {
	case e.Condition == nil || !e.Condition.Flags().OfLink():
		return ""
	case e.Condition.Flags()&ledger.Parts != 0:
		return "undo"
	}
	return "link"
}

// doubtUnowed gives no fate to an entry that a scoped key would not have found.
func (o *Orphans) doubtUnowed() {
	doubted := 0
	for _, orphan := range o.found {
		if o.scopedTo != "" && orphan.Origin != o.scopedTo && orphan.Now == nil {
			orphan.Fate = Unknown
			doubted++
		}
	}
	if doubted > 0 {
		o.gaps = append(o.gaps, fmt.Sprintf("the key is scoped, so the fates of %d entries of other hospitals are unknown: use a key that may read the whole log", doubted))
	}
}

func (o *Orphans) findFates(ctx context.Context) error {
	doubt := func(all bool) {
		for _, orphan := range o.found {
			if all && orphan.Now == nil || orphan.Fate == Uncertified {
				orphan.Fate = Unknown
			}
		}
	}
	if o.read == nil {
		doubt(true)
		return nil
	}
	byLeaf := map[ledger.Hash][]*Orphan{}
	for at, orphan := range o.found {
		byLeaf[at.leaf] = append(byLeaf[at.leaf], orphan)
	}
	from := min(o.from, o.pendingFrom)
	if from == math.MaxUint64 { // no block is abandoned
		return nil
	}
	err := o.search(ctx, from, byLeaf)
	for gone := new(client.GoneError); errors.As(err, &gone) && gone.Next() > from; {
		doubt(gone.Next() > o.from) // an old pending block casts no doubt on later entries
		from = gone.Next()
		err = o.search(ctx, from, byLeaf)
	}
	if err == nil || ctx.Err() != nil || from >= o.base.End() {
		return err
	}
	// One old source, as from below a gap in the archive, must not keep all the others off the lists.
	o.gaps = append(o.gaps, fmt.Sprintf("the log could not be read from position %d, so fates are unknown; the later sources alone may tell more: %v", from, err))
	doubt(true)
	return o.search(ctx, o.base.End(), byLeaf)
}

// search reads the log from a position, and marks the orphans that it finds there as moved.
func (o *Orphans) search(ctx context.Context, from ledger.Position, byLeaf map[ledger.Hash][]*Orphan) error {
	for e, err := range o.read(ctx, client.Query{From: from, Fresh: true}) {
		if err != nil {
			return err
		}
		for _, orphan := range byLeaf[ledger.LeafHash(ledger.Marshal(&e.Entry))] {
			orphan.Fate = Moved
			orphan.Now = new(e.Position)
		}
	}
	return nil
}
