package faults

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/lab/faults/machine"
)

// A Disk is the state of a node's disk. The zero value is sound, and takes 2 ms to sync.
type Disk struct {
	SyncDelay time.Duration // added to every sync
	Full      bool          // every write fails for want of room; the node stops serving until there is some
	FailSyncs bool          // every sync fails, to the same effect
}

// SetDisk sets the state of the nodes' disks.
func (c *Cluster) SetDisk(disk Disk, names ...string) error {
	return c.conditions.Change(func(all *machine.Conditions) {
		for _, name := range names {
			all.Disks[name] = machine.Disk(disk)
		}
	})
}

// PowerOff kills the nodes at one instant, and drops what they had not synced, even
// in an earlier incarnation. By the seed, each disk either loses all of that or keeps some
// sectors and names of it, torn. It returns the bytes that were unsynced. The nodes stay off.
//
// A SyncDelay beforehand leaves more unsynced.
func (c *Cluster) PowerOff(seed uint64, names ...string) (unsynced int64, err error) {
	if err := c.Kill(names...); err != nil {
		return 0, err
	}
	random := newRandom(seed)
	for _, name := range names {
		node, err := c.Node(name)
		if err != nil {
			return 0, err
		}
		torn := random.IntN(2) == 0
		bytes, err := machine.LosePower(node.DataDir, func() bool { return torn && random.IntN(2) == 0 })
		if err != nil {
			return 0, fmt.Errorf("cutting the power of %s: %w", name, err)
		}
		unsynced += bytes
	}
	return unsynced, nil
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) } //nolint:gosec // to be repeatable

// Erase kills a node and empties its disk, which frees the space. It keeps its key. It stays off.
func (c *Cluster) Erase(name string) error {
	return c.whileOff(name, os.RemoveAll)
}

// BackUp copies a node's disk as it is at one instant, in place of any earlier
// copy. A node that is running is paused meanwhile.
func (c *Cluster) BackUp(name string) (err error) {
	node, err := c.Node(name)
	if err != nil {
		return err
	}
	if c.busy(name) {
		defer func() { err = errors.Join(err, c.Resume(name)) }()
	}
	if err := c.Pause(name); err != nil {
		return err
	}
	if err := os.MkdirAll(node.DataDir, 0o700); err != nil { // it may have been erased
		return err
	}
	return copyDir(node.DataDir, c.path(backupsDir, name))
}

// RollBack kills a node and gives it the disk that BackUp last copied. It stays off.
func (c *Cluster) RollBack(name string) error {
	backup := c.path(backupsDir, name)
	if _, err := os.Stat(backup); err != nil {
		return fmt.Errorf("%s has not been backed up: %w", name, err)
	}
	return c.whileOff(name, func(dir string) error { return copyDir(backup, dir) })
}

// Scrap is Erase for a node that will not come back. It deletes its backup too.
func (c *Cluster) Scrap(name string) error {
	return errors.Join(c.Erase(name), os.RemoveAll(c.path(backupsDir, name)))
}

func copyDir(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// whileOff changes a data folder. All that is in it afterwards counts as synced.
func (c *Cluster) whileOff(name string, change func(dir string) error) error {
	node, err := c.Node(name)
	if err != nil {
		return err
	}
	if err := c.Kill(name); err != nil {
		return err
	}
	return errors.Join(change(node.DataDir), machine.Settle(node.DataDir))
}

// FlipBits flips count bits, each in a file of the node that the seed picks, and
// says which. The node may be running. Synced data may be hit, so for what a cluster
// is promised to survive, the disk counts as lost until the node has repaired it.
func (c *Cluster) FlipBits(seed uint64, name string, count int) (damage []string, err error) {
	node, err := c.Node(name)
	if err != nil {
		return nil, err
	}
	return damageFiles(seed, node.DataDir, count, func(file *os.File, at int64) error {
		var b [1]byte
		if _, err := file.ReadAt(b[:], at); err != nil {
			return err
		}
		b[0] ^= 1 << (at % 8)
		_, err := file.WriteAt(b[:], at)
		return err
	})
}

// Truncate kills a node, cuts short count of its files at places that the seed picks,
// and says which. The node stays off. It cannot always tell that its disk has lost its
// newest part, so the disk counts as rolled back, and not merely as lost.
func (c *Cluster) Truncate(seed uint64, name string, count int) (damage []string, err error) {
	err = c.whileOff(name, func(dir string) error {
		damage, err = damageFiles(seed, dir, count, (*os.File).Truncate)
		return err
	})
	return damage, err
}

// damageFiles gives small files as good a chance as large ones, since they matter as much.
// The index of keys can be built again, so it draws no harm away from the rest: one of its files is harmed as well.
func damageFiles(seed uint64, dir string, count int, harm func(file *os.File, at int64) error) (damage []string, _ error) {
	random := newRandom(seed)
	for i := range count + 1 {
		sizes := filesUnder(dir)
		maps.DeleteFunc(sizes, func(path string, size int64) bool {
			return size == 0 || strings.HasPrefix(filepath.Base(filepath.Dir(path)), index.Folder) != (i == count)
		})
		if len(sizes) == 0 {
			break
		}
		path := slices.Sorted(maps.Keys(sizes))[random.IntN(len(sizes))]
		at := random.Int64N(sizes[path])
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err == nil {
			err = errors.Join(harm(file, at), file.Close())
		}
		if err == nil {
			damage = append(damage, fmt.Sprintf("%s at %d of %d", path[len(dir)+1:], at, sizes[path]))
		} else if filesUnder(dir)[path] > at { // else a running node has just replaced it
			return damage, err
		}
	}
	return damage, nil
}

// Heal makes every link perfect and every disk sound, and ends an archive outage.
// It neither restarts nor resumes a node: for that, Restart(ctx, Names()...).
func (c *Cluster) Heal() error {
	return errors.Join(c.HealNetwork(), c.SetDisk(Disk{}, c.Names()...), c.SetArchiveDown(false))
}
