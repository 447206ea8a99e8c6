//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const byClerk = " --user clerk --reason checked"

func startLinking(t *testing.T, o dev.Options) disaster {
	t.Parallel()
	o.Dir, o.Acceptors, o.DieWithParent = t.TempDir(), cmp.Or(o.Acceptors, 3), true
	d := disaster{startClusterWith(t, o), o}
	check(t, d.AllowOwnLinks(deadline(t)))
	return d
}

// chartIs requires the keys of the entries that a lookup prints, and its mark.
func (o outcome) chartIs(want string) {
	o.t.Helper()
	var chart struct {
		Entries []client.Entry
		AsOf    string `json:"as_of"`
	}
	o.decode(&chart)
	got := ""
	for _, e := range chart.Entries {
		got += e.Key + " "
	}
	if got += chart.AsOf; got != want {
		o.t.Fatalf("the chart is %q, want %q", got, want)
	}
}

// apiAt returns the bare API of a node, as programs that know nothing of links call it.
func (d disaster) apiAt(name string) api.LogClient {
	in := func(file string) string { return filepath.Join(d.options.Dir, file) }
	credentials, err := enrol.Load(enrol.Files{Root: in("root.pem"), Certificate: in("certificate.pem"), Key: in("key.pem")})
	check(d.t, err)
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(), ForceAttemptHTTP2: true}
	d.t.Cleanup(transport.CloseIdleConnections)
	return api.NewLogClient(&http.Client{Transport: transport}, d.node(name).ClientURL)
}

