package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// reachedFile lies beside the node's configuration, so that it does not go back in time with data_dir. See [paxos.Config.Reached].
const reachedFile = "reached"

// reached is a committed round whose acceptors or matchmakers are other nodes than those that this node knew before it.
type reached struct {
	Round  ledger.Round
	Groups ledger.Hash
}

func (r *reached) Code(c *ledger.Codec) {
	r.Round.Code(c)
	r.Groups.Code(c)
}

func reachedBy(charter *ledger.Charter) reached {
	var keys []byte
	for _, group := range []ledger.Group{charter.Acceptors, charter.Matchmakers()} {
		for _, node := range append(group.Nodes(), ledger.Key{}) {
			keys = append(keys, node[:]...)
		}
	}
	return reached{charter.Round, sha256.Sum256(keys)}
}

func (n *node) homeFolder() disk.Folder {
	return disk.Folder{FS: vfs.OS{}, Dir: n.config.HomeDir, Log: n.lineage.ID()}
}

// keepsReached reports whether the node can ever have a seat, and has a place for the file.
func (n *node) keepsReached() bool { return n.config.Credentials.Seat && n.config.HomeDir != "" }

// loadReached returns what was saved, or else the founders.
func (n *node) loadReached() reached {
	if n.keepsReached() {
		saved, err := disk.ReadItem[reached](n.homeFolder(), reachedFile)
		if saved != nil {
			return *saved
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.log.Warn("cannot tell whether data_dir is from before the last change of members", "err", err)
		}
	}
	return reachedBy(n.lineage.Charter(n.lineage.ID()))
}

// keepReached saves each change of the groups. It first waits until data_dir has the change, or a power cut would make a true disk look old.
func (n *node) keepReached(ctx context.Context) {
	saved := n.reached
	var seen ledger.Round
	for n.keepsReached() {
		moved := n.holder.Head().Moved()
		if charter := n.Status().Charter; charter.Round != seen && saved.Round.Less(charter.Round) {
			seen = charter.Round
			if next := reachedBy(charter); next.Groups != saved.Groups && n.saveReached(ctx, next) {
				saved = next
			}
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) saveReached(ctx context.Context, r reached) bool {
	synced := make(chan struct{})
	n.store.Write(nil, func() { close(synced) })
	select {
	case <-synced:
	case <-ctx.Done():
		return false
	}
	err := disk.ReplaceItems(n.homeFolder(), reachedFile, &r)
	if err != nil {
		n.log.Error("cannot note the change of members: do not restore this node's data_dir from an earlier backup", "err", err)
	}
	return err == nil
}
