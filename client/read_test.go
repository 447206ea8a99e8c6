package client_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// newLetters returns a cluster whose log holds a to h, in blocks 2, 4, 5 and 6 of two rounds.
func newLetters(t *testing.T, nodes int) *fakeCluster {
	f := newFakeCluster(t, nodes)
	f.do(func() {
		f.log.Append("a", "b")
		f.log.Open(f.log.ByYield(f.log.Seat(1), f.log.Group(1, 2, 3)))
		f.log.Append("c", "d", "e")
		f.log.Append("f")
		f.log.Append("g", "h")
	})
	return f
}

func read(t *testing.T, c *client.Client, query client.Query) (string, error) {
	var letters strings.Builder
	for entry, err := range c.Read(deadline(t), query) {
		if err != nil {
			return letters.String(), err
		}
		if entry.Payload[0] != 'a'+byte(entry.Position) {
			t.Errorf("position %d holds %q", entry.Position, entry.Payload)
		}
		letters.Write(entry.Payload)
	}
	return letters.String(), nil
}

func TestReadRanges(t *testing.T) {
	t.Parallel()
	c := newLetters(t, 1).dial(client.Options{})
	for query, want := range map[client.Query]string{
		{}:                               "abcdefgh",
		{From: 3, Fresh: true}:           "defgh",
		{From: 1, Limit: 3}:              "bcd",
		{From: 6, Limit: math.MaxUint64}: "gh",
		{From: 8}:                        "",
		{From: math.MaxUint64, Limit: 2}: "",
		{Last: 3}:                        "fgh",
		{Last: 99, Limit: 1}:             "a",
		{Limit: 8, Follow: true}:         "abcdefgh",
	} {
		if got, err := read(t, c, query); got != want || err != nil {
			t.Errorf("%+v gave %q, %v; want %q", query, got, err, want)
		}
	}
}

func TestReadLeavesABadNodeWithNoGapOrRepeat(t *testing.T) {
	at := func(height ledger.Height, fault func(*ledger.Span)) func(*ledger.Span) error {
		return func(s *ledger.Span) error {
			if s.Blocks[0].Height == height {
				fault(s)
			}
			return nil
		}
	}
	for name, fault := range map[string]func(*ledger.Span) error{
		"altered entry":       at(4, func(s *ledger.Span) { e := s.Blocks[0].Entries[1]; e[len(e)-1] = 'x' }),
		"too few votes":       at(4, func(s *ledger.Span) { s.Certificate.Votes = s.Certificate.Votes[:1] }),
		"first block skipped": at(2, func(s *ledger.Span) { s.Blocks = nil }),
		"later block skipped": at(5, func(s *ledger.Span) { s.Blocks = nil }),
		"only heartbeats":     at(6, func(s *ledger.Span) { s.Blocks = nil }),
		"broken stream": func(s *ledger.Span) error {
			if s.Blocks[0].Height == 4 {
				return errors.New("lost")
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLetters(t, 2)
			f.do(func() { f.nodes[0].onSpan = fault })
			if got, err := read(t, f.dial(client.Options{}), client.Query{}); got != "abcdefgh" || err != nil {
				t.Errorf("read %q, %v", got, err)
			}
			got, err := read(t, f.dial(client.Options{Node: "n1", Timeout: time.Second}), client.Query{})
			if len(got) == 8 || !client.Retryable(err) {
				t.Errorf("from the bad node alone, read %q, %v", got, err)
			}
		})
	}
}

func TestReadNeverCrossesToAnotherBranch(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	f.do(func() {
		other := f.log.Fork()
		f.log.Append("i")
		other.Append("X")
		other.Append("j")
		f.nodes[1].view = other
	})
	for entry, err := range f.dial(client.Options{}).Read(deadline(t), client.Query{From: 8, Follow: true}) {
		if err != nil || entry.Position > 8 {
			wantError(t, err, client.ErrForked, false, false)
			break
		}
		// Either node may have been the quicker to answer.
		f.nodes[map[string]int{"i": 0, "X": 1}[string(entry.Payload)]].kill()
	}
}

func TestFollowerOutlastsIdlenessAndLeavesACutOffNode(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	f.do(func() { f.nodes[0].view = f.log.Fork() })
	time.AfterFunc(time.Second, func() { f.do(func() { f.log.Append("i") }) })
	if got, err := read(t, f.dial(client.Options{}), client.Query{From: 7, Limit: 2, Follow: true}); got != "hi" || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestTimeoutCountsNeitherIdlenessNorASlowCaller(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newLetters(t, 1)
	for entry, err := range f.dial(client.Options{Timeout: timeout}).Read(deadline(t), client.Query{From: 7, Limit: 2, Follow: true}) {
		if check(t, err); entry.Position == 7 {
			time.Sleep(timeout * 3 / 2)
			time.AfterFunc(timeout*3/2, func() { f.do(func() { f.log.Append("i") }) })
		}
	}
}

func TestReadOfDiscardedEntriesNamesTheFirstAvailable(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1)
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_GONE, FirstPosition: 5})
	check(t, err)
	f.do(func() {
		f.nodes[0].onSpan = func(*ledger.Span) error {
			gone := connect.NewError(connect.CodeNotFound, errors.New("gone"))
			gone.AddDetail(detail)
			return gone
		}
	})
	got, err := read(t, f.dial(client.Options{}), client.Query{})
	if gone, ok := errors.AsType[*client.GoneError](err); got != "" || !ok || gone.First != 5 {
		t.Errorf("read %q, %v", got, err)
	}
}

func BenchmarkRead(b *testing.B) {
	const blocks, entries, size = 400, 500, 1 << 10
	f := newFakeCluster(b, 1)
	f.do(func() {
		for range blocks {
			f.log.Append(slices.Repeat([]string{strings.Repeat("x", size)}, entries)...)
		}
	})
	c := f.dial(client.Options{})
	b.SetBytes(blocks * entries * size)
	for b.Loop() {
		for _, err := range c.Read(b.Context(), client.Query{}) {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
}

func TestFilteredReadProvesEachEntryButNotThatThereAreNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*api.Selection)
		want  string
	}{
		"altered": {func(s *api.Selection) { e := s.Entries[1]; e[len(e)-1] = 'x' }, "abcdefgh"},
		"moved":   {func(s *api.Selection) { s.Positions[2]++ }, "abcdefgh"},
		"repeated": {func(s *api.Selection) {
			s.Positions[1], s.Entries[1], s.Paths[1] = s.Positions[0], s.Entries[0], s.Paths[0]
		}, "abcdefgh"},
		"unproved": {func(s *api.Selection) { s.Paths = nil }, "abcdefgh"},
		"left out": {func(s *api.Selection) { s.Positions, s.Entries, s.Paths = s.Positions[1:], s.Entries[1:], s.Paths[1:] }, "abdefgh"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, lied := newLetters(t, 1), false
			f.do(func() {
				f.nodes[0].onSelection = func(s *api.Selection) {
					if !lied {
						lied = true
						c.fault(s)
					}
				}
			})
			if got, err := read(t, f.dial(client.Options{}), client.Query{Origin: ledgertest.Writer.Origin}); got != c.want || err != nil {
				t.Errorf("got %q, %v; want %q", got, err, c.want)
			}
		})
	}
}
