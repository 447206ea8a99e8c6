package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"example.com/kestrel/internal/store/disk/vfs"
)

// blanksDir holds files of zeros, which become segments. A write into one changes neither its size
// nor its extents, so a sync need not wait for the file system's own journal. Nothing depends on them.
const blanksDir = "blanks"

// MakeBlanks writes about so many bytes of blanks, unless the folder has had segments before.
func (p *Pool) MakeBlanks(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	segments, err := p.folder.List(SegmentsDir)
	if err != nil || len(segments) > 0 {
		return err
	}
	if err := p.folder.FS.MkdirAll(p.folder.Path(blanksDir)); err != nil {
		return err
	}
	zeros := vfs.Aligned(min(p.SegmentBytes, flushBytes))
	for i := 0; int64(i*p.SegmentBytes) < bytes; i++ {
		if err := p.makeBlank(fmt.Sprint(blanksDir, "/", i), zeros); err != nil {
			return fmt.Errorf("preallocating: %w", err)
		}
	}
	return nil
}

func (p *Pool) makeBlank(name string, zeros []byte) error {
	file, err := p.folder.FS.Open(p.folder.Path(name), vfs.Write|vfs.Direct)
	if err != nil {
		return err
	}
	for offset := 0; offset < p.SegmentBytes && err == nil; offset += len(zeros) {
		_, err = file.WriteAt(zeros, int64(offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// takeBlank gives a blank the name of a new segment, if one is left.
func (p *Pool) takeBlank(id SegmentID) error {
	f := p.folder
	blanks, err := f.List(blanksDir)
	for name := range blanks {
		err := f.FS.Rename(f.Path(blanksDir+"/"+name), f.Path(id.File()))
		if errors.Is(err, fs.ErrNotExist) {
			continue // the other journal has just taken it
		} else if err != nil {
			return err
		}
		// After a crash the file must not be a blank too, since it will hold records.
		return errors.Join(f.FS.SyncDir(f.Path(SegmentsDir)), f.FS.SyncDir(f.Path(blanksDir)))
	}
	return err
}
