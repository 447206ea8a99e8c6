package archive

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func TestTwoAddressesOfOnePlaceAreRefused(t *testing.T) {
	const store = "?endpoint=https://store.example"
	for pair, says := range map[[2]string]string{
		{"file:///a/b", "file:///a/./b/"}: "one place",
		{"file:///a", "file:///a/b"}:      "one place",
		{"s3://log/a" + store, "s3://log/b?endpoint=https://STORE.example:443&profile=b"}: "one place",
		{"s3://log/a", "s3://log/b"}:                       "one place",
		{"file:///a?expire=1h", "file:///b?expire=2h"}:     "differ in expire=",
		{"file:///a", "s3://log?profile="}:                 "store second",
		{"file:///a/b", "file:///a/bc?expire=2h"}:          "",
		{"s3://log" + store, "s3://copy" + store}:          "",
		{"s3://log" + store, "s3://log" + store + ":9000"}: "",
	} {
		err := CheckAddresses(map[string]string{"main": pair[0], "second": pair[1]})
		if (err == nil) != (says == "") || err != nil && !strings.Contains(err.Error(), says) {
			t.Errorf("%v gives %v, want %q", pair, err, says)
		}
	}
}

// No request is sent.
func TestOnePlaceIsKnownThroughALinkOrTheEnvironment(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(dir+"/true", 0o700))
	check(t, os.Symlink("true", dir+"/link"))
	clearAWS(t, map[string]string{"ENDPOINT_URL": "http://127.0.0.1:1"})
	for _, pair := range [][2]string{{"file://" + dir + "/true/new", "file://" + dir + "/link/new"}, {"s3://log", "s3://log?endpoint=http://localhost:1"}} {
		if _, err := OpenSet(nil, map[string]string{"main": pair[0], "second": pair[1]}, ledger.Hash{}, nil); err == nil || !strings.Contains(err.Error(), "one place") {
			t.Errorf("%v gives %v", pair, err)
		}
	}
}

func TestAProfileGivesAStoreItsOwnKeysAndEndpoint(t *testing.T) {
	var keys [2]atomic.Value
	var addresses [2]string
	for i := range addresses {
		addresses[i] = serveS3(t, func(_ http.ResponseWriter, r *http.Request) bool {
			_, key, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
			keys[i].Store(strings.Split(key, "/")[0])
			return false
		})
	}
	_, usual, _ := strings.Cut(addresses[0], "endpoint=")
	_, other, _ := strings.Cut(addresses[1], "endpoint=")
	clearAWS(t, map[string]string{
		"ACCESS_KEY_ID": "usual", "SECRET_ACCESS_KEY": "secret", "ENDPOINT_URL": usual,
		"FILE": "[profile far]\naws_access_key_id = far\naws_secret_access_key = secret\nendpoint_url = " + other,
	})
	set, err := OpenSet(nil, map[string]string{"main": "s3://orders?region=test", "far": "s3://orders?region=test&profile=far&expire=1h"}, ledger.Hash{}, nil)
	check(t, err)
	for _, name := range set.Names() {
		check(t, set.Store(name).Mark(t.Context(), marker))
	}
	if keys[0].Load() != "usual" || keys[1].Load() != "far" {
		t.Errorf("the stores were sent the keys %v and %v", keys[0].Load(), keys[1].Load())
	} else if set.Store("main").Expire != time.Hour {
		t.Error("expire= holds for only one store")
	}
}

// A pair is a sample's log in two folders, which the log says have it all.
type pair struct {
	*sample
	dirs       map[string]string
	set        *Set
	membership *state.Membership
	troubles   map[string]*troubled
}

// A troubled bucket counts its listings, and may hang or fail.
type troubled struct {
	bucket
	listings     atomic.Int64
	hung, broken atomic.Bool
}

func (b *troubled) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	if b.listings.Add(1); b.hung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if b.broken.Load() {
		return nil, errors.New("no route")
	}
	return b.bucket.list(ctx, dir, after, limit)
}

func withPair(t *testing.T, test func(*pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{dirs: map[string]string{}, membership: new(state.Membership), troubles: map[string]*troubled{}}
		stores := map[string]*Archive{}
		for _, name := range []string{"main", "second"} {
			p.dirs[name] = t.TempDir()
			p.sample = newSample(t, "file://"+p.dirs[name]).fill(40)
			p.troubles[name] = &troubled{bucket: p.bucket}
			p.bucket, stores[name] = p.troubles[name], p.Archive
			p.membership.Stores = append(p.membership.Stores, state.Store{Name: name, Has: disk.Ranges{{Low: 1, High: 40}}})
		}
		p.set = SetOf(stores, func() *state.Membership { return p.membership })
		test(p)
	})
}

// lose deletes from a store the bodies that end at a height.
func (p *pair) lose(store, high string) {
	paths, err := filepath.Glob(p.dirs[store] + "/*/bodies/*/*/*/" + high + "-*")
	check(p.T, err)
	check(p.T, os.Remove(paths[0]))
}

func (p *pair) find(h ledger.Height) error {
	ctx, cancel := context.WithTimeout(p.Context(), ReadTimeout)
	defer cancel()
	_, err := p.set.NewReader(ledger.NewLineage(p.log.Genesis), nil).Find(ctx, h, WithBodies)
	return err
}

