package noderun

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestANodeThatStartsWithAWrongClockWaitsForIt(t *testing.T) {
	files := enroltest.Save(t, enroltest.Credentials(t, enroltest.Authority(t), enrol.Identity{Name: "n1", Hospital: "mercy", Node: true}))
	f := config.Defaults()
	f.Root, f.Certificate, f.Key, f.Enrolment = files.Root, files.Certificate, files.Key, files.Enrolment
	f.Peer.Listen, f.Peer.Advertise = ":7401", "log1.example:7401"
	f.Client.Listen, f.Client.Advertise = ":7400", "log1.example:7400"
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, f.Encode(), 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(ctx context.Context, t *testing.T, want int) {
		t.Helper()
		var said strings.Builder
		root := cli.Root("kestrel", "", Command())
		root.SetErr(&said)
		began := time.Now()
		code := cli.Run(ctx, root, []string{"run", "--config", path})
		if code != want || time.Since(began) < time.Minute || !strings.Contains(said.String(), "set this machine's clock") {
			t.Errorf("it exits with %d after %v, and says %q", code, time.Since(began), said.String())
		}
	}
	synctest.Test(t, func(t *testing.T) { // its clock is in the year 2000
		stopped, stop := context.WithCancel(t.Context())
		time.AfterFunc(time.Minute, stop)
		run(stopped, t, cli.ExitDone)

		time.AfterFunc(time.Minute, func() { _ = os.Remove(path) }) // to show that it keeps trying
		run(t.Context(), t, cli.ExitUsage)
	})
}
