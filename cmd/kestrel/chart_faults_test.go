package main

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

// placeNamesakes leaves ann's warfarin open and her aspirin cancelled, both under number 7, and an order ended whose filler's number was only mentioned.
func placeNamesakes(b *bridge) {
	for _, m := range [][]string{
		{"RDE", "m1", "ORC|NW|7", "warfarin"}, {"RDE", "m2", "ORC|NW|7", "aspirin"}, {"RDE", "m3", "ORC|CA|7", "aspirin"},
		{"ORM", "m4", "ORC|NW|8", "morphine"}, {"RDE", "m5", "ORC|RE|8|90", "morphine"}, {"ORM", "m6", "ORC|DC|8", "morphine"},
	} {
		wantAck(b.t, b.insist(aboutDrug(m[0], m[1], m[2], m[3])), "|AA|")
	}
}

func aboutDrug(kind, id, orc, drug string) string {
	return strings.Replace(hl7Message(kind, id, "ann", orc), "warfarin", drug, 1)
}

func judgesNamesakes(b *bridge, round string) {
	b.t.Helper()
	wantAck(b.t, b.insist(aboutDrug("RDS", round+"1", "ORC|RE|7", "warfarin")), "|AA|")
	wantAck(b.t, b.insist(aboutDrug("RDS", round+"2", "ORC|RE|7", "aspirin")), "|AE|", "has ended")
	wantAck(b.t, b.insist(aboutDrug("RDS", round+"3", "ORC|RE||90", "morphine")), "|AE|", "has ended")
}

func TestAScopedHospitalsOrdersAreJudgedWithOutlinesOffAndAfterAReplacement(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 1, Scoped: 1, Light: true, OutlinesOff: true, DieWithParent: true})
	scoped := c.Scoped()[0]
	holds := func(round string) {
		t.Helper()
		judgesNamesakes(c.inbound(scoped.Profile), round)
		kestrel(t, "", "chart", "SECRET-ann", "--timeout", "1m", "--profile", scoped.Profile, "--user", "dr-a", "--purpose", "care").says("1 open, 0 held, 2 ended, 0 unread.")
		c.run("", "chart SECRET-ann").says("1 open, 0 held, 2 ended, 0 unread.")
	}
	placeNamesakes(c.inbound(scoped.Profile))
	holds("first")
	c.run("", "member replace n1=n4").exits(cli.ExitDone)
	holds("replaced")
	check(t, c.Stop(scoped.Node))
	holds("with no node")
}

func TestOrdersAreJudgedAfterADiscardAndNoChartPassesForWhole(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 1, Retain: 1 << 20, DieWithParent: true})
	placeNamesakes(c.inbound(c.ProfilePath()))
	c.awaitDigests("SECRET-ann", 6)
	c.awaitStoredDigest("n1", 5)
	filler := c.dialAs("hospital-02")
	for ctx := deadline(t); !strings.Contains(c.run("", "read --from 5 --limit 1").stderr, "discarded"); check(t, ctx.Err()) {
		disaster{cluster: c}.fill(filler, 20, 100_000)
	}
	if chart := c.run("", "chart SECRET-ann"); chart.code == cli.ExitDone || strings.Contains(chart.stdout, "give the mark") {
		t.Errorf("the chart is %+v", chart)
	}
	judgesNamesakes(c.inbound(c.ProfilePath()), "discarded")
}
