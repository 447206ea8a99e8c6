package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"example.com/kestrel/client"
)

func TestConsoleDrawsAWholeCopyAsWholeAndShowsTheArchivesCaveats(t *testing.T) {
	t.Parallel()
	member := func(name string, whole bool) client.Member {
		heartbeat := &client.Heartbeat{Alive: true, Current: true, HoldsFrom: 901, HoldsThrough: 910, Whole: whole}
		return client.Member{Name: name, Hospital: "north", Standing: "serving", Heartbeat: heartbeat}
	}
	none := []string{}
	status := client.Status{
		Node: "n1", Leader: "n1", Fresh: true, Height: 1000, Acceptors: []string{"n1", "n2"}, Members: []client.Member{member("n1", true), member("n2", false)},
		Problems: none, Advice: none, Matchmakers: none, Spares: none, SilentReplicas: none,
		Archive: &client.ArchiveStatus{KeepFrom: 901, Caveats: []string{"<b>any node</b> can destroy it"}},
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("../../internal/tools/console/web")))
	mux.HandleFunc("/view.json", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"log": "test", "status": status})
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	page := browse(t, server.URL, "1 of 2 acceptors", "Note: &lt;b&gt;any node")
	for name, bars := range map[string]string{
		"whole":   `good archived" style="left: 0%; width: 90%;"></div><div class="good" style="left: 90%; width: 10%;"`,
		"copying": `warn archived" style="left: 0%; width: 90%;"></div><div class="warn" style="left: 90%; width: 1%;"`,
	} {
		if !regexp.MustCompile(regexp.QuoteMeta(bars) + `></div></div></td><td class="\w+">` + name).MatchString(page) {
			t.Errorf("the %s copy is not drawn as %s:\n%s", name, bars, page)
		}
	}
}
