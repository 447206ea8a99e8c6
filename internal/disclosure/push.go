package disclosure

import (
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

// push brings a keeper up to date with some series, as they are when it is called.
func (r *Recorder) push(ctx context.Context, k *keeper, which func(seriesID) bool) error {
	if err := r.open(); err != nil {
		return err
	}
	err := r.pushTo(ctx, k, k.run.Load(), which)
	if errors.Is(err, errRestarted) { // perhaps on an empty disk
		err = r.pushTo(ctx, k, k.run.Load(), which)
	}
	return err
}

func (r *Recorder) pushTo(ctx context.Context, k *keeper, run uint64, which func(seriesID) bool) error {
	call := func(req *api.KeepRecordsRequest) (*api.KeepRecordsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		req.Run = r.run.Load()
		res, err := k.client.KeepRecords(ctx, req)
		if err == nil && res.Run != run {
			k.run.Store(res.Run)
			if run != 0 { // or else nothing was left out of the offer
				return nil, errRestarted
			}
			run = res.Run
		}
		return res, err
	}
	tails, err := r.store.tails(k.Key, run, which)
	for len(tails) > 0 && err == nil {
		offer, count := offerOf(tails)
		var res *api.KeepRecordsResponse
		if res, err = call(offer); err != nil {
			return err
		}
		err = r.store.eachPage(tails[:count], res.Wanted, func(batches [][]byte, bytes int) error {
			if bytes >= pageBytes {
				await.Sleep(ctx, r.config.Spare(bytes))
			}
			_, err := call(&api.KeepRecordsRequest{Batches: batches})
			return err
		})
		if err == nil {
			err = r.store.noteSent(tails[:count], k.Key, run)
		}
		tails = tails[count:]
	}
	return err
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
func (s *store) tails(keeper ledger.Key, run uint64, which func(seriesID) bool) ([]tail, error) {
	byClass := map[bool][]tail{}
	err := s.locked(func() error {
		for id, in := range s.series {
			if !which(id) {
				continue
			}
			for _, f := range in.files {
				if from := f.sentTo(keeper, run); from < f.size {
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
