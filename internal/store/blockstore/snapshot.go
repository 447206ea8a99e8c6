package blockstore

import (
	"encoding/hex"
	"maps"
	"path"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A snapshot is a file for each chunk, named by its hash, and a file that lists them. A chunk is written
// once, by a task of its own and with a sync of its own, so a vote is never queued behind more than one.

func chunkFile(hash ledger.Hash) string { return path.Join(chunksDir, hex.EncodeToString(hash[:])) }

// keepSaving writes chunks and snapshots as they are offered.
func (s *Store) keepSaving() {
	for {
		select {
		case <-s.offered:
		case <-s.closing:
			return
		}
		if s.failure.Err() != nil || s.failure.Note(s.saveSnapshot()) != nil || s.failure.Note(s.saveUpcoming()) != nil {
			return
		}
	}
}

// saveSnapshot makes the newest snapshot durable, unless it is already.
func (s *Store) saveSnapshot() error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	s.mu.Lock()
	snapshot := s.snapshot
	s.mu.Unlock()
	if snapshot == s.savedSnapshot {
		return nil
	}
	if err := s.writeSnapshot(snapshot); err != nil {
		return err
	}
	s.savedSnapshot = snapshot
	s.mu.Lock()
	defer s.mu.Unlock()
	s.start = snapshot.Height
	return nil
}

func (s *Store) writeSnapshot(snapshot *state.Snapshot) error {
	if err := s.writeChunks(snapshot.Chunks); err != nil {
		return err
	}
	if err := s.folder.FS.SyncDir(s.folder.Path(chunksDir)); err != nil {
		return err
	}
	return disk.ReplaceItems(s.folder, snapshotFile, snapshot.With(nil))
}

// writeChunks writes and syncs those that have no sound file yet. It does not sync their names.
func (s *Store) writeChunks(chunks []state.Chunk) error {
	for _, chunk := range chunks {
		name := chunkFile(chunk.Hash)
		if s.chunkFiles[name] {
			continue
		}
		if err := s.folder.Remove(name); err != nil {
			return err
		}
		if err := s.folder.Create(name, chunk.Data); err != nil {
			return err
		}
		s.chunkFiles[name] = true
	}
	return nil
}

// saveUpcoming writes the chunks that the next snapshot is likely to have, and deletes those that no snapshot needs.
func (s *Store) saveUpcoming() error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	s.mu.Lock()
	upcoming := s.upcoming
	newest := s.snapshot
	s.mu.Unlock()
	needed := map[string]bool{}
	for _, chunk := range slices.Concat(s.savedSnapshot.Held(), newest.Held(), upcoming) {
		needed[chunkFile(chunk.Hash)] = true
	}
	files, err := s.folder.List(chunksDir)
	if err != nil {
		return err
	}
	for _, base := range slices.Sorted(maps.Keys(files)) {
		name := path.Join(chunksDir, base)
		if needed[name] {
			continue
		}
		delete(s.chunkFiles, name)
		if err := s.folder.Remove(name); err != nil {
			return err
		}
	}
	return s.writeChunks(upcoming)
}

// readSnapshot returns nil if the snapshot, or any chunk of it, is missing or damaged.
func (s *Store) readSnapshot() (*state.Snapshot, error) {
	snapshot, err := disk.ReadItem[state.Snapshot](s.folder, snapshotFile)
	if snapshot == nil {
		return nil, err
	}
	for i := range snapshot.Chunks {
		chunk := &snapshot.Chunks[i]
		chunk.Data, err = s.readChunk(chunk.Hash)
		if chunk.Data == nil {
			return nil, err
		}
	}
	return snapshot, nil
}

// readChunk returns nil if the chunk is missing or damaged, and then it is written again when it is next needed.
func (s *Store) readChunk(hash ledger.Hash) ([]byte, error) {
	name := chunkFile(hash)
	data, err := s.folder.Read(name, 0, 0, disk.ToEnd)
	if disk.Unreadable(err) {
		delete(s.chunkFiles, name)
	}
	if err != nil {
		return nil, err
	}
	if state.NewChunk(data).Hash != hash {
		s.logger.Warn("damage found on the disk", "what", name)
		delete(s.chunkFiles, name)
		return nil, nil
	}
	s.chunkFiles[name] = true
	return data, nil
}

// mendSnapshot writes again whatever is damaged of the saved snapshot, which is also in memory.
func (s *Store) mendSnapshot() error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	if s.savedSnapshot == nil {
		return nil
	}
	list, err := disk.ReadItem[state.Snapshot](s.folder, snapshotFile)
	if disk.UnlessUnreadable(err) != nil {
		return err
	}
	sound := list != nil
	if !sound {
		s.logger.Warn("damage found on the disk", "what", snapshotFile)
	}
	for _, chunk := range s.savedSnapshot.Chunks {
		data, err := s.readChunk(chunk.Hash)
		if disk.UnlessUnreadable(err) != nil {
			return err
		}
		sound = sound && data != nil
	}
	if sound {
		return nil
	}
	return s.writeSnapshot(s.savedSnapshot)
}
