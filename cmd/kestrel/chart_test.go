package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

func TestOrdersGuide(t *testing.T) {
	runDocument(t, "docs/use/orders.md", "/tmp/day", "\n[\"warfarin\"]\n", "\n412\n", "MSA|AA|m3|", "MSA|AE|m4|an order that", "MSA|AE|m5|an order that",
		"MSA|AA|m7|linked", "\n[\"aspirin\",\"warfarin\"]\n", `"morphine: 10 mg" under "1"`, "1 open, 1 held, 1 ended, 0 unread.", "give the mark L")
}

func TestAChartHasBothFormatsAndWhatItCannotRead(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	shows := func(r outcome, words ...string) {
		t.Helper()
		for _, word := range words {
			if !strings.Contains(r.exits(cli.ExitDone).stdout, word) {
				t.Errorf("the chart lacks %q:\n%s", word, r.stdout)
			}
		}
	}
	mllp, web := c.inbound(c.ProfilePath()), c.fhirBridge(c.ProfilePath())
	shows(c.run("", "chart SECRET-ann"), "0 open, 0 held, 0 ended, 0 unread.")
	wantAck(t, mllp.insist(hl7Message("RDE", "m1", "ann", "ORC|NW|1")), "|AA|")
	web.order(strings.Replace(fhirOrder("ann", "2", ""), "active", "on-hold", 1)).is(201)
	c.run("stop it \x1b[2J\n", "append --key SECRET-ann").exits(cli.ExitDone)
	shows(c.run("", "chart SECRET-ann"), "UNREAD", `"stop it \x1b[2J"`, "1 open, 1 held, 0 ended, 1 unread.")

	var chart medication
	check(t, json.Unmarshal([]byte(c.run("", "chart SECRET-ann --json").exits(cli.ExitDone).stdout), &chart))
	if len(chart.Open) != 1 || len(chart.Held) != 1 || len(chart.Unread) != 1 || !strings.Contains(chart.Texts[chart.Open[0].Position], "ORC|NW|1") {
		t.Fatalf("the chart is %+v", chart)
	}
	web.search("ann", "&status=active").is(200, `"total":2`, chart.Open[0].ID, "UNREAD ENTRY", `"system":"urn:nhs"`)
	mllp.answers(hl7Message("RDE", "m2", "ann", "ORC|DC|1", "ZKC|"+chart.Mark), "|AA|")
	mllp.answers(hl7Message("RDE", "m3", "ann", "ORC|NW|3", "ZKC|"+chart.Mark), "|AE|", "came first")

	scoped := []string{"chart", "SECRET-ann", "--timeout", "1m", "--profile", c.Scoped()[0].Profile}
	if refused := kestrel(t, "", scoped...); !strings.Contains(refused.stderr, "--user") || strings.Contains(refused.stdout, "open") {
		t.Errorf("a scoped key with no user gets %+v", refused)
	}
	shows(kestrel(t, "", append(scoped, "--user", "dr-a", "--purpose", "admission")...), "0 open, 1 held, 1 ended, 1 unread.")
}

func TestAFeedCanLeaveOutItsOwnHospital(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	wantAck(t, c.inbound(c.ProfilePath()).insist(hl7Message("RDE", "m1", "ann")), "|AA|")
	wantAck(t, c.inbound(south).insist(hl7Message("ORM", "m2", "ann")), "|AA|")
	for _, place := range [][]string{{"--consumer", "pharmacy"}, {"--cursor", filepath.Join(t.TempDir(), "cursor")}} {
		address, messages := listenForAll(t)
		c.bridge(c.ProfilePath(), append(place, "--deliver", address, "--others-only", "--annotate")...)
		if text := nextOf(t, messages); msh(text, 9) != "ORM" || !strings.Contains(text, "\rZKR|1||south|") {
			t.Errorf("with %s the listener first got %q", place[0], text)
		}
	}

	posts := make(chan string, 64)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var entry struct{ Payload []byte }
		_ = json.NewDecoder(r.Body).Decode(&entry) // an empty payload fails the test
		posts <- string(entry.Payload)
	}))
	defer webhook.Close()
	c.instance("consume others --others-only --webhook " + webhook.URL)
	if text := nextOf(t, posts); !strings.Contains(text, "|ORM|") {
		t.Errorf("the webhook first got %q", text)
	}
	c.run("", "consume others --webhook "+webhook.URL).exits(cli.ExitUsage, "another filter")
}
