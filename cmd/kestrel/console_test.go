package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
)

// browse returns a page as a real browser has drawn it, once it holds all the given words.
// `go test -artifacts` keeps a picture of it.
func browse(t *testing.T, url string, shows ...string) (page string) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium")
	}
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--enable-logging=stderr", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=1500", "--window-size=1280,1200",
		"--screenshot=" + filepath.Join(t.ArtifactDir(), "console.png"), "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it does not start as root otherwise
	}
	for ctx := deadline(t); ; {
		var log strings.Builder
		cmd := exec.CommandContext(ctx, browser, args...)
		cmd.Stderr = &log
		out, err := cmd.Output()
		if err != nil || strings.Contains(log.String(), ":CONSOLE") { // a script failed, or wanted something from outside
			t.Fatalf("the browser ended with %v, wanting %q:\n%s\n%s", err, shows, &log, page)
		}
		page = string(out)
		missing := 0
		for _, want := range shows {
			if !strings.Contains(page, want) {
				missing++
			}
		}
		if missing == 0 {
			return page
		}
	}
}

func TestConsoleShowsAFork(t *testing.T) {
	f := fork(t, "altered-entry")
	profile, err := client.LoadProfile(f.OperatorPath())
	check(t, err)
	c, err := console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	defer c.Close()
	kestrel(t, "", "console", "--profile", f.OperatorPath(), "--listen", ":0").exits(cli.ExitUsage, "not on loopback")
	browse(t, c.URL, "The log has forked.", "Branch A", "Branch B", "two blocks that cannot both be in the log")
}

// withLookup returns the address of a console whose page looks the key up by itself, as a person would.
func withLookup(t *testing.T, profilePath, key string) string {
	profile, err := client.LoadProfile(profilePath)
	check(t, err)
	c, err := console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	c.AllowLookups()
	t.Cleanup(func() { _ = c.Close() })
	address, err := url.Parse(c.URL)
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.ModifyResponse = func(res *http.Response) error {
		if strings.HasSuffix(res.Request.URL.Path, "/console.js") {
			typing := strings.NewReader(fmt.Sprintf(`$("key").value = %q; $("find").click();`, key))
			res.Header.Del("Content-Length")
			res.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(res.Body, typing), res.Body}
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestConsoleShowsVersionsAndTheArchiveAndLooksUpOnlyForAReader(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Archive: "file://" + t.TempDir(), DieWithParent: true})
	c.run("<b>warfarin</b>\n", "append --key ann").exits(cli.ExitDone)
	c.run("heparin\n", "append --key bob").exits(cli.ExitDone)

	monitor := filepath.Join(c.enrol("screen", "monitor"), setup.ProfileFile)
	page := browse(t, withLookup(t, monitor, "ann"), `version">`+cli.Version(), "Archive's lag", "permission denied", `id="lookup" hidden`)
	if strings.Contains(page, "warfarin") {
		t.Errorf("a monitor sees an entry:\n%s", page)
	}
	page = browse(t, withLookup(t, c.ProfilePath(), "ann"), `id="lookup">`, "ann has 1 entry", "&lt;b&gt;warfarin")
	if strings.Contains(page, "heparin") {
		t.Errorf("another patient's entry is shown:\n%s", page)
	}
}
