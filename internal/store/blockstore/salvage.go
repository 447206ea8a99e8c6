package blockstore

import (
	"bytes"
	"maps"
	"path"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A running node makes a hole of any damage, and a peer fills it. A store that is only read may be the last copy.
// So it reads around damage to what it has twice, or can do without. It mends nothing on the disk.

// Salvaged reports whether any read has gone around damage, of which a running node would make a hole.
func (s *Store) Salvaged() bool { return s.salvaged.Load() }

// JournalCharters returns every charter that the journals still hold, and reads all of them to find out. It is for a store that is only read.
func (s *Store) JournalCharters() ([]*ledger.Charter, error) {
	scanned, err := s.rescan()
	return scanned.charters, err
}

// scanJournals replays the journals from their beginnings, as if the catalog were lost.
func (s *Store) scanJournals() (unfiled, error) {
	scratch := newStore(s.folder.Dir, Options{FS: s.folder.FS, Log: s.folder.Log})
	sizes, err := s.folder.Segments()
	for j := disk.JournalID(0); j < disk.Journals && err == nil; j++ {
		r := replay{store: scratch, journal: j}
		err = r.run(inOrder(sizes))
	}
	return scratch.unfiled, err
}

// reclaim claims again the blocks that the node gave up, while it still ran, for damage to nothing but a place or a certificate.
func (s *Store) reclaim() error {
	var spanned Ranges
	for _, segment := range s.Segments {
		spanned = spanned.With(segment.Heights.Overlap(Range{Low: 1, High: s.Top.Tip.Height}))
	}
	for _, run := range spanned {
		for _, hole := range s.Held.Holes(run) {
			for ; hole.Len() > 0; hole.Low += maxReadBlocks {
				if err := s.reclaimPart(hole.Bottom(maxReadBlocks)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *Store) reclaimPart(hole Range) error {
	places, err := s.places(hole)
	if err != nil {
		return err
	}
	for i, p := range places {
		h := hole.Low + ledger.Height(i)
		if p == nil {
			scanned, err := s.rescan()
			if err != nil {
				return err
			}
			p = scanned.places[h]
		} else if !s.lacksOnlyCertificate(h, p) {
			continue
		}
		if p != nil {
			s.hold(h, p)
			s.salvaged.Store(true)
		}
	}
	return nil
}

// lacksOnlyCertificate is false of a block that retention has dropped, and of one that cannot be read.
func (s *Store) lacksOnlyCertificate(h ledger.Height, p *place) bool {
	retained := func(at location) bool {
		return slices.ContainsFunc(s.Segments, func(segment segment) bool { return segment.ID == at.Segment })
	}
	if !p.certified() || !retained(p.Block) || !retained(p.Commit) {
		return false
	}
	if certificate, err := s.certificateAt(p.Commit, h); certificate != nil || err != nil {
		return false
	}
	blocks, err := s.readBlocks([]location{p.Block})
	return err == nil && blocks[0] != nil && blocks[0].Height == h
}

// salvagePlaces finds in the journals those of the places from low up that the index has lost.
func (s *Store) salvagePlaces(low ledger.Height, places []*place) error {
	held := s.Inventory().Held
	for i := range places {
		h := low + ledger.Height(i)
		if places[i] != nil || !held.Has(h) {
			continue
		}
		scanned, err := s.rescan()
		if err != nil {
			return err
		}
		places[i] = scanned.places[h]
		if places[i] != nil {
			s.salvaged.Store(true)
		}
	}
	return nil
}

// salvageCertificate returns the evidence's copy of a certificate that is damaged. If there is none, the block
// counts from then on as having no certificate of its own, so that a read goes on to the next, which commits it too.
func (s *Store) salvageCertificate(h ledger.Height, block location) (*ledger.Certificate, error) {
	s.salvaged.Store(true)
	kept, err := s.readCertificates(Range{Low: h, High: h})
	if err != nil {
		return nil, err
	} else if len(kept) > 0 {
		return &kept[0], nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfiled.places[h] = &place{Block: block}
	return nil, nil
}

// LooseChunks returns every sound chunk in the folder, whatever snapshot it is of. Those that a damaged list still names are in its order.
func (s *Store) LooseChunks() (chunks []state.Chunk, _ error) {
	files, err := s.folder.List(chunksDir)
	if err != nil {
		return nil, err
	}
	list, err := s.folder.Read(snapshotFile, 0, 0, disk.ToEnd)
	if err != nil {
		return nil, err
	}
	listedAt := map[ledger.Hash]int{}
	for _, base := range slices.Sorted(maps.Keys(files)) {
		name := path.Join(chunksDir, base)
		data, err := s.folder.Read(name, 0, 0, disk.ToEnd)
		if err != nil {
			return nil, err
		}
		if chunk := state.NewChunk(data); len(data) > 0 && chunkFile(chunk.Hash) == name {
			chunks = append(chunks, chunk)
			listedAt[chunk.Hash] = bytes.Index(list, chunk.Hash[:])
		}
	}
	slices.SortStableFunc(chunks, func(a, b state.Chunk) int { return listedAt[a.Hash] - listedAt[b.Hash] })
	return chunks, nil
}

// LostPending returns the proposals of the undecided blocks that were found damaged when the store was opened.
func (s *Store) LostPending() []ledger.Proposal { return s.lostPending }
