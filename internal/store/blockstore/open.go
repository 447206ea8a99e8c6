package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	// maxStartBytes bounds the committed blocks that Open returns, and again the
	// pending ones. Checkpoints are far closer, so it is met only when a snapshot is lost.
	maxStartBytes = 512 << 20
	startReadSize = 4 << 20

	// minRoomBytes must fit on the disk for Open to succeed, so that a node with
	// a full disk stays out until there is room, instead of coming and going.
	minRoomBytes = 4 << 20
)

// Create makes the data folder of a node that is being set up.
func Create(dir string, hardState []byte) error { return CreateOn(vfs.OS{}, dir, hardState) }

// CreateOn is Create on any file system.
func CreateOn(on vfs.FS, dir string, hardState []byte) error {
	f := disk.Folder{FS: on, Dir: dir}
	lock, err := f.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := f.List(".")
	if err != nil {
		return err
	}
	segments, err := f.List(disk.SegmentsDir)
	if err != nil {
		return err
	}
	if _, ok := files[catalogFile]; ok || len(segments) > 0 {
		return fmt.Errorf("%s already holds a node's data: choose another folder", dir)
	}
	return disk.ReplaceItems(f, catalogFile, &catalog{HardState: hardState})
}

// HardState returns that of a stopped node's data folder, or nil if it has none.
func HardState(dir string) ([]byte, error) {
	saved, err := disk.ReadItem[catalog](disk.Folder{FS: vfs.OS{}, Dir: dir}, catalogFile)
	if saved == nil {
		return nil, err
	}
	return saved.HardState, err
}

// Open locks a data folder and returns what it holds. A missing or empty folder
// is an empty disk. Damage does not stop it, and a folder that it refuses with
// ErrForeign is left untouched. It fails rather than give up anything that the disk would not read.
func Open(dir string, o Options) (*Store, *chain.Disk, error) {
	s := newStore(dir, o)
	var err error
	if o.ReadOnly {
		s.lock, err = s.folder.FS.Lock(dir)
	} else {
		s.lock, err = s.folder.Lock()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	durable, err := s.open(o.BlankBytes)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("data folder %s: %w", dir, err), s.lock.Close())
	}
	return s, durable, nil
}

func (s *Store) open(blankBytes int64) (*chain.Disk, error) {
	snapshot, err := s.readSnapshot()
	if err != nil {
		return nil, err
	}
	found, err := s.load()
	if err != nil {
		return nil, err
	}
	if found.rebuilt {
		if err := s.findEvidence(); err != nil {
			return nil, err
		}
	}
	if s.readOnly {
		if err := s.reclaim(); err != nil {
			return nil, err
		}
	}
	durable := &chain.Disk{Snapshot: snapshot}
	next, err := s.readCommitted(durable)
	if err != nil {
		return nil, err
	}
	if err := s.readPending(durable, next, found.doubt); err != nil {
		return nil, err
	}
	if err := durable.CheckProtocol(); err != nil {
		return nil, err
	}
	durable.HardState = s.HardState
	durable.CharterStore = s.charterStore
	if s.readOnly {
		return durable, nil
	}
	if err := s.tidy(found); err != nil {
		return nil, err
	}
	if err := s.pool.MakeBlanks(blankBytes); err != nil {
		return nil, err
	}
	err = s.begin(found, next) // which puts the journals' charters in the charter store
	durable.StoredCharters = s.charterStore.Links()
	return durable, err
}

// tidy deletes segments that hold nothing, and syncs those that were replayed.
func (s *Store) tidy(found *survey) error {
	for _, dir := range []string{disk.SegmentsDir, indexDir, evidenceDir, chunksDir} {
		if err := s.folder.FS.MkdirAll(s.folder.Path(dir)); err != nil {
			return err
		}
	}
	used := map[disk.SegmentID]bool{}
	for _, segment := range s.Segments {
		used[segment.ID] = true
	}
	for _, id := range found.segments {
		var err error
		if !used[id] {
			err = s.folder.Remove(id.File())
		} else if id.Number >= found.before[id.Journal].Segment.Number {
			err = s.folder.SyncScanned(id)
		}
		if err != nil {
			return err
		}
	}
	err := s.folder.Create(scratchFile, make([]byte, min(minRoomBytes, s.pool.SegmentBytes)))
	return errors.Join(err, s.folder.Remove(scratchFile))
}