// lookUpAt repeats a lookup until its answer is final.
func lookUpAt(ctx context.Context, node api.LogClient, req *api.LookupRequest) (*api.LookupResponse, error) {
	for {
		res, err := node.Lookup(ctx, req)
		if reason := api.FailureOf(err).GetReason(); err == nil || ctx.Err() != nil || reason == api.Reason_REASON_INVALID || reason == api.Reason_REASON_ABANDONED {
			return res, err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestALinkMakesOneChartAndItsUndoIsExact(t *testing.T) {
	d := startLinking(t, dev.Options{})
	d.run("", "link a b"+byClerk).exits(cli.ExitFailed, "written on neither")
	d.run("warfarin\n", "append --key a").exits(cli.ExitDone)
	d.run("", "link a a"+byClerk).exits(cli.ExitUsage, "two different keys")
	d.run("", "link a b").exits(cli.ExitUsage, "reason")
	d.run("", "link undo a b"+byClerk).exits(cli.ExitFailed, "no link joins")
	d.run("", "link a b --json"+byClerk).exits(cli.ExitDone).prints(`{"position":1,"era":0,"already":false}` + "\n")
	d.run("", "link b a --json"+byClerk).exits(cli.ExitDone).prints(`{"position":1,"era":0,"already":true}` + "\n")
	d.run("", "lookup b --fresh --json").chartIs("a a b L3")

	d.run("apixaban\n", "append --key b --unchanged-since 1").exits(cli.ExitCondition, "has changed")
	d.run("apixaban\n", "append --key b --unchanged-since 3").exits(cli.ExitCondition, "linked to others")
	d.run("note\n", "append --key b --unchanged-since L3").exits(cli.ExitDone)
	c := d.dial()
	w, err := c.NewWriter(deadline(t))
	check(t, err)
	_, err = w.AppendIf(deadline(t), "a", ledger.Mark{Position: 3}.With(ledger.WholeChart), []byte("note"))
	refused, _ := errors.AsType[*client.ConditionError](err)
	if winner, err := c.Winner(deadline(t), refused); err != nil || winner.Key != "b" {
		t.Errorf("the winner is on %q: %v", winner.Key, err)
	}

	d.run("", "link b c"+byClerk).exits(cli.ExitDone)
	d.run("", "link undo a c"+byClerk).exits(cli.ExitFailed, "through other keys")
	d.run("", "link undo b a"+byClerk).exits(cli.ExitDone)
	d.run("", "link undo a b --json"+byClerk).exits(cli.ExitDone).prints(`{"position":6,"era":0,"already":true}` + "\n")
	d.run("", "lookup a --fresh --json").chartIs("a a a 8")
	d.run("", "lookup c --fresh --json").chartIs("b b b c b L8")
	d.run("", "link a c"+byClerk).exits(cli.ExitFailed, "undone, at position 6", "--again") // which would join a and b again
	d.run("", "link a b --again"+byClerk).exits(cli.ExitDone)
	late := client.LinkRequest{Old: "a", Survivor: "b", User: "clerk", Reason: "late", MadeAt: new(ledger.Position(1))}
	if _, err := c.Unlink(deadline(t), late); !errors.Is(err, client.ErrLinkRefused) {
		t.Errorf("an undo of the earlier link gave %v", err)
	}
	_, err = c.Link(deadline(t), client.LinkRequest{Old: "x", Survivor: "y", User: "registry", Reason: "merge", AnyKeys: true})
	check(t, err)
	h, err := c.Lookup(deadline(t), "a", client.LookupOptions{Fresh: true, Before: 1, ChartAt: 10})
	if check(t, err); len(h.Entries) != 1 || len(h.Chart.Keys) != 3 {
		t.Errorf("reaching back gave %d entries, of %+v", len(h.Entries), h.Chart)
	}
}

func TestACallerThatKnowsNoLinksIsNeverGivenHalfAChart(t *testing.T) {
	d := startLinking(t, dev.Options{})
	gateway, err := d.AddGateway(deadline(t))
	check(t, err)
	d.run("warfarin\n", "append --key a").exits(cli.ExitDone)
	d.run("visit\n", "append --key b").exits(cli.ExitDone)
	d.run("", "link a b"+byClerk).exits(cli.ExitDone)
	for _, name := range []string{"n2", gateway.Name} {
		node, ctx := d.apiAt(name), deadline(t)
		if _, err := lookUpAt(ctx, node, &api.LookupRequest{Key: "b", Fresh: true}); api.FailureOf(err).GetReason() != api.Reason_REASON_INVALID {
			t.Errorf("without links, %s gave %v", name, err)
		}
		if page, err := lookUpAt(ctx, node, &api.LookupRequest{Key: "b", Fresh: true, Links: true}); len(page.GetEntries()) != 4 || page.GetAsOf() != "L4" {
			t.Errorf("%s gave %v, %v", name, page, err)
		}
		later := &api.LookupRequest{Key: "b", Fresh: true, Links: true, From: 2} // as after a page from before the link
		_, err := lookUpAt(ctx, node, later)
		if f := api.FailureOf(err); f.GetReason() != api.Reason_REASON_ABANDONED || f.GetFirstPosition() != 4 {
			t.Errorf("across the link, %s gave %v", name, err)
		}
		later.ChartChanged = 4
		if page, err := lookUpAt(ctx, node, later); len(page.GetEntries()) != 2 {
			t.Errorf("for the same chart, %s gave %v, %v", name, page, err)
		}
	}
}

func TestOperatorsSeeWhomALinkWouldStopBeforeTheyAllowAny(t *testing.T) {
	d := startLinking(t, dev.Options{})
	mpi, err := d.SystemProfileFor("north", "mpi")
	check(t, err)
	second, err := d.OperatorFor("hospital-02")
	check(t, err)
	d.runWith(mpi, "visit\n", "append --key a").exits(cli.ExitDone)
	d.runWith(mpi, "", "link a b"+byClerk).exits(cli.ExitFailed, "kestrel link allow north/mpi")
	d.run("", "link allow mpi").exits(cli.ExitUsage, "HOSPITAL/SYSTEM")
	d.run("", "link allow north/mpi --per-day 1 --json").exits(cli.ExitDone).prints(`{"per_day":1,"seconded":false,"system":"north/mpi"}` + "\n")
	d.runWith(mpi, "", "link a b"+byClerk).exits(cli.ExitFailed, "may not link")

	_, err = lookUpAt(deadline(t), d.apiAt("n3"), &api.LookupRequest{Key: "a"})
	check(t, err)
	check(t, errors.Join(d.Stop("n3"), d.Start(deadline(t), "n3"), d.WaitHealthy(deadline(t))))
	d.runWith(second, "", "link allow north/mpi --per-day 1").exits(cli.ExitFailed, "hospital-01/dev looked a patient up without following links, at n3")
	d.runWith(second, "", "link allow north/mpi --per-day 1 --anyway").exits(cli.ExitDone).prints("north/mpi may make 1 links a day.\n")
	d.runWith(mpi, "", "link a b"+byClerk).exits(cli.ExitDone)
	d.runWith(mpi, "", "link undo a b"+byClerk).exits(cli.ExitDone)

	d.run("", "link bar north/mpi").exits(cli.ExitDone)
	var linkers admin.Linkers
	if d.run("", "link systems --json").decode(&linkers); !slices.Contains(linkers.Systems, admin.Linker{System: "north/mpi", AskedBy: "hospital-01"}) {
		t.Errorf("the systems are %+v", linkers.Systems)
	}
	d.runWith(second, "", "link bar north/mpi").exits(cli.ExitDone).prints("north/mpi may not link.\n")
	d.runWith(mpi, "", "link a c"+byClerk).exits(cli.ExitFailed, "may not link")
}

func TestAThirdHospitalIsOwedAChartJustWhileItIsLinked(t *testing.T) {
	d := startLinking(t, dev.Options{Scoped: 2})
	third, stranger := d.Scoped()[0], d.Scoped()[1]
	d.runWith(third.Profile, "visit\n", "append --key b").exits(cli.ExitDone)
	d.run("before\n", "append --key a").exits(cli.ExitDone)
	d.run("", "link a b"+byClerk).exits(cli.ExitDone)
	d.run("during\n", "append --key a").exits(cli.ExitDone)

	d.runWith(third.Profile, "", "lookup b --fresh").exits(cli.ExitFailed, "position 1 is outside")
	d.runWith(third.Profile, "", "lookup b --fresh --from 2 --json").chartIs("a b a L5")
	d.runWith(third.Profile, "", "lookup b --fresh --user nurse --purpose round --json").chartIs("b a a b a L5")
	d.runWith(third.Profile, "", "access --key a").exits(cli.ExitDone)
	d.runWith(stranger.Profile, "", "lookup b --fresh --from 2").exits(cli.ExitFailed, "outside")

	d.run("", "link undo a b"+byClerk).exits(cli.ExitDone)
	d.run("after\n", "append --key a").exits(cli.ExitDone)
	d.run("still its own patient\n", "append --key b").exits(cli.ExitDone)
	d.runWith(third.Profile, "", "lookup a --fresh --from 7").exits(cli.ExitFailed, "position 7 is outside")
	d.runWith(third.Profile, "", "access --key a").exits(cli.ExitFailed, "not among")
	for scoped, want := range map[dev.Scoped][]ledger.Position{third: {0, 2, 3, 4, 5, 6, 8}, stranger: nil} {
		for _, node := range []string{scoped.Node, "n2"} {
			if got := d.owedAt(scoped.Profile, node); !slices.Equal(got, want) {
				t.Errorf("%s reads %v at %s, want %v", scoped.Hospital, got, node, want)
			}
		}
	}

	for key, outOfScope := range map[string]bool{"a": true, "b": false} {
		lines, err := d.dial().Disclosures(deadline(t), key)
		check(t, err)
		has := func(want bool, kind admin.DisclosureKind, hospital string, also func(admin.Disclosure) bool) {
			t.Helper()
			if slices.ContainsFunc(lines, func(l admin.Disclosure) bool { return l.Kind == kind && l.Hospital == hospital && also(l) }) != want {
				t.Errorf("a line %q of %s for %s is wanted: %v; the lines are %+v", kind, hospital, key, want, lines)
			}
		}
		says := func(words string) func(admin.Disclosure) bool {
			return func(l admin.Disclosure) bool { return strings.Contains(l.Detail, words) }
		}
		has(true, admin.KeysLinked, "hospital-01", says("positions 2 and 3"))
		has(true, admin.KeysUnlinked, "hospital-01", says("positions 5 and 6"))
		has(key == "a", admin.PatientGained, third.Hospital, says("through the link at position 2"))
		has(true, admin.DisclosedByRead, third.Hospital, says(""))
		has(true, admin.DisclosedByLookup, third.Hospital, func(l admin.Disclosure) bool { return l.User == "nurse" })
		has(outOfScope, admin.DisclosedByLookup, third.Hospital, func(l admin.Disclosure) bool { return l.User == "nurse" && l.OutOfScope })
		has(false, admin.DisclosedByRead, stranger.Hospital, says(""))
		has(false, admin.PatientGained, stranger.Hospital, says(""))
	}
}

// owedAt reads all that a scoped key is owed, and requires that it can read the whole of each link that it meets.
func (d disaster) owedAt(path, node string) (positions []ledger.Position) {
	profile, err := client.LoadProfile(path)
	check(d.t, err)
	c, err := client.Dial(deadline(d.t), profile, client.Options{Node: node})
	check(d.t, err)
	defer c.Close()
	for e, err := range c.Read(deadline(d.t), client.Query{Fresh: true}) {
		check(d.t, err)
		positions = append(positions, e.Position)
		if _, isLink := e.LinkHalf(); isLink {
			link, err := c.ReadLink(deadline(d.t), e)
			if check(d.t, err); fmt.Sprint(link.Old, link.Survivor, link.User) != "abclerk" {
				d.t.Errorf("position %d is half of %+v", e.Position, link)
			}
		}
	}
	return positions
}

func TestALogTakesNoLinkUntilItIsSwitched(t *testing.T) {
	eachRelease(t, func(t *testing.T, o dev.Options, _ string) {
		c := startClusterWith(t, o)
		c.wantLifted()
		check(t, c.AllowOwnLinks(deadline(t)))
		c.run("", "link patient-0 patient-1"+byClerk).exits(cli.ExitFailed, "kestrel upgrade 9")
		c.run("", "link allow north/mpi").exits(cli.ExitUsage, "kestrel upgrade 9")
	})
}
