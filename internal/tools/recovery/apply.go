package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/storage/disk/vfs"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// An Outcome says what applying a plan did to a data folder.
type Outcome struct {
	Already  bool   `json:"already"`   // it was in the plan's era, and is untouched
	Seated   bool   `json:"seated"`    // the node has its seat in the recovery
	SetAside string `json:"set_aside"` // where its old contents are, unless they were kept in place
}

// Apply brings a stopped node's data folder to the plan's base. It may be
// repeated, and must be if it is interrupted.
func (p *Plan) Apply(genesis *ledger.Genesis, node ledger.Key, dir string) (Outcome, error) {
	if err := p.check(genesis); err != nil {
		return Outcome{}, fmt.Errorf("the recovery is damaged, or of another log: %w", err)
	}
	s, disk, err := store.Open(dir, storeOptions(genesis.ID()))
	if err != nil {
		return Outcome{}, err
	}
	if disk.Era() >= p.Era() {
		return Outcome{Already: true}, s.Close()
	}
	// A disk with no hard state gets no seat. It may have had this seat before, and lost the record of what it signed.
	_, named := p.Recovery.Signed.Matchmakers.SeatOf(node)
	outcome := Outcome{Seated: named && disk.HardState != nil}
	if !p.extends(s.Inventory()) {
		if err := s.Close(); err != nil {
			return Outcome{}, err
		}
		if outcome.SetAside, err = setAside(filepath.Clean(dir), p.Era()); err != nil {
			return Outcome{}, err
		}
		if s, _, err = store.Open(dir, storeOptions(genesis.ID())); err != nil {
			return outcome, err
		}
	}
	// The hard state comes last, so the old seats are given up in the step that takes the new one.
	writes := append(p.writesAbove(s.Inventory().Top.Height), paxos.Write{HardState: p.Recovery.HardState(node, outcome.Seated)})
	synced := make(chan struct{})
	s.Write(writes, func() { close(synced) })
	select {
	case err = <-s.Failed():
	case <-synced:
	}
	return outcome, errors.Join(err, s.Close())
}

// extends reports whether all that a disk has committed is shown to be on the kept branch.
func (p *Plan) extends(disk store.Inventory) bool {
	if disk.Top.Height == 0 {
		return true
	}
	whole := len(disk.Proven.Holes(store.Range{Low: 1, High: disk.Top.Height})) == 0 // a hole can hide a change of branch
	return whole && slices.ContainsFunc(p.Spans, func(span ledger.Span) bool {
		return slices.ContainsFunc(span.Blocks, func(b *ledger.Block) bool { return b.Tip() == disk.Top || b.Parent == disk.Top.Hash })
	})
}

// writesAbove returns what the core would have written on its way from a height to the base.
func (p *Plan) writesAbove(height ledger.Height) (writes []paxos.Write) {
	for _, c := range p.Charters {
		writes = append(writes, paxos.Write{Charter: c})
	}
	for _, span := range p.Spans {
		span.Blocks = slices.DeleteFunc(slices.Clone(span.Blocks), func(b *ledger.Block) bool { return b.Height <= height })
		if len(span.Blocks) == 0 {
			continue
		}
		for _, b := range span.Blocks {
			writes = append(writes, paxos.Write{Block: b})
		}
		writes = append(writes, paxos.Write{Commit: &span})
		if p.Snapshot != nil && span.Blocks[0].Height == p.Snapshot.Height {
			writes = append(writes, paxos.Write{Snapshot: p.Snapshot})
		}
	}
	return writes
}

// setAside renames a data folder, durably, to a name that nothing has.
func setAside(dir string, era uint64) (string, error) {
	aside := fmt.Sprintf("%s.before-recovery-%d", dir, era)
	for again := 2; exists(aside); again++ {
		aside = fmt.Sprintf("%s.before-recovery-%d.%d", dir, era, again)
	}
	if err := os.Rename(dir, aside); err != nil {
		return "", fmt.Errorf("setting the data folder aside: %w; if it is a mount point, move its files to a folder inside it, and point data_dir there", err)
	}
	return aside, vfs.OS{}.SyncDir(filepath.Dir(dir))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