// readCommitted returns the height after the blocks that it read.
func (s *Store) readCommitted(durable *chain.Disk) (next ledger.Height, err error) {
	s.start = 1
	if durable.Snapshot != nil {
		s.start = durable.Snapshot.Height
	}
	next = s.start
	for bytes := 0; bytes < maxStartBytes; {
		span, err := s.Read(next, startReadSize)
		if errors.Is(err, ErrMissing) {
			break
		} else if err != nil {
			return 0, err
		}
		for _, b := range span.Blocks {
			bytes += ledger.Size(b)
		}
		durable.Committed = append(durable.Committed, *span)
		next = span.Certificate.Tip.Height + 1
	}
	if durable.Snapshot != nil && len(durable.Committed) == 0 {
		if err := s.refuseIfUnread(); err != nil {
			return 0, err
		}
		s.logger.Warn("the snapshot is of no use without its checkpoint", "height", s.start)
		durable.Snapshot = nil
		return s.readCommitted(durable)
	}
	s.snapshot, s.savedSnapshot = durable.Snapshot, durable.Snapshot
	return next, nil
}

// readPending reads the blocks from next up. Unless they are sure to include the highest
// block that the node may have voted for, it drops the hard state, so that the node signs
// nothing for its old seats.
func (s *Store) readPending(durable *chain.Disk, next, doubt ledger.Height) error {
	stranded, err := s.readStranded(next)
	if err != nil {
		return err
	}
	locations := make([]location, len(s.Undecided))
	for i, u := range s.Undecided {
		locations[i] = u.At
	}
	blocks, err := s.readBlocks(locations)
	if err != nil && (!disk.Unreadable(err) || slices.Contains(blocks, nil)) {
		return err
	}
	durable.Pending = stranded
	var readable []undecided
	for i, u := range s.Undecided {
		if blocks[i] == nil {
			doubt = max(doubt, u.Proposal.Height)
			s.lostPending = append(s.lostPending, u.Proposal)
			continue
		}
		readable = append(readable, u)
		if u.Proposal.Height >= next {
			durable.Pending = append(durable.Pending, blocks[i])
		}
	}
	s.Undecided = readable

	top := s.Top.Tip
	knowsTip := top.Height < next || slices.ContainsFunc(durable.Pending, func(b *ledger.Block) bool { return !top.Above(b.Tip()) })
	if doubt > top.Height || !knowsTip {
		if err := s.refuseIfUnread(); err != nil {
			return err
		}
		s.logger.Warn("a block that this node may have voted for is lost, so it will not speak for its old seats")
		s.HardState = nil
	}
	return nil
}

// readStranded returns committed blocks from next up, which the core cannot replay because
// there is a hole below them. If they are too many, it returns the highest.
func (s *Store) readStranded(next ledger.Height) ([]*ledger.Block, error) {
	var parts [][]*ledger.Block
	room := maxStartBytes
	for _, held := range slices.Backward(s.Held) {
		for rest := (Range{Low: max(held.Low, next), High: held.High}); rest.Len() > 0 && room > 0; {
			part, err := s.readDown(rest, startReadSize)
			if err != nil {
				return nil, err
			}
			rest.High -= ledger.Height(len(part.blocks))
			blocks := slices.DeleteFunc(part.blocks, func(b *ledger.Block) bool { return b == nil })
			for _, b := range blocks {
				room -= ledger.Size(b)
			}
			parts = append(parts, blocks)
		}
	}
	slices.Reverse(parts)
	return slices.Concat(parts...), nil
}

// begin starts a new segment, so that no tail is ever cut off or written over,
// and saves the catalog, so that the next start judges any damage the same way.
func (s *Store) begin(found *survey, next ledger.Height) error {
	for j := range disk.Journals {
		s.pool.NumberAfter(j, s.Cursors[j].Segment.Number)
	}
	for _, id := range found.segments {
		s.pool.NumberAfter(id.Journal, id.Number)
	}
	first, err := s.pool.New(disk.LiveJournal)
	if err != nil {
		return err
	}
	resume := func(j disk.JournalID) journal {
		return journal{tally: s.Cursors[j].Tally, synced: s.Cursors[j].Tally.Records}
	}
	s.fill = resume(disk.FillJournal)
	w := &writer{store: s, journal: resume(disk.LiveJournal), hardState: s.HardState, next: next, era: s.Top.Tip.Round.Generation.Era()}
	w.journal.Roll(first)
	w.remind()
	if err = w.sync(nil); err == nil {
		err = s.file()
	}
	if err != nil {
		w.journal.Close()
		return err
	}
	s.tasks.Go(w.run)
	s.tasks.Go(s.keepFiling)
	s.tasks.Go(s.keepSaving)
	s.tasks.Go(func() { _ = s.failure.Note(s.pool.PrepareSpares(s.closing)) })
	return nil
}
