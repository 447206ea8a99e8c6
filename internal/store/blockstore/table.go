package blockstore

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// pageHeights is how many heights share a file of a table.
const pageHeights = 1 << 16

// A page numbers the files of a table.
type page uint64

func pageOf(h ledger.Height) page { return page(h / pageHeights) }

func (p page) heights() Range {
	return Range{Low: max(1, ledger.Height(p)*pageHeights), High: ledger.Height(p+1)*pageHeights - 1}
}

func (p page) file(dir, suffix string) string { return fmt.Sprintf("%s/%010d.%s", dir, p, suffix) }

// A table keeps one value of fixed size for each height, at a place that
// arithmetic gives. So it can be filled in any order, mended in place, and
// read without anything having been loaded.
type table[T any, P ledger.CoderOf[T]] struct {
	folder      disk.Folder
	dir, suffix string
}

func (t table[T, P]) file(p page) string { return p.file(t.dir, t.suffix) }

func (t table[T, P]) slotBytes() int { return ledger.Size(P(new(T))) + disk.ChecksumBytes }

func (t table[T, P]) offset(h ledger.Height) int {
	return disk.LabelBytes + int(h%pageHeights)*t.slotBytes()
}

// seed ties a slot's checksum to its log and height.
func (t table[T, P]) seed(h ledger.Height) uint32 {
	return binary.BigEndian.Uint32(t.folder.Log[:]) ^ uint32(h)
}

// beyond returns the heights of a page that a file of the given size is too short for.
func (t table[T, P]) beyond(p page, size int64) Range {
	slots := max(0, int(size)-disk.LabelBytes) / t.slotBytes()
	return Range{Low: ledger.Height(p)*pageHeights + ledger.Height(slots), High: p.heights().High}
}

// read returns a value for each height, nil where there is none or it is damaged. They may come with a [disk.UnreadableError].
func (t table[T, P]) read(heights Range) (_ []*T, unreadable error) {
	values := make([]*T, heights.Len())
	size := t.slotBytes()
	for h := heights.Low; h <= heights.High; h = pageOf(h).heights().High + 1 {
		part := Range{Low: h, High: min(heights.High, pageOf(h).heights().High)}
		data, err := t.folder.Read(t.file(pageOf(h)), 0, t.offset(h), part.Len()*size)
		if disk.Unreadable(err) {
			unreadable = err
		} else if err != nil {
			return nil, err
		}
		for at := h; len(data) >= size; at, data = at+1, data[size:] {
			if v := new(T); disk.Sealed(data[:size], t.seed(at)) && ledger.Unmarshal(data[:size-disk.ChecksumBytes], P(v)) == nil {
				values[at-heights.Low] = v
			}
		}
	}
	return values, unreadable
}

// write makes the values durable.
func (t table[T, P]) write(values map[ledger.Height]*T) error {
	for heights := slices.Sorted(maps.Keys(values)); len(heights) > 0; {
		p := pageOf(heights[0])
		err := t.folder.Update(t.file(p), func(file vfs.File, _ int64) error {
			for len(heights) > 0 && pageOf(heights[0]) == p {
				var run []byte
				first := heights[0]
				for h := first; len(heights) > 0 && heights[0] == h && pageOf(h) == p; h, heights = h+1, heights[1:] {
					run = disk.Seal(ledger.Append(run, P(values[h])), len(run), t.seed(h))
				}
				if _, err := file.WriteAt(run, int64(t.offset(first))); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
