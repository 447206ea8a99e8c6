package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"example.com/kestrel/internal/node/birthmark"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// reachedFile lies outside data_dir, so that it does not go back in time with that. See [paxos.Config.Reached].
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

// notePlaces returns where the node keeps reachedFile. A birthmark lies beside each, and shows whether it has been restored too.
func (n *node) notePlaces() []birthmark.Place {
	return birthmark.Outside(n.config.HomeDir, n.config.DataDir)
}

// lastPlace is for a node that can write nowhere else. Only its birthmark is of use.
func (n *node) lastPlace() birthmark.Place { return birthmark.Place{Dir: n.config.DataDir} }

func (n *node) folderOf(p birthmark.Place) disk.Folder {
	return disk.Folder{FS: vfs.OS{}, Dir: p.Dir, Log: n.lineage.ID()}
}

// keepsReached reports whether the node can ever have a seat, and has a place for the file.
func (n *node) keepsReached() bool { return n.config.Credentials.Seat && n.config.HomeDir != "" }

// A recollection is what a node finds of its notes when it starts.
type recollection struct {
	reached
	copies []string // its birthmarks, if all are copies: the notes may then be as old as data_dir
}

// loadReached returns the latest that was saved, or else the founders.
func (n *node) loadReached() recollection {
	found := recollection{reached: reachedBy(n.lineage.Charter(n.lineage.ID()))}
	if !n.keepsReached() {
		return found
	}
	original := false
	for _, place := range append(n.notePlaces(), n.lastPlace()) {
		saved, err := disk.ReadItem[reached](n.folderOf(place), place.Prefix+reachedFile)
		if saved != nil && found.Round.Less(saved.Round) {
			found.reached = *saved
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.log.Warn("cannot tell whether data_dir is from before the last change of members", "err", err)
		}
		verdict := birthmark.Judge(place.Path())
		original = original || verdict == birthmark.Original
		if verdict == birthmark.Copy {
			found.copies = append(found.copies, place.Path())
		}
	}
	if original {
		found.copies = nil
	}
	if found.copies == nil {
		n.makeBirthmarks()
	}
	return found
}

func (n *node) makeBirthmarks() {
	made := false
	for _, place := range n.notePlaces() {
		made = birthmark.Make(place.Path()) == nil || made
	}
	if made {
		return
	}
	if err := birthmark.Make(n.lastPlace().Path()); err != nil {
		n.log.Error("a copy of this node could not be told from the node: do not restore it from a backup", "err", err)
	}
}

// copyProblems says why a node that has been restored whole stands for no election.
func (n *node) copyProblems() []string {
	acceptors := n.Status().Charter.Acceptors
	if n.reached.copies == nil || acceptors.Has(n.seat) || !slices.Contains(acceptors.Nodes(), n.seat.Node) {
		return nil
	}
	return []string{fmt.Sprintf("%s runs on a copy of its files, which may be from before a change of members, so it waits for another node to lead. "+
		"If every acceptor has only been moved, and none has run since it was copied, delete %q and restart it", n.config.Name, n.reached.copies)}
}

// keepReached saves each change of the groups. It first waits until data_dir has the change, or a power cut would make a true disk look old.
func (n *node) keepReached(ctx context.Context) {
	saved, copied := n.reached.reached, n.reached.copies != nil
	var seen ledger.Round
	for n.keepsReached() {
		moved := n.holder.Head().Moved()
		if charter := n.Status().Charter; charter.Round != seen && saved.Round.Less(charter.Round) {
			seen = charter.Round
			next := reachedBy(charter)
			isLive := copied && charter.Acceptors.Has(n.seat) // that round was opened since this process began
			copied = copied && !isLive
			changed := next.Groups != saved.Groups
			if changed && n.saveReached(ctx, next) {
				saved = next
			}
			if isLive || changed && !copied { // a restore that writes only the files which differ must write these too
				n.makeBirthmarks()
			}
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) saveReached(ctx context.Context, r reached) (saved bool) {
	synced := make(chan struct{})
	n.store.Write(nil, func() { close(synced) })
	select {
	case <-synced:
	case <-ctx.Done():
		return false
	}
	var failures error
	for _, place := range n.notePlaces() {
		err := disk.ReplaceItems(n.folderOf(place), place.Prefix+reachedFile, &r)
		saved, failures = saved || err == nil, errors.Join(failures, err)
	}
	if !saved {
		n.log.Error("cannot note the change of members: do not restore this node's data_dir from an earlier backup", "err", failures)
	}
	return saved
}
