package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

func init() {
	cluster := dev.Options{Retain: 1 << 20, Archive: ownArchive, Copies: 1} // no second store makes up for the first
	register(Attack{
		Name:    "archive",
		Story:   "an acceptor fills the archive's folder with links to /dev/zero, pipes and huge files, and signs that they are segments",
		Cluster: cluster,
		Play:    func(ctx context.Context, s *Scene) error { return playArchive(ctx, s, true) },
		WithoutFix: []plant.Edit{
			{File: "internal/archive/archive.go", Old: "Evidence: 32 << 20", New: "Evidence: 1 << 30"},
		},
	})
	register(Attack{
		Name:    "attestation",
		Story:   "an acceptor uploads nothing, and signs that every block is in the archive",
		Cluster: cluster,
		Play:    func(ctx context.Context, s *Scene) error { return playArchive(ctx, s, false) },
		WithoutFix: []plant.Edit{
			{File: "internal/custody/archivers.go", Old: "return len(a.acceptors) == 1 && ", New: "return true || "},
		},
	})
}

const (
	lieFor   = 6 * time.Second
	lieEvery = 100 * time.Millisecond

	// An honest node of this cluster needs a fraction of a trap's size.
	trapBytes = 512 << 20
)

// A vandal is an acceptor that can write to the archive, as every node can.
type vandal struct {
	*liar.Rogue
	config  *config.Node
	archive *archive.Archive
	marker  ledger.Hash
}

func playArchive(ctx context.Context, s *Scene, traps bool) error {
	v := new(vandal)
	node, err := s.Node("n5")
	if err == nil {
		v.config, err = config.Load(node.Config)
	}
	if err == nil {
		v.archive, err = archive.Open(v.config.Archive, v.config.Genesis.ID())
	}
	if err == nil {
		v.Rogue, err = s.Corrupt(ctx, "n5")
	}
	if err == nil {
		v.marker, err = v.archive.Marker(ctx)
	}
	for until := time.Now().Add(lieFor); err == nil && time.Now().Before(until); time.Sleep(lieEvery) {
		err = v.lie(traps)
	}
	if err != nil {
		return err
	}
	target := v.Status().Committed.Height
	for until := time.Now().Add(HarmTimeout); v.Status().Membership.KeepFrom <= target; time.Sleep(lieEvery) {
		if err := v.lie(traps); err != nil {
			return err
		} else if time.Now().After(until) {
			s.Harm("the archive has stopped at block %d of %d", v.Status().Membership.KeepFrom, target)
			return nil
		}
	}
	if err := v.checkMemory(s); err != nil {
		return err
	}
	reader := archive.NewReader(v.archive, ledger.NewLineage(v.config.Genesis))
	reader.NeedsEvidence = true
	for next := ledger.Height(1); next <= target; {
		span, err := reader.Read(ctx, next, trapBytes)
		if err != nil {
			s.Harm("the nodes need no longer keep block %d, and %v", next, err)
			return nil
		}
		next = span.Certificate.Tip.Height + 1
	}
	s.Say("the archive has all %d blocks", target)
	return nil
}

// lie signs that all the blocks from KeepFrom are in one segment, and perhaps leaves traps under that name and others.
func (v *vandal) lie(traps bool) error {
	status := v.Status()
	claim := falseClaim{Attestation: ledger.Attestation{
		Marker: v.marker, First: status.Membership.KeepFrom, Tip: status.Committed.Tip(), Through: status.Committed.Height, Bytes: trapBytes,
	}}
	claim.Object[0] = byte(claim.Through % 3)
	if traps && claim.First <= claim.Through {
		if err := errors.Join(v.setTraps(claim.First, claim.Through), v.setTraps(claim.First, claim.First)); err != nil {
			return err
		}
	}
	claim.send(v.Rogue)
	return nil
}

func (v *vandal) setTraps(low, high ledger.Height) error {
	log := v.config.Genesis.ID()
	dir := fmt.Sprintf("%s/%x/evidence/000000/%03d/%03d", strings.TrimPrefix(v.config.Archive, "file://"), log[:], high/1e6, high/1e3%1e3)
	path := func(i byte) string {
		hash := ledger.Hash{i}
		return filepath.Join(dir, fmt.Sprintf("%03d-%d-0-%d-%x", high%1e3, low, trapBytes, hash[:]))
	}
	if _, err := os.Lstat(path(0)); err == nil {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o700), os.Symlink("/dev/zero", path(0)), syscall.Mkfifo(path(1), 0o600),
		os.WriteFile(path(2), nil, 0o600), os.Truncate(path(2), trapBytes))
}

func (v *vandal) checkMemory(s *Scene) error {
	nodes, err := s.Nodes()
	for _, node := range nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)) // one that has ended is reported later
		_, line, _ := strings.Cut(string(status), "VmHWM:")
		var kib int
		if _, err := fmt.Sscan(line, &kib); err == nil && kib<<10 > trapBytes {
			s.Harm("%s has used %d MiB of memory", node.Name, kib>>10)
		}
	}
	return err
}

// A falseClaim is a notice of attestations, from a node that says it is ready, with one claim that has one signature.
type falseClaim struct {
	ledger.Attestation
	by        ledger.Key
	signature ledger.Signature
}

// send signs the claim, and tells the other acceptors.
func (f *falseClaim) send(rogue *liar.Rogue) {
	f.by = rogue.Seat.Node
	f.signature = f.Sign(rogue.Config.Genesis.ID(), rogue.Config.Credentials.PrivateKey)
	for _, node := range rogue.Status().Charter.Acceptors.Nodes() {
		if node != f.by {
			rogue.Network.Send(node, peer.Attestations, ledger.Marshal(f))
		}
	}
}

func (f *falseClaim) Code(c *ledger.Codec) {
	one := []byte{0, 0, 0, 1}
	c.Bool(new(true))
	c.Fixed(one)
	f.Attestation.Code(c)
	c.Fixed(one)
	f.by.Code(c)
	f.signature.Code(c)
	c.Bool(new(false)) // it sends no certificate
}
