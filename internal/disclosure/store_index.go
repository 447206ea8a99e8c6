package disclosure

import (
	"path/filepath"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The index says which batches are in the files that no longer grow, so that a start need not read those. It may be lost or stale.

// maxUnindexed is how many such files a start may have to read.
const maxUnindexed = 64

var indexFile = filepath.Join(Folder, "index")

// An indexed is what the index says of one file.
type indexed struct {
	name          string
	size, batches uint64
	last          place
	runs          []savedRun
}

func (x *indexed) Code(c *ledger.Codec) {
	x.last.Code(c)
	c.String(&x.name)
	ledger.Uint64(c, &x.size)
	ledger.Uint64(c, &x.batches)
	ledger.List(c, &x.runs)
}

func (s *store) readIndex() map[string]*indexed {
	items, _, _ := disk.ReadItems[indexed](s.folder, indexFile) // the files that it lacks are read
	index := map[string]*indexed{}
	for _, x := range items {
		index[x.name] = x
	}
	return index
}

func (in *series) addIndexed(x *indexed) {
	f := in.addFile(x.name)
	f.last, f.batches = x.last, int(x.batches) //nolint:gosec // of one small file
	for _, saved := range x.runs {
		for _, numbers := range saved.numbers {
			f.have.add(saved.run, numbers)
			in.have.add(saved.run, numbers)
		}
	}
	in.note(f, int(x.size), nil) //nolint:gosec // likewise
}

func (s *store) saveIndex() error {
	var items []ledger.Coder
	for id, in := range s.series {
		for _, f := range in.files[:max(0, len(in.files)-1)] {
			if f.rotten {
				continue
			}
			x := &indexed{name: f.name, size: uint64(f.size), batches: uint64(f.batches), last: f.last} //nolint:gosec // not negative
			for run, numbers := range f.have {
				x.runs = append(x.runs, savedRun{id, run, numbers})
			}
			items = append(items, x)
		}
	}
	s.unindexed = 0
	return disk.ReplaceItems(s.folder, indexFile, items...)
}

// noteRot has the next start read a file, so that the batches which it has lost are wanted again.
func (s *store) noteRot(id seriesID, name string) {
	_ = s.locked(func() error { // or else the next search tries again
		for _, f := range s.series[id].files {
			if f.name == name && !f.rotten {
				f.rotten = true
				return s.saveIndex()
			}
		}
		return nil
	})
}
