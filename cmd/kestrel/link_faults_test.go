//go:build unix

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const anticoagulant = "anticoagulant"

// A race is rounds in which hospitals order for three keys, while those are linked and parted.
type race struct {
	disaster
	ctx      context.Context
	linker   *client.Client
	orderers []*client.Client
	rounds   atomic.Int64
}

func (d disaster) dialAs(hospital string) *client.Client {
	path, err := d.ProfileFor(hospital)
	check(d.t, err)
	profile, err := client.LoadProfile(path)
	check(d.t, err)
	c, err := client.Dial(deadline(d.t), profile, client.Options{})
	check(d.t, err)
	d.t.Cleanup(func() { _ = c.Close() })
	return c
}

// order appends an anticoagulant unless the chart has one. An old program sees only its own key's entries, and its mark has no flag.
func (r *race) order(c *client.Client, key string, old bool) error {
	w, err := c.NewWriter(r.ctx)
	for err == nil {
		var h *client.History
		if h, err = c.Lookup(r.ctx, key, client.LookupOptions{Fresh: true}); err != nil {
			break
		} else if slices.ContainsFunc(h.Entries, func(e client.Entry) bool { return string(e.Payload) == anticoagulant && (!old || e.Key == key) }) {
			return nil
		} else if old {
			h.AsOf = h.AsOf.Plain()
		}
		_, err = w.AppendIf(r.ctx, key, h.AsOf, []byte(anticoagulant))
		if refused, ok := errors.AsType[*client.ConditionError](err); ok && refused.Refusal.Reason == ledger.Conflict {
			err = nil
		} else if ok && old || err == nil {
			return nil
		}
	}
	return err
}

// round links the first two keys beforehand in most rounds. The third is linked, and sometimes parted, while the orders race.
func (r *race) round(n int) error {
	keys := []string{fmt.Sprint(n, "a"), fmt.Sprint(n, "b"), fmt.Sprint(n, "c")}
	link := func(i int) client.LinkRequest {
		return client.LinkRequest{Old: keys[i], Survivor: keys[1], User: "clerk", Reason: "race"}
	}
	w, err := r.linker.NewWriter(r.ctx)
	if err == nil {
		_, err = w.Append(r.ctx, keys[1], []byte("admitted"))
	}
	if err == nil && n%4 > 0 {
		_, err = r.linker.Link(r.ctx, link(0))
	}
	failures := make([]error, 1+2*len(r.orderers))
	var racing sync.WaitGroup
	racing.Go(func() {
		if _, failures[0] = r.linker.Link(r.ctx, link(2)); failures[0] == nil && n%3 == 0 {
			_, failures[0] = r.linker.Unlink(r.ctx, link(2))
		}
	})
	for i := range 2 * len(r.orderers) {
		racing.Go(func() {
			time.Sleep(time.Duration(n*i%7) * 5 * time.Millisecond) // so that each side wins some rounds
			failures[1+i] = r.order(r.orderers[i/2], keys[(i+n)%3], i%2 == 1)
		})
	}
	racing.Wait()
	return errors.Join(append(failures, err)...)
}

func (r *race) awaitRounds(count int64) {
	for until := r.rounds.Load() + count; r.rounds.Load() < until; time.Sleep(10 * time.Millisecond) {
		check(r.t, context.Cause(r.ctx))
	}
}

// judge replays the log with a plain set of links. It returns how many orders landed on a key that was linked at the time.
func (r *race) judge() (whileLinked int) {
	stand, ordered := map[[2]string]bool{}, map[string]bool{}
	var before client.Entry
	for e, err := range r.linker.Read(deadline(r.t), client.Query{Fresh: true}) {
		check(r.t, err)
		if link, ok := client.LinkOf(before, e); ok {
			stand[[2]string{link.Old, link.Survivor}] = !link.Undo
		} else if half, ok := before.LinkHalf(); ok && half.First == before.Position {
			r.t.Errorf("position %d is half of a link, and the next is not the other", before.Position)
		}
		if before = e; string(e.Payload) != anticoagulant {
			continue
		}
		round, chart := e.Key[:len(e.Key)-1], []string{e.Key}
		joined := func(key string) bool { return key == round+"b" || stand[[2]string{key, round + "b"}] }
		for _, key := range []string{round + "a", round + "b", round + "c"} {
			if key != e.Key && joined(key) && joined(e.Key) {
				chart = append(chart, key)
			}
		}
		if slices.ContainsFunc(chart, func(key string) bool { return ordered[key] }) {
			r.t.Errorf("position %d is a second anticoagulant in the chart %v", e.Position, chart)
		}
		ordered[e.Key] = true
		whileLinked += min(len(chart)-1, 1)
	}
	return whileLinked
}

func TestRacingOrdersNeverGiveALinkedChartTwoOfTheSame(t *testing.T) {
	slowtest.Mark(t)
	d := startLinking(t, dev.Options{Acceptors: 5, Spares: 2})
	ctx, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	defer time.AfterFunc(5*time.Minute, func() { fail(errors.New("the race hangs")) }).Stop()
	r := &race{disaster: d, ctx: ctx, linker: d.dial(), orderers: []*client.Client{d.dialAs("hospital-02"), d.dialAs("hospital-03"), d.dialAs("north")}}
	var over atomic.Bool
	var racing sync.WaitGroup
	for lane := range 4 {
		racing.Go(func() {
			for n := lane * 1_000_000; !over.Load() && ctx.Err() == nil; n++ {
				if err := r.round(n); err != nil {
					fail(err)
				}
				r.rounds.Add(1)
			}
		})
	}
	for _, swap := range []string{"n1=n6", "n2=n7"} { // the linker's own node, and an orderer's
		r.awaitRounds(20)
		var status client.Status
		d.run("", "status --wait --json").decode(&status)
		check(t, d.Kill(status.Leader))
		r.awaitRounds(20)
		check(t, errors.Join(d.Start(deadline(t), status.Leader), d.WaitHealthy(deadline(t))))
		d.run("", "member replace "+swap).exits(cli.ExitDone)
		check(t, d.Kill(swap[:2]))
	}
	r.awaitRounds(20)
	over.Store(true)
	racing.Wait()
	check(t, context.Cause(ctx))
	if whileLinked := r.judge(); whileLinked == 0 {
		t.Errorf("in %d rounds no order landed on a linked key", r.rounds.Load())
	}
}

