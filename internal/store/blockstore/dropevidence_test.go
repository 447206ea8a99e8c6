package blockstore

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// madeUp returns a chain of unsigned proposals, with a certificate for each. A store checks no signature.
func madeUp(heights Range) *Evidence {
	e := new(Evidence)
	var p ledger.Proposal
	for h := heights.Low; h <= heights.High; h++ {
		p.Height, p.Parent = h, p.Hash()
		e.Proposals = append(e.Proposals, p)
		e.Certificates = append(e.Certificates, ledger.Certificate{Tip: p.Tip()})
	}
	return e
}

const farPage = 1000 * pageHeights

// startFar stands in for a snapshot that is above all the evidence.
func (r *rig) startFar() *rig {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.start = 2 * farPage
	return r
}

func TestDroppedEvidenceLeavesNoFileAndACrashLeavesNoDamage(t *testing.T) {
	all, rest := Range{Low: farPage - 20, High: farPage + 20}, Range{Low: farPage + 10, High: farPage + 20}
	fs := vfs.NewMem()
	r := openRig(t, newLog(1), fs).startFar()
	check(t, errors.Join(r.FillEvidence(madeUp(Range{Low: 1, High: 5})), r.FillEvidence(madeUp(Range{Low: farPage, High: all.High}))))
	r.settle()
	crashes := fs.CrashesDuring(func() { check(t, r.DropEvidence(Range{Low: 1, High: rest.Low - 2})) })
	for _, crashed := range append(crashes, fs.Crash(keepAll)) {
		r := openRig(t, r.log, crashed).startFar()
		claimed := r.Inventory().Proven
		check(t, r.Check())
		r.wantProven(claimed...)
		check(t, r.DropEvidence(Range{Low: 1, High: rest.Low - 1}))
		r = r.reopen()
		r.wantProven(rest)
		if e := must(r.Evidence(all)); len(e.Certificates) > rest.Len() || len(must(r.Evidence(rest)).Proposals) != rest.Len() {
			t.Errorf("%d proposals and %d certificates are left", len(e.Proposals), len(e.Certificates))
		}
		for name := range files(r.fs) {
			if strings.Contains(name, "/0000000000.") {
				t.Errorf("%s is left", name)
			}
		}
	}
}

func TestTheEvidenceOfABlockThatIsHeldIsNotDropped(t *testing.T) {
	r := openRig(t, newLog(10), vfs.NewMem()).startFar()
	check(t, r.FillEvidence(chainOf(r.log, 1, 5).Evidence()))
	r.commit(6, 10)
	check(t, r.DropEvidence(Range{Low: 1, High: 9}))
	r.wantProven(Range{Low: 6, High: 10})
	r.wantReadable(6, 10)
}

func TestAScrubPassesOverPagesThatAreNotHere(t *testing.T) {
	r := openRig(t, newLog(1), vfs.NewMem())
	low, high := madeUp(Range{Low: 1, High: 5}), Range{Low: farPage, High: farPage + 5}
	check(t, errors.Join(r.FillEvidence(low), r.FillEvidence(madeUp(high))))
	rot(t, r.fs, r.proposals.file(0), ledger.Marshal(&low.Proposals[4]))
	steps := 0
	for next := high.High; next > 0; steps++ {
		var err error
		next, _, err = r.Scrub(next, 1<<20)
		if check(t, err); steps > 2*pageHeights/MaxEvidenceBlocks {
			t.Fatalf("after %d steps it is at block %d", steps, next)
		}
	}
	r.wantProven(Range{Low: 1, High: 4}, high)
}

func TestPunchingFreesJustTheGivenSlots(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux frees part of a file")
	}
	proposals := table[ledger.Proposal, *ledger.Proposal]{disk.Folder{FS: vfs.OS{}, Dir: t.TempDir()}, ".", "proposals"}
	all, punched := Range{Low: 1, High: 100}, Range{Low: 3, High: 90}
	values := map[ledger.Height]*ledger.Proposal{}
	for _, p := range madeUp(all).Proposals {
		values[p.Height] = &p
	}
	check(t, proposals.write(values))
	proposals.punch(punched)
	for i, p := range must(proposals.read(all)) {
		if h := all.Low + ledger.Height(i); (p == nil) != punched.Has(h) {
			t.Errorf("slot %d holds %v", h, p)
		}
	}
}
