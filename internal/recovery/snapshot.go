package recovery

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A folder's chunks are of one of its last few checkpoints, and those are about a thousand blocks apart at most.
const (
	checkpointsTried = 4
	blocksSearched   = 1 << 13
)

// rebuiltSnapshots puts snapshots together from the chunks of all the folders, if one has chunks and no sound snapshot.
func (x *index) rebuiltSnapshots() (snapshots []*state.Snapshot, _ error) {
	if !slices.ContainsFunc(x.folders, func(f *folder) bool { return f.found.Snapshot == nil }) {
		return nil, nil
	}
	var chunks []state.Chunk
	var eachFolders [][]state.Chunk // one folder's stray page of keys spoils the pool
	seen := map[ledger.Hash]bool{}  // chunks and checkpoints
	for _, f := range x.allFolders() {
		loose, err := f.LooseChunks()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.dir, err)
		}
		eachFolders = append(eachFolders, loose)
		for _, c := range loose {
			if !seen[c.Hash] {
				chunks = append(chunks, c)
			}
			seen[c.Hash] = true
		}
	}
	if len(chunks) == 0 {
		return nil, nil
	}
	for _, f := range x.folders {
		checkpoints, err := f.lastCheckpoints()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.dir, err)
		}
		for _, b := range checkpoints {
			if seen[b.Hash()] {
				continue
			}
			seen[b.Hash()] = true
			snapshot := state.Rebuild(b, chunks)
			for _, own := range eachFolders {
				if snapshot == nil && len(own) < len(chunks) {
					snapshot = state.Rebuild(b, own)
				}
			}
			if snapshot != nil {
				snapshots = append(snapshots, snapshot)
			}
		}
	}
	return snapshots, nil
}

// lastCheckpoints verifies nothing. A replay does.
func (f *folder) lastCheckpoints() (checkpoints []*state.Block, _ error) {
	top := f.Inventory().Top.Height
	for h := top; h > top-min(top, blocksSearched) && len(checkpoints) < checkpointsTried; h-- {
		b, err := f.ReadBlock(h)
		if errors.Is(err, blockstore.ErrMissing) {
			continue
		} else if err != nil {
			return nil, err
		}
		if opened, err := state.Open(b); err == nil && opened.Checkpoint != nil {
			checkpoints = append(checkpoints, opened)
		}
	}
	return checkpoints, nil
}

// noStart says why no replay has got anywhere.
func (s *Survivors) noStart() error {
	const advice = "Erase nothing. Add the archive, or another node's folder. If there is none, `kestrel orphans --genesis` lists the entries that are left"
	switch {
	case s.Top.Height > 0:
		return fmt.Errorf("the survivors have committed blocks up to position %d, but neither a sound snapshot nor the log's first block, "+
			"so the state that the log would go on from is unknown. %s", s.Top.End(), advice)
	case slices.ContainsFunc(s.allFolders(), func(f *folder) bool { return f.Inventory().Top.Height > 0 }):
		return fmt.Errorf("the survivors end on blocks that cannot be verified, or that an earlier recovery gave up. %s", advice)
	}
	return errors.New("the survivors hold no committed block")
}
