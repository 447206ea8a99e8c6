package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// Whoever acknowledges an entry has synced its block's certificate first, in a client's or a node's kept folder.
// So the proof that a block was committed may be anywhere but beside the block. What any source proves committed,
// a recovery keeps, or gives up only by the operator's choice. [Orphans] then lists it.

// Evidence is commits and charters from receipts, kept folders and alarms. None has been verified. The zero value is empty.
type Evidence struct {
	// These go by the hash of all their bytes, so that a false copy displaces no true one.
	charters map[ledger.Hash]*ledger.Charter
	commits  map[ledger.Hash]*ledger.Commit
	loose    looseParts
	damaged  map[string]bool // the paths of the bundles of which some could not be read
}

// Add takes one record.
func (e *Evidence) Add(r audit.Record) {
	if e.commits == nil {
		e.charters = map[ledger.Hash]*ledger.Charter{}
		e.commits = map[ledger.Hash]*ledger.Commit{}
	}
	switch {
	case r.Charter != nil:
		e.charters[sha256.Sum256(ledger.Marshal(r.Charter))] = r.Charter
	case kept.IsWhole(r.Commit):
		e.commits[sha256.Sum256(ledger.Marshal(r.Commit))] = r.Commit
		e.loose.addProposals(r.Commit.Proposals)
	case r.Commit != nil:
		e.loose.add(r.Commit)
	}
}

// anchoredBases returns the blocks from which the verified anchored charters go on. The root key has seen a later block committed.
func (e *Evidence) anchoredBases(lineage *ledger.Lineage) (bases []*ledger.Proposal) {
	for _, c := range e.charters {
		if c.Anchor != nil && c.Base.Height > 0 && lineage.Has(c.Link()) {
			bases = append(bases, &c.Base)
		}
	}
	return bases
}

// addBases takes the blocks that the verified charters certify, which are the bases of recoveries.
func (e *Evidence) addBases(lineage *ledger.Lineage) {
	for _, c := range e.charters {
		if len(c.BaseVotes) > 0 && lineage.Has(c.Link()) && lineage.Has(ledger.Link{Hash: c.Base.Charter}) {
			e.Add(audit.Record{Commit: &ledger.Commit{Proposals: []ledger.Proposal{c.Base}, Certificate: *c.BaseCertificate()}})
		}
	}
}

// addFolder takes the commits that a data folder's node had passed on, and those of its alarms.
// It notes damage, and fails at what it cannot read.
func (e *Evidence) addFolder(dir string) error {
	for _, name := range []string{kept.NodeFolder, forkdetector.Folder} {
		if err := e.AddBundles(filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("%s could not all be read: %w. Try again. If that lasts, give a copy of it, with zeros for what cannot be read", dir, err)
		}
	}
	return nil
}

// AddBundles takes the bundles in a folder, which need not exist, and notes those that are damaged.
func (e *Evidence) AddBundles(dir string) error {
	if info, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
		return nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !strings.HasSuffix(entry.Name(), audit.BundleSuffix) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		bundle, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // a running client has put another in its place
			return e.AddBundles(dir)
		} else if err != nil {
			return err
		}
		if skipped, junk := audit.ReadBundle(bytes.NewReader(bundle), e.Add); skipped > 0 || junk != nil {
			if e.damaged == nil {
				e.damaged = map[string]bool{}
			}
			e.damaged[path] = true
		}
	}
	return nil
}

func (e *Evidence) damagedBundles() []string { return slices.Sorted(maps.Keys(e.damaged)) }

// teachEvidence adds to a lineage the charters of some evidence that pass its check, and makes commits of the evidence's loose parts.
func teachEvidence(lineage *ledger.Lineage, all ...*Evidence) {
	var charters []*ledger.Charter
	for _, e := range all {
		charters = slices.AppendSeq(charters, maps.Values(e.charters))
	}
	learn(lineage, charters)
	for _, e := range all {
		for _, commit := range e.loose.join(lineage) {
			e.commits[sha256.Sum256(ledger.Marshal(commit))] = commit
		}
	}
}

// sorted returns the commits, lowest first.
func (e *Evidence) sorted() []*ledger.Commit {
	return slices.SortedFunc(maps.Values(e.commits), func(a, b *ledger.Commit) int {
		return cmp.Compare(a.Certificate.Tip.Height, b.Certificate.Tip.Height)
	})
}

