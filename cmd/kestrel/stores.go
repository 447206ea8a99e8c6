package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/auditwatch"
	"example.com/kestrel/internal/longaudit"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// longBundleBytes is the size above which a bundle is taken for a copy of the log, which an audit does not hold in memory.
const longBundleBytes = 32 << 20

// stores is the sources that hold much of the log. An audit reads them last, and only as far as it needs.
type stores struct {
	genesis     *ledger.Genesis
	nodeTimeout time.Duration // 0 is no limit
	all         []*longaudit.Store
}

// take leaves a store to the audit, if this is one, and otherwise reads it whole.
func (s *sources) take(store *longaudit.Store) error {
	s.found++
	if s.stores == nil {
		return store.Read(nil, s.add)
	}
	s.stores.all = append(s.stores.all, store)
	return nil
}

func (s *sources) takeArchive(address string) error {
	if s.orphans == nil {
		return s.take(s.archiveStore(address))
	}
	s.found++
	return s.orphans.AddArchive(s.cmd.Context(), address)
}

// asRecords returns a visitor that hands each the records of some evidence.
func (s *sources) asRecords(each func(audit.Record) error) func(*blockstore.Evidence) error {
	return func(e *blockstore.Evidence) error {
		for _, r := range e.Records() {
			if err := each(r); err != nil {
				return err
			}
		}
		return s.cmd.Context().Err()
	}
}

func (s *sources) folderStore(dir string) *longaudit.Store {
	return &longaudit.Store{Name: dir, Read: func(part *blockstore.Selection, each func(audit.Record) error) error {
		return cli.Exit(cli.ExitUsage, blockstore.ReadClaimed(dir, s.log, part, s.asRecords(each)))
	}}
}

// bundleStore reads the whole file for any part, since a bundle has no index.
func (s *sources) bundleStore(path string) *longaudit.Store {
	return &longaudit.Store{Name: path, Read: func(part *blockstore.Selection, each func(audit.Record) error) error {
		file, err := os.Open(path)
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		defer file.Close()
		return cli.Exit(cli.ExitUsage, s.readBundle(path, file, func(r audit.Record) error {
			if part != nil && part.Head && r.Commit != nil { // the published lineage has no blocks, and so needs no head
				return errors.ErrUnsupported
			}
			return each(r)
		}))
	}}
}

// copyStore reads the folder of an audit that follows.
func (s *sources) copyStore(dir string) *longaudit.Store {
	return &longaudit.Store{Name: dir, Read: func(part *blockstore.Selection, each func(audit.Record) error) error {
		return auditwatch.Bundles(dir, part, func(path string) error { return s.bundleStore(path).Read(nil, each) })
	}}
}

// archiveStore needs no right to the outlines, which hold hashes of patients' keys.
func (s *sources) archiveStore(address string) *longaudit.Store {
	s.noteEntries(address, recovery.ArchiveEntries)
	told := false
	return &longaudit.Store{Name: address, Read: func(part *blockstore.Selection, each func(audit.Record) error) (err error) {
		if part == nil {
			err = archive.ReadEvidence(s.cmd.Context(), address, s.log, s.asRecords(each))
		} else {
			err = archive.ReadSelection(s.cmd.Context(), address, s.stores.genesis, part, s.asRecords(each))
		}
		if !errors.Is(err, archive.ErrOutlinesUnread) {
			return err
		} else if !told {
			cli.Progress(s.cmd, "passed over part of %s: %v", address, err)
		}
		told = true
		return nil
	}}
}

func (s *sources) nodeStore(name, node string) *longaudit.Store {
	s.noteNode(name, node)
	return &longaudit.Store{Name: name, Live: true, Read: func(part *blockstore.Selection, each func(audit.Record) error) error {
		return withExitCode(s.readNode(name, node, part, each))
	}}
}

func (s *sources) readNode(name, node string, part *blockstore.Selection, each func(audit.Record) error) error {
	profile, err := s.flags.profile()
	if err != nil {
		return err
	}
	if strings.Contains(node, ":") {
		profile.Addresses = append(profile.Addresses, node)
		profile.CacheFile = ""
	}
	c, err := client.Dial(s.cmd.Context(), profile, s.flags.options)
	if err != nil {
		return err
	}
	defer c.Close()
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(s.copyEvidence(c, node, part, w)) }()
	if s.stores != nil && s.stores.nodeTimeout > 0 {
		limit := s.stores.nodeTimeout
		timer := time.AfterFunc(limit, func() { w.CloseWithError(fmt.Errorf("it has not ended after %v: see --source-timeout", limit)) })
		defer timer.Stop()
	}
	return s.readBundle(name, r, each)
}

func (s *sources) copyEvidence(c *client.Client, node string, part *blockstore.Selection, w io.Writer) error {
	if part == nil {
		return c.Evidence(s.cmd.Context(), node, w)
	}
	asked := client.EvidencePart{Head: part.Head}
	for _, run := range part.Heights {
		asked.Heights = append(asked.Heights, [2]ledger.Height{run.Low, run.High})
	}
	return c.PartOfEvidence(s.cmd.Context(), node, asked, w)
}
