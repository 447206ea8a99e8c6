package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// keptSaves covers the hour after midnight, a newcomer's copy that has begun, and a recovery that goes back across midnight.
	keptSaves = 2
	// loaders is how many pages go into the table at once, at a start.
	loaders = 4
)

// saves is the tables on this node's disk. It is safe for concurrent use.
type saves struct {
	*Config
	changing await.Mutex
	held     atomic.Pointer[[]*save] // in order of day
}

func (s *saves) all() []*save {
	if held := s.held.Load(); held != nil {
		return *held
	}
	return nil
}

// of returns the save of a day, or nil.
func (s *saves) of(day uint64) *save {
	held := s.all()
	if i := slices.IndexFunc(held, func(v *save) bool { return v.day == day }); i >= 0 {
		return held[i]
	}
	return nil
}

// open finds the saves that are whole and still true, and removes the others.
func (s *saves) open(ctx context.Context) error {
	files, err := s.Folder.List(".")
	if err != nil {
		return err
	}
	var held []*save
	for name := range files {
		var day uint64
		if _, err := fmt.Sscanf(name, "rows-%d", &day); err != nil {
			continue
		}
		found, err := disk.ReadItem[save](s.Folder, manifestName(day))
		stands := false
		if err = disk.UnlessUnreadable(err); err == nil && found != nil {
			stands, err = s.stands(ctx, &found.proof)
		}
		if err != nil {
			return err
		} else if stands {
			held = append(held, found)
		} else if err := removeSave(s.Folder, day); err != nil {
			return err
		}
	}
	slices.SortFunc(held, byDay)
	s.held.Store(&held)
	return nil
}

func byDay(a, b *save) int { return cmp.Compare(a.day, b.day) }

// ensure returns the save of a day, which it makes if need be. The proof is a block of that day or later.
func (s *saves) ensure(ctx context.Context, day uint64, proof *ledger.Header) (*save, error) {
	if found := s.of(day); found != nil {
		return found, nil
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if found := s.of(day); found != nil {
		return found, nil
	}
	made, err := makeSave(ctx, s.Config, latestSave(s.all(), day), day, proof)
	if err != nil {
		return nil, s.dropDamaged(err)
	}
	return made, s.add(made)
}

// add keeps a new save, and the latest of those before it.
func (s *saves) add(made *save) error {
	held := slices.SortedFunc(slices.Values(append(slices.Clone(s.all()), made)), byDay)
	s.held.Store(&held)
	oldest := held[max(0, slices.Index(held, made)+1-keptSaves)].day
	return s.drop(func(v *save) bool { return v.day < oldest })
}

func (s *saves) drop(unwanted func(*save) bool) (err error) {
	var held []*save
	for _, v := range s.all() {
		if unwanted(v) {
			err = errors.Join(err, removeSave(s.Folder, v.day))
		} else {
			held = append(held, v)
		}
	}
	s.held.Store(&held)
	return err
}

// dropDamaged removes the save that an error is about, if any, and returns the error.
func (s *saves) dropDamaged(err error) error {
	if damage, ok := errors.AsType[damageError](err); ok {
		s.Logger.Warn("damage found on the disk", "what", "the feeds' table", "file", s.Folder.Path(rowsName(damage.day)))
		return errors.Join(err, s.drop(func(v *save) bool { return v.day == damage.day }))
	}
	return err
}

// load makes the table as of a block, from the last save before that block and the visits since. Nothing else may change the saves meanwhile.
func (s *saves) load(ctx context.Context, last *ledger.Header) (*table, error) {
	t := newTable(cmp.Or(s.RowShare, DefaultRowShare))
	if last.End() == 0 {
		return t, nil
	}
	// The horizon of the day's start is at most that of any later block.
	today := last.Time / state.DayMillis
	horizon := s.Membership().Scopes.HorizonOn(today)
	from := latestSave(s.all(), today)
	t.reserve(from.rowsBefore(len(from.pages)))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(1 + loaders)
	tasks.Go(func() error {
		visits := pager{add: func(hospital string, rows []byte) error {
			t.load(t.member(hospital), rows, dayOf(horizon))
			return nil
		}}
		if err := s.Patients.LastDays(ctx, scope.Window{FromDay: max(horizon, from.day), Until: last.Time, Last: last}, visits.take); err != nil {
			return err
		}
		return visits.flush()
	})
	for i, p := range from.pages {
		tasks.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			rows, err := from.read(s.Folder, i)
			t.load(t.member(p.hospital), rows, dayOf(horizon))
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		t.free()
		return nil, s.dropDamaged(err)
	}
	return t, nil
}
