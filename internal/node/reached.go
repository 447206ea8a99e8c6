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

// dataPlace has only a birthmark. It shows that data_dir has been restored, where no note has survived to say how old that is.
func (n *node) dataPlace() birthmark.Place { return birthmark.Place{Dir: n.config.DataDir} }

func (n *node) folderOf(p birthmark.Place) disk.Folder {
	return disk.Folder{FS: vfs.OS{}, Dir: p.Dir, Log: n.lineage.ID()}
}

// keepsReached reports whether the node can ever have a seat, and has a place for the file.
func (n *node) keepsReached() bool { return n.config.Credentials.Seat && n.config.HomeDir != "" }

// A recollection is what a node finds of its notes when it starts.
type recollection struct {
	reached
	copies []string // the birthmarks that are copies, if no note is an original: those may then be as old as data_dir
	marked bool     // it has made its birthmarks
}

// loadReached returns the latest that was saved, or else the founders.
func (n *node) loadReached() recollection {
	found := recollection{reached: reachedBy(n.lineage.Charter(n.lineage.ID()))}
	if !n.keepsReached() {
		return found
	}
	original := false
	for _, place := range append(n.notePlaces(), n.dataPlace()) {
		saved, err := disk.ReadItem[reached](n.folderOf(place), place.Prefix+reachedFile)
		if saved != nil && found.Round.Less(saved.Round) {
			found.reached = *saved
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.log.Warn("cannot tell whether data_dir is from before the last change of members", "err", err)
		}
		verdict := birthmark.Judge(place.Path())
		original = original || verdict == birthmark.Original && place != n.dataPlace()
		if verdict == birthmark.Copy {
			found.copies = append(found.copies, place.Path())
		}
	}
	if original {
		found.copies = nil
	}
	found.marked = found.copies == nil && n.store.Inventory().Top.Height > 0 // the notes of a machine that is set up anew know nothing yet
	if found.marked {
		n.makeBirthmarks()
	}
	return found
}

func (n *node) makeBirthmarks() {
	for _, place := range n.notePlaces() {
		_ = birthmark.Make(place.Path()) // it may be read-only
	}
	if err := birthmark.Make(n.dataPlace().Path()); err != nil {
		n.log.Error("a copy of data_dir could not be told from it: do not restore it from a backup", "err", err)
	}
}

// copyProblems says why a node that has been restored whole stands for no election.
func (n *node) copyProblems() []string {
	acceptors := n.Status().Charter.Acceptors
	if n.reached.copies == nil || acceptors.Has(n.seat) || !slices.Contains(acceptors.Nodes(), n.seat.Node) {
		return nil
	}
	return []string{fmt.Sprintf("%s: its files are copies or cannot be told from copies, and may be old, so it leaves elections to the others. "+
		"If it has only been moved, and has not run elsewhere since, delete %q and restart it", n.config.Name, n.reached.copies)}
}

// keepReached saves each change of the groups. It first waits until data_dir has the change, or a power cut would make a true disk look old.
func (n *node) keepReached(ctx context.Context) {
	saved, copied, marked := n.reached.reached, n.reached.copies != nil, n.reached.marked
	var seen ledger.Round
	for n.keepsReached() {
		moved := n.holder.Head().Moved()
		if charter := n.Status().Charter; charter.Round != seen && saved.Round.Less(charter.Round) {
			seen = charter.Round
			next := reachedBy(charter)
			copied = copied && !charter.Acceptors.Has(n.seat) // such a round was opened since this process began
			changed := next.Groups != saved.Groups
			if changed && n.saveReached(ctx, next) {
				saved = next
			}
			if !copied && (changed || !marked) { // a restore that writes only the files which differ must write these too
				n.makeBirthmarks()
				marked = true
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
