package forkdetector

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// The alarm is kept in the data folder, in the formats that `kestrel audit` and `kestrel verify` read.
const (
	// Folder holds ProofFile, and a bundle for each era that forked.
	Folder = "alarm"
	// ProofFile holds every proof that the node has met.
	ProofFile = "proof.json"
)

func folderOf(dataDir string) string { return filepath.Join(dataDir, Folder) }

// ForkPath returns the file that a node has for as long as a fork halts it in the given era.
func ForkPath(dataDir string, era uint64) string {
	return filepath.Join(folderOf(dataDir), forkFile(era))
}

func forkFile(era uint64) string { return fmt.Sprintf("fork-%d%s", era, audit.BundleSuffix) }

// load passes over what is damaged, since the other nodes will show it again.
func (w *Detector) load() error {
	proofs, err := w.read(ProofFile)
	if err != nil {
		return err
	}
	exhibit, err := w.read(forkFile(w.era()))
	if err != nil {
		return err
	}
	alarm := new(Alarm)
	var verdict ledger.Verdict
	if json.Unmarshal(proofs, &verdict) == nil && w.lineage.CheckVerdict(verdict) == nil {
		alarm.add(verdict)
	}
	if commits, err := audit.ReadExhibit(w.lineage, exhibit); err == nil {
		alarm.heardEra = audit.Era(commits...)
		w.halt(alarm, audit.FindConflict(w.lineage, commits, commits, 0))
	}
	w.alarm.Store(alarm)
	w.announce()
	return nil
}

// save needs w.judging. A node that cannot save an alarm acts on it all the same.
func (w *Detector) save(alarm *Alarm) {
	if !w.unsaved {
		return
	}
	proofs, err := json.Marshal(alarm.Verdict)
	if err == nil {
		err = errors.Join(w.write(forkFile(w.era()), alarm.exhibit), w.write(ProofFile, proofs))
	}
	w.unsaved = err != nil
	if w.unsaved {
		w.config.Logger.Error("the alarm is not saved yet", "err", err)
	}
}

func (w *Detector) read(name string) ([]byte, error) {
	file, err := w.config.FS.Open(filepath.Join(folderOf(w.config.DataDir), name), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, size))
}

// write replaces a file in one durable step. With no data, it removes it.
func (w *Detector) write(name string, data []byte) error {
	disk := w.config.FS
	dir := folderOf(w.config.DataDir)
	path := filepath.Join(dir, name)
	remove := func(path string) error {
		if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := errors.Join(disk.MkdirAll(dir), remove(path+".new")); err != nil {
		return err
	}
	if len(data) == 0 {
		return errors.Join(remove(path), disk.SyncDir(dir))
	}
	file, err := disk.Open(path+".new", vfs.Write)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(disk.Rename(path+".new", path), disk.SyncDir(dir))
}
