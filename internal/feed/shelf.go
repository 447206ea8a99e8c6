package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// The latest epochs stay in memory: a minute of the log's time, but at least two and at most mostRecent.
	recentMillis = 60 * 1000
	mostRecent   = 16
	// mostRead is how many older epochs stay in memory once they have been read.
	mostRead = 8
	// The lists take at most this fraction of the disk, or defaultListBytes if its size is not known. The oldest go first.
	listsPerDisk     = 32
	defaultListBytes = 1 << 30
)

// A shelf holds epochs, each from its start. An epoch's file is its lists in one or more pieces, and is written whole once the epoch is over.
// It is safe for concurrent use.
type shelf struct {
	*Config
	changed await.Signal // an epoch is over, and has yet to be saved as it is now
	writing await.Mutex  // held across any change of the files
	reading await.Mutex  // so that many who want one epoch read it once

	mu      sync.Mutex
	recent  map[uint64]*epoch
	written map[uint64]*epoch // what the files have of the recent ones
	read    []*epoch
	sizes   map[uint64]int64 // of the files
}

func epochName(number uint64) string { return fmt.Sprint("epoch-", number) }

// open finds the files, and removes those from the top that are no longer true, or that have a block at or above a doubted height.
// It returns the latest epoch that is left, or nil.
func (s *shelf) open(ctx context.Context, doubted ledger.Height) (latest *epoch, _ error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.forget()
	files, err := s.Folder.List(".")
	if err != nil {
		return nil, err
	}
	sizes := map[uint64]int64{}
	for name, size := range files {
		var number uint64
		if _, err := fmt.Sscanf(name, "epoch-%d", &number); err == nil && name == epochName(number) {
			sizes[number] = size
		}
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if doubted == 0 || number < ledger.FeedEpochOf(doubted) {
			if latest, err = s.readStanding(ctx, number); err != nil {
				return nil, err
			} else if latest != nil {
				break
			}
		}
		if err := s.Folder.Remove(epochName(number)); err != nil {
			return nil, err
		}
		delete(sizes, number)
	}
	if latest != nil && !latest.over() { // the file may have more, which is torn or no longer true
		if err := disk.ReplaceItems(s.Folder, epochName(latest.number()), latest); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sizes = sizes
	return latest, nil
}

// forget empties the shelf, but not the disk.
func (s *shelf) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent, s.written, s.read, s.sizes = map[uint64]*epoch{}, map[uint64]*epoch{}, nil, map[uint64]int64{}
}

// readStanding returns as much of an epoch as the recoveries have kept, or nil. After a fork that is all of it or none.
func (s *shelf) readStanding(ctx context.Context, number uint64) (*epoch, error) {
	e, err := s.readFile(number)
	if e == nil {
		return nil, err
	} else if stands, err := s.stands(ctx, &e.last); err != nil || stands {
		return e, err
	}
	base, known := scope.LastKept(s.Lineage.Recoveries(), e.last.Tip())
	if !known || base.Height <= e.after || base.Height >= e.last.Height {
		return nil, nil //nolint:nilnil // nothing stands
	}
	last, err := s.header(ctx, base.Height)
	if isGone(err) {
		return nil, nil //nolint:nilnil // nothing says where to go on from
	} else if err != nil {
		return nil, err
	}
	return &epoch{after: e.after, names: e.names, lists: e.lists[:base.Height-e.after], last: *last}, nil
}

// readFile returns an epoch as far as its file is sound, or nil.
func (s *shelf) readFile(number uint64) (e *epoch, _ error) {
	pieces, _, err := disk.ReadItems[epoch](s.Folder, epochName(number))
	for _, piece := range pieces {
		if e == nil && piece.number() == number && !piece.piece {
			e = piece
		} else if e != nil && piece.after == e.last.Height {
			e = e.join(piece)
		}
	}
	return e, disk.UnlessUnreadable(err)
}

