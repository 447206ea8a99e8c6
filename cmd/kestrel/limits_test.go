package main

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

// agree has two hospitals run a command.
func (c cluster) agree(command string) outcome {
	c.t.Helper()
	c.run("", command).exits(cli.ExitDone)
	second, err := c.OperatorFor("hospital-02")
	check(c.t, err)
	return c.runWith(second, "", command).exits(cli.ExitDone)
}

func (c cluster) awaitOutput(command, want string) {
	c.t.Helper()
	for ctx := deadline(c.t); !strings.Contains(c.run("", command).stdout, want); check(c.t, ctx.Err()) { //nolint:revive // until it does
	}
}

func TestTheLogsLimitOnGainsHoldsForAFeedAndIsRaisedWithNoRestart(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	c.agree("limits patients_gained_per_hour 1").prints("patients_gained_per_hour is 1.\n")
	patients := []string{"ann", "bob", "cy", "dee", "eve", "fay", "gus"} // more than the three sources could give in two of their hours
	for _, key := range patients {
		c.runScoped("admit\n", "append --key "+key).exits(0)
	}
	for _, key := range patients {
		c.run("order for "+key+"\n", "append --key "+key).exits(0)
	}

	// The light node's own key asks an acceptor for the feed.
	own, err := c.Node(c.scoped.Node)
	check(t, err)
	settings, err := config.Load(own.Config)
	check(t, err)
	source, err := c.Node("n1")
	check(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: settings.Credentials.ClientTLS(), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	call, err := api.NewLogClient(web, source.ClientURL).Feed(deadline(t), new(api.FeedRequest))
	check(t, err)
	defer call.Close()
	var next uint64
	for next < uint64(2*len(patients)) && call.Receive() {
		next = max(next, call.Msg().Next)
	}
	if err := call.Err(); err == nil || !strings.Contains(err.Error(), "too fast") || next < uint64(len(patients)) {
		t.Fatalf("the feed went on to position %d, and ended with %v", next, err)
	}
	for ctx, log := deadline(t), []byte(nil); !bytes.Contains(log, []byte("too fast")); check(t, ctx.Err()) {
		time.Sleep(50 * time.Millisecond)
		log, _ = os.ReadFile(own.LogFile)
	}

	c.agree("limits patients_gained_per_hour 1000")
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	want := strings.Repeat("admit\n", len(patients)) + "order for " + strings.Join(patients, "\norder for ") + "\n"
	c.runScoped("", "read --fresh --raw --node "+c.scoped.Node).exits(0).prints(want)
}

func TestTwoHospitalsTurnSelfHealingOnWithNoRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1) // whose nodes have it off
	for args, why := range map[string]string{
		"colour 1": "no limit named", "replace_after": "a value", "replace_after 5": "give a unit", "replace_after 1500ms": "whole seconds",
		"patients_gained_per_hour 0": "from 1 to", "patients_gained_per_hour 5,000": "whole number",
	} {
		c.run("", "limits "+args).exits(cli.ExitUsage, why)
	}
	c.run("", "limits scrub_period 30d --json").exits(cli.ExitDone).prints(`{"name":"scrub_period","seconded":false,"value":2592000}` + "\n")
	c.awaitOutput("limits", "another hospital runs kestrel limits scrub_period 720h0m0s")
	check(t, c.Stop("n3"))
	c.agree("limits replace_after 1s").prints("replace_after is 1s.\n")
	var status client.Status
	for ctx := deadline(t); !slices.Contains(status.Acceptors, "n4"); check(t, ctx.Err()) {
		c.run("", "status --json").decodeStatus(&status)
	}
}
