package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
)

// The viewer has no certificate, and only the console's address. The console once never asked for an entry.
func TestTheConsoleShowsNoPayloadUnlessLookupsAreAllowed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	screen, err := console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	defer screen.Close()
	request, err := http.NewRequestWithContext(deadline(t), http.MethodPost, screen.URL+"lookup", strings.NewReader("ann"))
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if check(t, err); strings.Contains(string(answer), "warfarin") || response.StatusCode != http.StatusForbidden {
		t.Errorf("the console answers %s: %s", response.Status, answer)
	}
}
