package disclosure

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// An offer ends with the file that brings it to offerRanges, and a page with the file that brings it to pageBytes.
	offerRanges = 2048
	pageBytes   = 256 << 10
	// callTimeout lets a page and a whole file cross a link of a megabit a second.
	callTimeout = 15 * time.Second
)

var errRestarted = errors.New("it has started again")

// A tail is the end of a file, which a keeper has not been offered yet.
type tail struct {
	series      seriesID
	file        *file
	have        held // of the whole file
	from, until int
}

// A choice picks files, by their series and their batches.
type choice func(seriesID, held) bool

// push brings a keeper up to date with some files, as they are when it is called. It returns the keeper's last answer, or nil if it needed no call.
func (r *Recorder) push(ctx context.Context, k *keeper, which choice) (*api.KeepRecordsResponse, error) {
	if err := r.open(); err != nil {
		return nil, err
	}
	last, err := r.pushTo(ctx, k, k.run.Load(), which)
	if errors.Is(err, errRestarted) { // perhaps on an empty disk
		return r.pushTo(ctx, k, k.run.Load(), which)
	}
	return last, err
}

// confirm is a push that always calls the keeper.
func (r *Recorder) confirm(ctx context.Context, k *keeper, which choice) (*api.KeepRecordsResponse, error) {
	first, err := k.client.KeepRecords(ctx, &api.KeepRecordsRequest{Run: r.run.Load()})
	if err != nil {
		return nil, err
	}
	r.noteRun(k, first.Run)
	last, err := r.pushTo(ctx, k, first.Run, which)
	return cmp.Or(last, first), err
}

// noteRun offers everything to a keeper that has started again, since it may have lost its disk.
func (r *Recorder) noteRun(k *keeper, run uint64) {
	if k.run.Swap(run) != run {
		r.relaying.now.Raise()
	}
}

func (r *Recorder) pushTo(ctx context.Context, k *keeper, run uint64, which choice) (last *api.KeepRecordsResponse, _ error) {
	call := func(req *api.KeepRecordsRequest) (err error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		req.Run = r.run.Load()
		last, err = k.client.KeepRecords(ctx, req)
		if err == nil && last.Run != run {
			r.noteRun(k, last.Run)
			if run != 0 { // or else nothing was left out of the offer
				return errRestarted
			}
			run = last.Run
		}
		return err
	}
	tails, err := r.store.tails(k.Key, run, which)
	if first := slices.IndexFunc(tails, func(t tail) bool { return !t.series.outOfScope }); first > 0 && !r.config.Credentials.Seat {
		tails = slices.Concat(tails[first:], tails[:first]) // the keeper may have no room for this node's lookups out of scope
	}
	for len(tails) > 0 && err == nil {
		offer, count := offerOf(tails)
		if err := call(offer); err != nil {
			return nil, err
		}
		err = r.store.eachPage(tails[:count], last.Wanted, func(batches [][]byte, bytes int) error {
			if bytes >= pageBytes {
				await.Sleep(ctx, r.config.Spare(bytes))
			}
			return call(&api.KeepRecordsRequest{Batches: batches})
		})
		if err == nil {
			r.noteTaken(tails[:count])
			err = r.store.noteSent(tails[:count], k.Key, run)
		}
		tails = tails[count:]
	}
	return last, err
}

// offerOf offers the first few tails, and says how many.
func offerOf(tails []tail) (offer *api.KeepRecordsRequest, count int) {
	offer = new(api.KeepRecordsRequest)
	for ; count < len(tails) && len(offer.Offered) < offerRanges; count++ {
		t := &tails[count]
		for run, numbers := range t.have {
			offer.Offered = appendRanges(offer.Offered, t.series, run, numbers)
		}
	}
	return offer, count
}

func appendRanges(list []*api.RecordRange, id seriesID, run uint64, numbers ranges.Ranges) []*api.RecordRange {
	for _, r := range numbers {
		list = append(list, &api.RecordRange{
			Node: id.node[:], OutOfScope: id.outOfScope, Run: run, From: uint64(r.Low), Next: uint64(r.High + 1),
		})
	}
	return list
}

// parseRange returns no numbers for a range that is malformed.
func parseRange(r *api.RecordRange) (seriesID, ranges.Range) {
	if len(r.Node) != len(ledger.Key{}) || r.From == 0 || r.Next <= r.From || r.Next > maxNumber+1 {
		return seriesID{}, ranges.Range{Low: 1}
	}
	return seriesID{ledger.Key(r.Node), r.OutOfScope}, ranges.Range{Low: number(r.From), High: number(r.Next - 1)}
}

// tails lists what a run of a keeper has not been offered. Lookups out of scope come first.
func (s *store) tails(keeper ledger.Key, run uint64, which choice) ([]tail, error) {
	byClass := map[bool][]tail{}
	err := s.locked(func() error {
		for id, in := range s.series {
			for _, f := range in.files {
				if from := f.sentTo(keeper, run); from < f.size && which(id, f.have) {
					byClass[id.outOfScope] = append(byClass[id.outOfScope], tail{id, f, maps.Clone(f.have), from, f.size})
				}
			}
		}
		return nil
	})
	return append(byClass[true], byClass[false]...), err
}

func (f *file) sentTo(keeper ledger.Key, run uint64) int {
	if sent := f.sent[keeper]; sent.run == run {
		return sent.size
	}
	return 0
}

func (s *store) noteSent(tails []tail, keeper ledger.Key, run uint64) error {
	return s.locked(func() error {
		for _, t := range tails {
			t.file.sent[keeper] = progress{run, max(t.until, t.file.sentTo(keeper, run))}
		}
		return nil
	})
}

// eachPage reads the wanted batches of some tails, and sends them a page at a time.
func (s *store) eachPage(tails []tail, wanted []*api.RecordRange, send func(batches [][]byte, bytes int) error) error {
	wants := map[seriesID]held{}
	for _, r := range wanted {
		id, numbers := parseRange(r)
		if wants[id] == nil {
			wants[id] = held{}
		}
		wants[id][r.Run] = append(wants[id][r.Run], numbers) // Has and Overlaps need no order
	}
	var page [][]byte
	bytes := 0
	for i, t := range tails {
		if wants[t.series].overlaps(t.have) {
			batches, err := s.read(t.file.name, t.from, t.until)
			if err != nil {
				return err
			}
			for _, b := range batches {
				if wants[t.series][b.Run].Has(b.Number) {
					page = append(page, ledger.Marshal(b))
					bytes += len(page[len(page)-1])
				}
			}
		}
		if bytes >= pageBytes || bytes > 0 && i == len(tails)-1 {
			if err := send(page, bytes); err != nil {
				return err
			}
			page, bytes = nil, 0
		}
	}
	return nil
}

func (h held) overlaps(o held) bool {
	for run, numbers := range o {
		if slices.ContainsFunc(numbers, h[run].Overlaps) {
			return true
		}
	}
	return false
}