func TestAReadTakesWhatEitherStoreHas(t *testing.T) {
	withPair(t, func(p *pair) {
		p.lose("main", "010")
		p.lose("second", "020")
		reader := p.set.NewReader(ledger.NewLineage(p.log.Genesis), nil)
		for h := ledger.Height(1); h <= 40; h++ {
			span, err := reader.Read(p.Context(), h, 1)
			if check(p.T, err); span.Blocks[0].Header != p.log.Block(h).Header {
				p.Errorf("block %d is another", h)
			}
		}
		if p.lose("main", "020"); !Lacks(p.find(20)) {
			p.Errorf("a block that neither has gives %v", p.find(20))
		}
	})
}

func TestAStoreThatHangsHoldsUpOnlyTheFirstRead(t *testing.T) {
	withPair(t, func(p *pair) {
		p.troubles["main"].hung.Store(true)
		reader, began := p.set.NewReader(ledger.NewLineage(p.log.Genesis), nil), time.Now()
		for h := ledger.Height(1); h <= 40; h += 5 {
			_, err := reader.Find(p.Context(), h, WithBodies)
			check(p.T, err)
		}
		if waited := time.Since(began); waited != storeStart {
			p.Errorf("the reads have waited %v of simulated time", waited)
		}
	})
}

func TestAStoreThatIsAwayOrLacksTheBlockIsNotAskedFirst(t *testing.T) {
	for name, spoil := range map[string]func(*pair){
		"away":    func(p *pair) { p.set.Store("main").SetAway(true) },
		"behind":  func(p *pair) { p.set.Store("main").SetBehind(true) },
		"lacking": func(p *pair) { p.membership.Stores[0].Has = disk.Ranges{{Low: 21, High: 40}} },
		"dropped": func(p *pair) { p.membership.Stores = p.membership.Stores[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				spoil(p)
				if check(p.T, p.find(7)); p.troubles["main"].listings.Load() > 0 {
					p.Error("it was asked")
				}
			})
		})
	}
}

// A reader that is told that entries are gone passes over them.
func TestABlockIsNotCalledMissingWhileAStoreThatShouldHaveItCannotSay(t *testing.T) {
	for name, spoil := range map[string]func(*pair){
		"failing": func(p *pair) { p.troubles["second"].broken.Store(true) },
		"hung":    func(p *pair) { p.troubles["second"].hung.Store(true) },
		"an empty mount point": func(p *pair) {
			p.lose("second", "010")
			p.set.Store("second").SetAway(true)
		},
		"with no address": func(p *pair) { p.membership.Stores[1].Name = "third" },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p *pair) {
				p.lose("main", "010")
				spoil(p)
				if err := p.find(7); err == nil || Unusable(err) {
					p.Errorf("the read gives %v", err)
				}
				p.membership.Stores[1].Has = disk.Ranges{{Low: 21, High: 40}}
				if err := p.find(7); !Lacks(err) || !errors.Is(err, fs.ErrNotExist) {
					p.Errorf("once the log says that the store lacks it too, the read gives %v", err)
				}
			})
		})
	}
}

// transfers begins some large ones of a class, and returns how many get their turn at once. Each ends after a second.
func transfers(t *testing.T, a *Archive, class Class, count int, all *sync.WaitGroup) int64 {
	var begun atomic.Int64
	for range count {
		all.Go(func() {
			end, err := a.traffic.begin(class.Apply(t.Context()), leastQueuedBytes)
			if err != nil {
				t.Error(err)
				return
			}
			begun.Add(1)
			time.Sleep(time.Second)
			end()
		})
	}
	synctest.Wait()
	return begun.Load()
}

func TestUploadsGoBeforeChecksAndChecksBeforeAllElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := new(Archive)
		var all sync.WaitGroup
		want := func(class Class, count int, admitted int64) {
			t.Helper()
			if got := transfers(t, a, class, count, &all); got != admitted {
				t.Errorf("%d of %d transfers of class %d begin at once, want %d", got, count, class, admitted)
			}
		}
		want(Spare, 20, 20)
		want(Check, 20, maxUrgentTransfers)
		want(Upload, 20, 20)
		all.Wait()

		want(Upload, 20, 20)
		want(Check, 20, 1)
		want(Spare, 20, maxSpareTransfers)
		all.Wait()
	})
}

func TestSpareWorkTakesATenthOfTheTimeWhileTheStoreIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := new(Archive), time.Now()
		var all sync.WaitGroup
		a.SetBehind(true)
		transfers(t, a, Spare, 4, &all)
		if all.Wait(); time.Since(began) != 31*time.Second {
			t.Errorf("four transfers of a second take %v of simulated time", time.Since(began))
		}
		began = time.Now()
		transfers(t, a, Spare, 4, &all)
		a.SetBehind(false)
		if all.Wait(); time.Since(began) != time.Second {
			t.Errorf("once the store has caught up, they take %v", time.Since(began))
		}
	})
}

func TestFillingAllButStopsWhileTheStoreIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := new(Archive)
		want := func(ctx context.Context, waits time.Duration, ample bool) {
			t.Helper()
			began := time.Now()
			if got := a.Yield(ctx); got != ample || time.Since(began).Truncate(time.Second) != waits {
				t.Errorf("a step waits %v, and may take several segments: %v", time.Since(began), got)
			}
		}
		want(t.Context(), 0, true)
		a.SetBehind(true)
		want(Check.Apply(t.Context()), 0, true)
		want(t.Context(), yieldFor, false)
		want(t.Context(), yieldFor, false)
		time.AfterFunc(time.Second, func() { a.SetBehind(false) })
		want(t.Context(), time.Second, false)
		time.Sleep(tightFor + time.Second)
		want(t.Context(), 0, true)
	})
}