// get returns an epoch as far as this node has it, or nil.
func (s *shelf) get(number uint64) *epoch {
	if e, stored := s.inMemory(number); e != nil || !stored {
		return e
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	if e, stored := s.inMemory(number); e != nil || !stored {
		return e
	}
	e, err := s.readFile(number)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stored := s.sizes[number]; err != nil || !stored {
		return nil
	} else if e == nil {
		s.Logger.Warn("damage found on the disk", "what", "the feeds' lists", "file", s.Folder.Path(epochName(number)))
		delete(s.sizes, number) // so it is copied again
		return nil
	}
	s.read = append(s.read[max(0, len(s.read)+1-mostRead):], e)
	return e
}

func (s *shelf) inMemory(number uint64) (_ *epoch, stored bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.recent[number]; e != nil {
		return e, true
	} else if i := slices.IndexFunc(s.read, func(e *epoch) bool { return e.number() == number }); i >= 0 {
		return s.read[i], true
	}
	_, stored = s.sizes[number]
	return nil, stored
}

// put takes the latest copy of an epoch, which has at least one list.
func (s *shelf) put(e *epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[e.number()] = e
	s.read = slices.DeleteFunc(s.read, func(o *epoch) bool { return o.number() == e.number() })
	if e.over() {
		s.changed.Raise()
	}
}

// putWitnessed gives an epoch that is over the signatures of its last tick.
func (s *shelf) putWitnessed(t *Tick) {
	if e := s.get(ledger.FeedEpochOf(t.Header.Height)); e != nil && e.tick != nil && e.tick.Root == t.Root && !e.witnessed {
		s.put(e.through(t))
	}
}

// save writes what has changed, and drops the oldest epochs from memory and from the disk.
func (s *shelf) save() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	recent, written := maps.Clone(s.recent), maps.Clone(s.written)
	s.mu.Unlock()
	numbers := slices.Sorted(maps.Keys(recent))
	for i, number := range numbers {
		e := recent[number]
		var unsaved error
		if e != written[number] {
			unsaved = s.write(e, written[number])
		}
		err = errors.Join(err, unsaved)
		later := len(numbers) - 1 - i
		if later >= mostRecent || unsaved == nil && later >= 2 && e.last.Time+recentMillis < recent[numbers[len(numbers)-1]].last.Time {
			s.evict(e)
		}
	}
	return errors.Join(err, s.prune())
}

// write brings an epoch's file up to date, given what the file has, if that is known.
func (s *shelf) write(e, before *epoch) (err error) {
	number, piece := e.number(), e
	whole := before == nil || e.tick != nil || before.tick != nil
	if whole {
		err = disk.ReplaceItems(s.Folder, epochName(number), e)
	} else {
		piece = e.since(before)
		err = disk.AppendItems(s.Folder, epochName(number), piece)
	}
	size := int64(ledger.Size(piece) + disk.HeadBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		delete(s.written, number)
		return err
	} else if !whole {
		size += s.sizes[number]
	}
	s.written[number], s.sizes[number] = e, size
	return nil
}

func (s *shelf) evict(e *epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent[e.number()] == e {
		delete(s.recent, e.number())
		delete(s.written, e.number())
	}
}

// use returns the bytes of the files, and the most that they may take.
func (s *shelf) use() (bytes, most int64) {
	most = defaultListBytes
	if _, size := s.Folder.FS.Space(s.Folder.Dir); size > 0 {
		most = size / listsPerDisk
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, size := range s.sizes {
		bytes += size
	}
	return bytes, most
}

func (s *shelf) prune() error {
	for bytes, most := s.use(); bytes > most; {
		s.mu.Lock()
		oldest := slices.Min(slices.Collect(maps.Keys(s.sizes)))
		kept := s.recent[oldest] != nil || len(s.sizes) == 1
		if !kept {
			bytes -= s.sizes[oldest]
			delete(s.sizes, oldest)
		}
		s.mu.Unlock()
		if kept {
			break
		} else if err := s.Folder.Remove(epochName(oldest)); err != nil {
			return err
		}
	}
	return nil
}

// lacking returns the highest epoch below a number that the shelf has none of.
func (s *shelf) lacking(below uint64) (_ uint64, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; below > 0; below-- {
		if _, stored := s.sizes[below-1]; !stored && s.recent[below-1] == nil {
			return below - 1, true
		}
	}
	return 0, false
}

// drop removes an epoch, so that it is copied again.
func (s *shelf) drop(number uint64) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	delete(s.sizes, number)
	delete(s.recent, number)
	delete(s.written, number)
	s.read = nil
	s.mu.Unlock()
	return s.Folder.Remove(epochName(number))
}
