package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/attack"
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
	a, err := attack.Named("altered-entry")
	check(t, err)
	f, err := a.Run(deadline(t))
	check(t, err)
	defer func() { check(t, f.Remove()) }()
	profile, err := client.LoadProfile(f.OperatorPath())
	check(t, err)
	c, err := console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	defer c.Close()
	kestrel(t, "", "console", "--profile", f.OperatorPath(), "--listen", ":0").exits(cli.ExitUsage, "not on loopback")
	browse(t, c.URL, "The log has forked.", "Branch A", "Branch B", "two blocks that cannot both be in the log")
}