func lastOf(c *ledger.Commit) *ledger.Header { return &c.Proposals[len(c.Proposals)-1].Header }

// gatherEvidence reads the folders' own evidence, and makes the lineage that judges both that and what was given.
func (s *Survivors) gatherEvidence() error {
	for _, f := range s.allFolders() {
		if err := s.held.addFolder(f.dir); err != nil {
			return err
		}
	}
	s.judge = s.lineage.Branch() // the evidence's charters must not change what the folders show
	teachEvidence(s.judge, &s.held, &s.Given)
	s.Given.addBases(s.judge)
	return nil
}

// weighEvidence finds how far the evidence shows the log to have gone, and whether it shows a second branch.
// Only a commit that is shown to be of the branch that the operator has chosen against is not counted. It verifies only those that would change either.
func (s *Survivors) weighEvidence(ctx context.Context, d *Draft) error {
	base := d.Base()
	d.Proved = *base
	var claimed ledger.Position // by the furthest commit that was given and fails its check
	var failure error
	for _, e := range []*Evidence{&s.held, &s.Given} {
		for _, commit := range slices.Backward(e.sorted()) {
			block := lastOf(commit)
			if s.isDealtWith(block, base) {
				continue
			}
			beyond := block.End() > d.Proved.End()
			rival := false
			if beyond || !d.Forked {
				var err error
				if rival, err = s.isRival(ctx, commit, base); err != nil {
					return err
				}
			}
			if !beyond && !rival {
				continue
			}
			err := s.judge.CheckCommit(commit)
			switch {
			case err == nil && rival:
				d.Forked = true
			case err == nil:
				d.Proved = *block
			case beyond && e == &s.Given && block.End() > claimed:
				claimed, failure = block.End(), err
			}
		}
	}
	if err := s.weighAnchors(ctx, d); err != nil {
		return err
	}
	if claimed > d.Proved.End() {
		return fmt.Errorf("the evidence claims that the log went on to position %d, and cannot be verified: %w. "+
			"Add the published lineage. If that source is damaged or of another log, leave it out", claimed, failure)
	}
	for _, tip := range s.Given.loose.headless() {
		if tip.Above(d.Proved.Tip()) && !s.wasGivenUp(tip) {
			return fmt.Errorf("the evidence has votes for block %d, and not its header: get a whole copy of that bundle, or leave it out", tip.Height)
		}
	}
	return nil
}

// weighAnchors is weighEvidence for the blocks that only the root key's word shows to be committed.
func (s *Survivors) weighAnchors(ctx context.Context, d *Draft) error {
	for _, p := range slices.Concat(s.held.anchoredBases(s.judge), s.Given.anchoredBases(s.judge)) {
		if s.isDealtWith(&p.Header, d.Base()) {
			continue
		}
		rival, err := s.isRival(ctx, &ledger.Commit{Proposals: []ledger.Proposal{*p}}, d.Base())
		switch {
		case err != nil:
			return err
		case rival:
			d.Forked = true
		case p.End() > d.Proved.End():
			d.Proved = p.Header
		}
	}
	return nil
}

// isDealtWith reports whether an earlier recovery has kept a block or given it up. One of the base's own era is never dealt with:
// an era that was signed after it may have given it up unknowingly.
func (s *Survivors) isDealtWith(block, base *ledger.Header) bool {
	era, own := block.Round.Generation.Era(), base.Round.Generation.Era()
	return era < own || era > own && (s.wasGivenUp(block.Tip()) || s.judge.Overrider(block) != nil)
}

// isRival reports whether a commit is shown not to be in one log with the base.
func (s *Survivors) isRival(ctx context.Context, commit *ledger.Commit, base *ledger.Header) (bool, error) {
	block := lastOf(commit)
	if *block == *base || s.judge.Charter(block.Charter) == nil {
		return false, nil
	}
	// A later era may have given up the survivors' blocks above the base, so those say nothing of its own.
	later := block.Height > base.Height && block.Round.Generation.Era() > s.last.Round.Generation.Era()
	if later || block.Height > s.last.Height {
		return slices.ContainsFunc(commit.Proposals, func(p ledger.Proposal) bool { return s.judge.Diverge(&p.Header, base) }), nil
	}
	apart, err := s.apart(ctx, block)
	if archive.Unusable(err) { // headers that the store withholds show nothing
		return false, nil
	}
	return apart, err
}
