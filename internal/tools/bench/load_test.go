package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type answer = func(*ledger.Receipt, error)

// hundredAppends is one writer's load.
func hundredAppends() Config {
	config := Defaults()
	config.Rate, config.Duration, config.Writers, config.Clients = 1000, 100*ms, 1, 1
	return config
}

func begin(ctx context.Context, t *testing.T, f *fakeLog, config Config) *Load {
	t.Helper()
	l, err := start(ctx, config, slices.Repeat([]connection{f}, config.Clients+1), ledger.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// at misbehaves at one sequence number.
func at(sequence uint64, fault func(*fakeLog, ledger.Entry, answer)) *fakeLog {
	return &fakeLog{apply: func(f *fakeLog, e ledger.Entry, done answer) {
		if e.Sequence == sequence {
			fault(f, e, done)
		} else {
			done(f.add(e), nil)
		}
	}}
}

func TestAnHonestLogPassesAmongOtherWriters(t *testing.T) {
	f := &fakeLog{
		entries: []ledger.Entry{{Origin: "south", Writer: "before", Sequence: 1}},
		apply: func(f *fakeLog, e ledger.Entry, done answer) {
			f.add(ledger.Entry{Origin: "south", Writer: e.Writer, Sequence: e.Sequence})
			done(f.add(e), nil)
		},
	}
	config, seconds := Defaults(), 0
	config.Rate, config.Duration, config.Writers = 2000, 1500*ms, 200
	config.OnSecond = func(Second) { seconds++ }
	r := begin(t.Context(), t, f, config).Wait()
	if r.Err() != nil || r.Acked != 3000 || r.OfferedPerS != 2000 || r.FreshReads != 30 || seconds != 2 {
		t.Errorf("%v after %d seconds, with %+v", r.Err(), seconds, r)
	}
}

func TestEachKindOfWrongIsCaught(t *testing.T) {
	for finding, f := range map[string]*fakeLog{
		"entry 40 of north/writer-1 was missing": at(40, func(f *fakeLog, _ ledger.Entry, done answer) {
			done(&ledger.Receipt{Position: 39}, nil)
		}),
		"entry 100 of north/writer-1 was missing": at(100, func(f *fakeLog, _ ledger.Entry, done answer) {
			done(&ledger.Receipt{Position: 99}, nil)
		}),
		"entry 40 of north/writer-1 was moved": at(40, func(f *fakeLog, e ledger.Entry, done answer) {
			done(f.add(ledger.Entry{Origin: "south"}), nil)
			f.add(e)
		}),
		"entry 40 of north/writer-1 was altered": at(40, func(f *fakeLog, e ledger.Entry, done answer) {
			e.Payload[len(e.Payload)-1] ^= 1
			done(f.add(e), nil)
		}),
		"entry 41 of north/writer-1 was altered": at(41, func(f *fakeLog, e ledger.Entry, done answer) {
			e.Key = "another patient"
			done(f.add(e), nil)
		}),
		"entry 1 of north/writer-1 was repeated": at(100, func(f *fakeLog, e ledger.Entry, done answer) {
			done(f.add(e), nil)
			f.add(f.entries[0])
		}),
		"entry 500 of north/writer-1 was invented": at(40, func(f *fakeLog, e ledger.Entry, done answer) {
			done(f.add(e), nil)
			e.Sequence = 500
			f.add(e)
		}),
		"entry 40 of north/writer-1 was skipped": at(40, func(_ *fakeLog, _ ledger.Entry, done answer) {
			done(nil, client.ErrOutcomeUnknown)
		}),
		"entry 40 of north/writer-1 was out of order": overtaking(40),
	} {
		t.Run(finding, func(t *testing.T) {
			r := begin(t.Context(), t, f, hundredAppends()).Wait()
			if r.Wrong != 1 || r.Unchecked != 0 || r.Err() == nil || !strings.Contains(r.Err().Error(), finding) {
				t.Errorf("%d wrong and %d unchecked: %v", r.Wrong, r.Unchecked, r.Err())
			}
		})
	}
}

// overtaking applies an entry after the next one, and is honest about where.
func overtaking(sequence uint64) *fakeLog {
	var release func()
	return &fakeLog{apply: func(f *fakeLog, e ledger.Entry, done answer) {
		if e.Sequence == sequence {
			release = func() { done(f.add(e), nil) }
			return
		}
		if done(f.add(e), nil); e.Sequence == sequence+1 {
			release()
		}
	}}
}

func TestTheReadMayComeBeforeTheAcknowledgement(t *testing.T) {
	for ackedAt, wrong := range map[ledger.Position]uint64{7: 0, 8: 1} {
		c := newChecker(7)
		w := c.track(writerName{"north", "w"})
		c.sending(w, "key", []byte("order"))
		c.see(&client.Entry{Position: 7, Entry: ledger.Entry{Origin: "north", Writer: "w", Sequence: 1, Key: "key", Payload: []byte("order")}})
		c.ack(w, 1, ackedAt)
		if v := c.finish(true); v.Wrong != wrong || len(w.pending) != 0 {
			t.Errorf("read at 7 and acknowledged at %d: %+v, with %d remembered", ackedAt, v, len(w.pending))
		}
	}
}

func TestAReaderThatSkipsIsCaught(t *testing.T) {
	c := newChecker(7)
	if c.see(&client.Entry{Position: 8}); c.finish(true).Wrong != 1 {
		t.Error("position 7 was skipped unnoticed")
	}
}

func TestWhatWasNotReadIsNotCountedAsFine(t *testing.T) {
	r := begin(t.Context(), t, &fakeLog{readable: 30}, hundredAppends()).Wait()
	if _, gone := errors.AsType[*client.GoneError](r.Err()); !gone || r.Wrong != 0 || r.Unchecked != r.Acked-30 {
		t.Errorf("%d acknowledged, %d wrong, %d unchecked: %v", r.Acked, r.Wrong, r.Unchecked, r.Err())
	}
}

func TestAStaleFreshReadIsCaught(t *testing.T) {
	if r := begin(t.Context(), t, &fakeLog{stale: true}, hundredAppends()).Wait(); r.StaleReads == 0 || r.Err() == nil {
		t.Errorf("%d stale reads: %v", r.StaleReads, r.Err())
	}
}

func TestABlockedClientCountsAgainstTheLog(t *testing.T) {
	f := at(1, func(f *fakeLog, e ledger.Entry, done answer) {
		time.Sleep(400 * ms)
		done(f.add(e), nil)
	})
	// The other 99 are answered the moment that they are sent, but were due long before.
	if r := begin(t.Context(), t, f, hundredAppends()).Wait(); r.Offered != 100 || r.P50MS < 300 || r.LongestGapMS < 400 {
		t.Errorf("%+v", r.Figures)
	}
}

func TestSilenceAndRefusalsAreUnacknowledged(t *testing.T) {
	for name, apply := range map[string]func(*fakeLog, ledger.Entry, answer){
		"silence":  func(f *fakeLog, _ ledger.Entry, done answer) { f.waiting = append(f.waiting, done) },
		"refusals": func(_ *fakeLog, _ ledger.Entry, done answer) { done(nil, client.ErrDenied) },
	} {
		config := hundredAppends()
		config.Drain = 200 * ms
		r := begin(t.Context(), t, &fakeLog{apply: apply}, config).Wait()
		if r.Err() == nil || r.Unacked != 100 || r.P50MS < 200 || r.WorstWindowRatio != 0 {
			t.Errorf("%s: %+v: %v", name, r.Figures, r.Err())
		}
	}
}

func TestFlatOutUntilStopped(t *testing.T) {
	config := Defaults()
	config.Rate, config.Duration, config.Payload = 0, time.Hour, Random
	l := begin(t.Context(), t, &fakeLog{}, config)
	await(t.Context(), func() bool { _, acked := l.Counts(); return acked > maxInFlight })
	l.Stop()
	if r := l.Wait(); r.Err() != nil || r.Acked <= maxInFlight {
		t.Errorf("%+v: %v", r.Figures, r.Err())
	}
}

func TestAnInterruptedRunDoesNotPass(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	config := hundredAppends()
	config.Duration = time.Hour
	l := begin(ctx, t, &fakeLog{}, config)
	interrupt()
	if r := l.Wait(); !errors.Is(r.Err(), context.Canceled) || len(r.Series) > 60 {
		t.Errorf("after %d seconds: %v", len(r.Series), r.Err())
	}
}

// The history is decoded here by the names in docs/develop/bench.md, not by the types that wrote it.
func TestHistory(t *testing.T) {
	var out bytes.Buffer
	f := at(100, func(f *fakeLog, _ ledger.Entry, done answer) { done(nil, client.ErrOutcomeUnknown) })
	config := hundredAppends()
	config.History = &out
	begin(t.Context(), t, f, config).Wait()
	lines := map[string][]map[string]any{}
	for text := range strings.Lines(out.String()) {
		var line map[string]any
		if err := json.Unmarshal([]byte(text), &line); err != nil {
			t.Fatal(err)
		}
		lines[line["op"].(string)] = append(lines[line["op"].(string)], line)
	}
	appends, reads, fresh := lines["append"], lines["read"], lines["fresh"]
	if len(appends) != 100 || len(reads) != 99 || lines["begin"][0]["format"] != "kestrel-history-1" || lines["end"][0]["whole"] != true {
		t.Fatalf("%d appends and %d reads, between %v and %v", len(appends), len(reads), lines["begin"], lines["end"])
	}
	for i, read := range reads {
		a := appends[i]
		for field, want := range map[string]any{
			"origin": "north", "writer": "writer-1", "sequence": float64(i + 1), "position": float64(i),
			"key": f.entries[i].Key, "hash": payloadHash(f.entries[i].Payload),
		} {
			if a[field] != want || read[field] != want {
				t.Fatalf("%s should be %v in %v and %v", field, want, a, read)
			}
		}
		if !slices.IsSorted([]float64{a["due"].(float64), a["start"].(float64), a["end"].(float64)}) {
			t.Fatalf("times out of order in %v", a)
		}
	}
	if last := appends[99]; last["error"] != "unknown" || last["position"] != nil {
		t.Errorf("the last append: %v", last)
	}
	if last := fresh[len(fresh)-1]; last["next"] != 99.0 || last["last"].(map[string]any)["sequence"] != 99.0 {
		t.Errorf("the last fresh read: %v", last)
	}
	if got := payloadHash([]byte("abc")); got != "ba7816bf8f01cfea" {
		t.Errorf("the hash of abc is %s", got)
	}
}

// payloadHash is the "hash" of docs/develop/bench.md.
func payloadHash(payload []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(payload)) }