// fill appends entries on other patients.
func (d disaster) fill(c *client.Client, count, payloadBytes int) {
	w, err := c.NewWriter(deadline(d.t))
	check(d.t, err)
	payload := make([]byte, payloadBytes)
	for i := range count {
		rand.Read(payload)
		check(d.t, w.Send(d.t.Context(), fmt.Sprint("other ", i%1000), payload, func(*ledger.Receipt, error) {}))
	}
	check(d.t, w.Flush(deadline(d.t)))
}

func TestAMarkOlderThanTheWindowIsJudgedAgainstTheWholeChart(t *testing.T) {
	slowtest.Mark(t)
	d := startLinking(t, dev.Options{Acceptors: 1})
	for _, pair := range []string{"quiet-a quiet-b", "busy-a busy-b"} {
		d.run("admitted\n", "append --key "+strings.Fields(pair)[0]).exits(cli.ExitDone)
		d.run("", "link "+pair+byClerk).exits(cli.ExitDone)
	}
	d.run("warfarin\n", "append --key late-a").exits(cli.ExitDone)
	const mark = "7" // of readers that have seen all of that
	d.run("warfarin\n", "append --key busy-a").exits(cli.ExitDone)
	d.run("", "link late-a late-b"+byClerk).exits(cli.ExitDone)
	d.fill(d.dial(), 1_300_000, 1)
	d.run("", "lookup quiet-a --fresh").exits(cli.ExitDone) // so the index has caught up

	d.run("apixaban\n", "append --key busy-b --unchanged-since L"+mark).exits(cli.ExitCondition, "position 7")
	d.run("apixaban\n", "append --key late-b --unchanged-since "+mark).exits(cli.ExitCondition, "has changed")
	d.run("apixaban\n", "append --key quiet-b --unchanged-since "+mark).exits(cli.ExitCondition, "linked to others")
	signsForItself, err := d.ProfileFor("north")
	check(t, err)
	d.runWith(signsForItself, "apixaban\n", "append --key quiet-b --unchanged-since L"+mark).exits(cli.ExitCondition, "too old")
	d.run("apixaban\n", "append --key quiet-b --unchanged-since L"+mark).exits(cli.ExitDone)
}

func TestALinkOutlivesItsEntriesEveryAcceptorAndARestore(t *testing.T) {
	slowtest.Mark(t)
	d := startLinking(t, dev.Options{Spares: 3, Retain: 1 << 20})
	d.run("admitted\n", "append --key a").exits(cli.ExitDone)
	d.run("", "link a b"+byClerk).exits(cli.ExitDone)
	c := d.dial()
	for ctx := deadline(t); !strings.Contains(d.run("", "read --from 2 --limit 1").stderr, "discarded"); d.fill(c, 20, 100_000) {
		check(t, ctx.Err())
	}
	check(t, c.Close())
	d.run("", "member replace n1=n4 n2=n5 n3=n6").exits(cli.ExitDone)
	d.strike("n4", "n5", "n6")
	d.restore()

	d.run("", "lookup b --fresh").exits(cli.ExitFailed, "incomplete")
	var order struct{ Position ledger.Position }
	var chart outcome
	for ctx := deadline(t); chart.t == nil || strings.Contains(chart.stderr, "incomplete"); check(t, ctx.Err()) { // a last discard may take the new entry too
		d.run("warfarin\n", "append --key a --json").decode(&order)
		chart = d.run("", fmt.Sprint("lookup b --fresh --json --from ", order.Position))
	}
	end := fmt.Sprint("1:", order.Position+1)
	chart.chartIs("a L" + end)
	d.run("apixaban\n", "append --key b --unchanged-since "+end).exits(cli.ExitCondition, "linked to others")
	d.run("", "link undo a b"+byClerk).exits(cli.ExitDone)
}

func TestAnUndoThatARestoreGivesUpIsListedFirst(t *testing.T) {
	d := startLinking(t, dev.Options{})
	d.run("admitted\n", "append --key a").exits(cli.ExitDone)
	d.run("", "link a b"+byClerk).exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("order\n", "append --key c").exits(cli.ExitDone)
	d.run("", "link undo a b"+byClerk).exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Stop("n1"))
	found, out := filepath.Join(t.TempDir(), "found"), filepath.Join(t.TempDir(), "orphans")
	check(t, os.Rename(d.node("n1").DataDir, found))
	d.strike("n2")
	d.restore()

	d.run("", "lookup b --fresh --json").chartIs("a a b L1:3")
	d.run("", "orphans --out "+out+" "+found).exits(cli.ExitDone, `LINKS FIRST: the undo that "hospital-01" made at position 4`)
	list, err := os.ReadFile(filepath.Join(out, "hospital-01.jsonl"))
	check(t, err)
	got := ""
	for line := range bytes.Lines(list) {
		var o recovery.Orphan
		check(t, json.Unmarshal(line, &o))
		got += fmt.Sprint(o.Position, o.Link, " ")
	}
	if got != "4undo 5undo 3 " {
		t.Errorf("the list has %q", got)
	}
	d.run("", "link undo a b"+byClerk).exits(cli.ExitDone)
}
