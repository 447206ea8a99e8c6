package disclosure

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A Saved is the records in a node's data folder, for a tool to read. The node may be running. No signature is checked.
type Saved struct {
	store *store
	sizes map[string]int64
}

// OpenSaved fails if the folder has no records.
func OpenSaved(dataDir string) (*Saved, error) {
	return openSaved(disk.Folder{FS: vfs.NewReadOnly(vfs.OS{}), Dir: dataDir})
}

func openSaved(folder disk.Folder) (*Saved, error) {
	sizes, err := folder.List(Folder)
	if err == nil && len(sizes) == 0 {
		err = fmt.Errorf("%s has no records of access: name a node's data_dir", folder.Dir)
	}
	return &Saved{&store{folder: folder, readOnly: true}, sizes}, err
}

// Unsigned reports whether the node has noted events that it has yet to sign, as after a crash. Its next start signs them.
func (s *Saved) Unsigned() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.sizes)), func(base string) bool { return strings.HasPrefix(base, notesPrefix) })
}

// eachFile passes the batches of each file to visit. An imported batch takes the place of the batch that carries it.
func (s *Saved) eachFile(visit func([]*batch) error) error {
	for _, base := range slices.Sorted(maps.Keys(s.sizes)) {
		if _, _, ok := parseFileName(base); !ok {
			continue
		}
		batches, err := s.store.read(filepath.Join(Folder, base), 0, int(s.sizes[base]))
		if err != nil {
			return err
		}
		for i, b := range batches {
			if b.Late != nil {
				batches[i] = &b.Late.batch
			}
		}
		if err := visit(batches); err != nil {
			return err
		}
	}
	return nil
}

// EachLine passes on a line for every event, one node after another. An acceptor's folder has every node's.
func (s *Saved) EachLine(visit func(*Line) error) error {
	return s.eachFile(func(batches []*batch) error {
		for _, b := range batches {
			for _, l := range addUp(b.lines()) {
				if err := visit(&l); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// EachPage passes on the encoded batches that the named node signed, a file at a time.
func (s *Saved) EachPage(node string, visit func(batches [][]byte) error) error {
	return s.eachFile(func(batches []*batch) error {
		var page [][]byte
		for _, b := range batches {
			if b.Node.Name == node {
				page = append(page, ledger.Marshal(b))
			}
		}
		if len(page) == 0 {
			return nil
		}
		return visit(page)
	})
}
