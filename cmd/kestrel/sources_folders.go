package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/auditwatch"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/tools/cli"
)

// nodeStores is the folders of a data folder that its stores read, or that hold no evidence. docs/design/storage.md lists them.
var nodeStores = []string{"access", "blanks", "chunks", "cut-entries", "feeds", "index", "keys", "keys-charts", "keys-copy", "keys-digests", "lost+found", "packs", "scope", "segments"}

// headersSuffix ends the name of each page of headers in a data folder's evidence/.
const headersSuffix = ".proposals"

// readFolder reads the store that a folder is, if it is one, and then everything else in it.
func (s *sources) readFolder(dir string) error {
	switch {
	case s.isArchive(dir):
		return s.readArchive(dir)
	case auditwatch.IsCopy(dir):
		s.note(dir, s.take(s.copyStore(dir)))
		return s.readEntries(dir, auditwatch.IsOwnFile)
	case s.isDataFolder(dir):
		return s.readDataFolder(dir)
	case isKept(dir) && !s.needsRecords:
		s.found++
	}
	found, problems := s.found, len(s.problems)
	err := s.readEntries(dir, func(string) bool { return false })
	if err == nil && s.orphans != nil && !s.inNode && s.found == found && len(s.problems) == problems {
		return errNoEvidence // it may be a disk that is not mounted
	}
	return err
}

// isDataFolder requires more than evidence/lineage.evidence, which anyone who gathers evidence may have.
func (s *sources) isDataFolder(dir string) bool {
	pages, _ := fs.Glob(os.DirFS(dir), "evidence/*"+headersSuffix) // only a bad pattern fails
	if !holds(dir, "catalog") && !holds(dir, "segments") && len(pages) == 0 {
		return false
	}
	return !errors.Is(s.folderStore(dir).Read(&blockstore.Selection{}, func(audit.Record) error { return nil }), blockstore.ErrNoData)
}

func (s *sources) readDataFolder(dir string) (err error) {
	if s.orphans != nil {
		s.found++
		err = s.orphans.AddFolder(dir)
	} else {
		err = s.take(s.folderStore(dir))
		s.noteEntries(dir, recovery.FolderEntries)
	}
	defer func(given, inNode bool) { s.given, s.inNode = given, inNode }(s.given, s.inNode) // a node's own files are not what the user asks about
	s.inNode = true
	const headers = "evidence"
	if holds(dir, headers) {
		err = errors.Join(err, s.readEntries(filepath.Join(dir, headers), func(name string) bool { return strings.HasPrefix(name, charterstore.BundleFile) }))
	}
	return errors.Join(err, s.readEntries(dir, func(name string) bool { return name == headers || slices.Contains(nodeStores, name) }))
}

// readEntries reads a folder's items, but for those that a store has covered.
func (s *sources) readEntries(dir string, covered func(name string) bool) error {
	read := map[string]bool{}
	for again := true; again; {
		again = false
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			if !read[entry.Name()] && !covered(entry.Name()) {
				read[entry.Name()] = true
				again = s.readEntry(dir, entry) || again
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readEntry reads one item of a folder, and reports whether it has vanished. A running client
// replaces its bundle now and then, and a node its other files too, so the folder then has a new one.
func (s *sources) readEntry(dir string, entry fs.DirEntry) (vanished bool) {
	path := filepath.Join(dir, entry.Name())
	if entry.Name() == s.archiveName() { // even if it is a link
		s.note(path, s.readArchive(path))
		return false
	}
	err := s.readPath(path, false)
	if errors.Is(err, fs.ErrNotExist) && entry.Type().IsRegular() && (s.inNode || filepath.Ext(path) == audit.BundleSuffix) {
		return true
	}
	s.note(path, cli.Exit(cli.ExitUsage, err))
	return false
}

// archiveName is that of the folder in which an archive has this log's objects.
func (s *sources) archiveName() string { return hex.EncodeToString(s.log[:]) }

// isArchive reports whether a folder has an archive's objects, unless it is named as another log's.
func (s *sources) isArchive(dir string) bool {
	name := filepath.Base(dir)
	if id, err := hex.DecodeString(name); err == nil && len(id) == len(s.log) {
		return name == s.archiveName()
	}
	return holds(dir, "evidence") && (holds(dir, "marker") || holds(dir, "charters") || holds(dir, "outlines"))
}

// readArchive takes the folder that has the log's objects. The archive's address is that of the folder above.
func (s *sources) readArchive(dir string) error {
	dir, err := filepath.Abs(dir)
	if err == nil && filepath.Base(dir) != s.archiveName() {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return err
	} else if filepath.Base(dir) != s.archiveName() {
		return fmt.Errorf("it has an archive's objects, which can be read only in a folder that is named %s", s.archiveName())
	}
	address := url.URL{Scheme: "file", Path: filepath.ToSlash(filepath.Dir(dir))}
	return s.takeArchive(address.String())
}

// isKept reports whether a folder is a client's or a node's kept folder, or one inside it. Those may be empty.
func isKept(dir string) bool {
	return slices.ContainsFunc([]string{filepath.Clean(dir), filepath.Dir(dir)}, func(dir string) bool {
		return filepath.Base(dir) == kept.NodeFolder || filepath.Ext(dir) == ".kept"
	})
}

func holds(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}
