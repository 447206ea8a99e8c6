package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestAScriptWaitsProbesAndFollowsAReplacement(t *testing.T) {
	t.Parallel()
	o := &operation{cluster: startCluster(t, 3, 1)}
	path := filepath.Join(t.TempDir(), "targets.json")
	wantTargets := func(names ...string) {
		t.Helper()
		text, err := os.ReadFile(path)
		check(t, err)
		var groups []targetGroup
		check(t, json.Unmarshal(text, &groups))
		var got, want []string
		for _, g := range groups {
			got = append(got, g.Labels["member"]+" https://"+strings.Join(g.Targets, ","))
		}
		for _, name := range names {
			want = append(want, name+" "+o.member(name).ClientURL)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the targets are %v, want %v", got, want)
		}
	}
	refresh := func() {
		o.until("a quorum gives the targets", func() bool {
			out := o.run("", "targets --out "+path)
			o.said = append(o.said, out.stderr)
			return out.code == cli.ExitDone
		})
	}

	check(t, o.Kill("n3"))
	o.run("", "status --wait --json --timeout 500ms").exits(cli.ExitLater, "the wait ended")
	refresh()
	wantTargets("n1", "n2", "n3", "n4")

	// n3 comes back with a health port, at the address that was set aside for its metrics.
	settings, err := config.Read(o.member("n3").Config)
	check(t, err)
	settings.Health.Listen, settings.Metrics.Listen = settings.Metrics.Listen, ""
	check(t, os.WriteFile(o.member("n3").Config, settings.Encode(), 0o600))
	check(t, o.Start(deadline(t), "n3"))
	var status admin.Status
	if o.run("", "status --wait --json --timeout 5m").decode(&status); !status.Healthy {
		t.Errorf("the wait ended with %+v", status)
	}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 404} {
		o.until(path+" answers as it should", func() bool {
			got, _ := o.get("http://" + settings.Health.Listen + path)
			return got == want
		})
	}

	o.run("", "member replace n3=n4 --timeout 5m").exits(cli.ExitDone)
	o.until("the leaver is no target", func() bool {
		refresh()
		text, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(text), `"n3"`)
	})
	check(t, o.Down())
	o.run("", "targets --timeout 200ms --out "+path).exits(cli.ExitLater)
	wantTargets("n1", "n2", "n4")
	o.run("", "status --wait --timeout 200ms").exits(cli.ExitLater, "no node gave its status")
	o.run("", "targets --every 1s").exits(cli.ExitUsage, "needs --out")
}

func TestARenewalByHandWidensAScopedKeyOnlyIfAsked(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run := func(line string) outcome {
		return kestrel(t, "", strings.Fields(strings.ReplaceAll(line, "DIR", dir))...)
	}
	for right, makeRequest := range map[string]string{
		"reader": "profile init",
		"node":   "node init --replica --peer ward.example:7401 --client ward.example:7400",
	} {
		dir = t.TempDir()
		wantListed := func(rights ...string) {
			t.Helper()
			var got listedCertificate
			run("consortium list --dir DIR/c --json").decode(&got)
			issued, err := enrol.ReadCertificate(filepath.Join(dir, "c/issued/ward/certificate.pem"))
			check(t, err)
			if got.Name != "ward" || !slices.Equal(got.Rights, rights) || !got.Expires.Equal(issued.NotAfter) || got.DaysLeft/100 != 7 {
				t.Errorf("listed %+v, want %v until %v", got, rights, issued.NotAfter)
			}
		}
		grant := "consortium enrol --dir DIR/c --hospital mercy DIR/ward/request.json --rights " + right
		run("consortium list --dir DIR/c").exits(cli.ExitUsage, "consortium found")
		run("consortium found --dir DIR/c --name meridian").exits(cli.ExitDone)
		run("consortium list --dir DIR/c --json").exits(cli.ExitDone).prints("")
		run(makeRequest + " --dir DIR/ward --name ward").exits(cli.ExitDone)
		run(grant + ",scoped").exits(cli.ExitDone)
		run(grant + ",scoped").exits(cli.ExitDone)
		run(grant).exits(cli.ExitUsage, "every patient", "--rights "+right+",scoped", "--whole-log")
		run(grant+",scoped --whole-log").exits(cli.ExitUsage, "choose one")
		wantListed(right, "scoped")
		run(grant + " --whole-log").exits(cli.ExitDone)
		run(grant).exits(cli.ExitDone)
		check(t, os.Remove(filepath.Join(dir, "c/root-key.pem")))
		wantListed(right)
	}
}

func TestTheUnitsCommandsParse(t *testing.T) {
	for _, name := range []string{"hl7", "fhir", "consume", "audit", "targets"} {
		text, err := os.ReadFile("../../deploy/clients/" + name + ".env")
		check(t, err)
		_, line, _ := strings.Cut(string(text), "\nCOMMAND=")
		cmd, flags, err := rootCommand().Find(strings.Fields(line))
		check(t, err)
		check(t, cmd.ParseFlags(flags))
		check(t, cmd.ValidateArgs(cmd.Flags().Args()))
		check(t, cmd.ValidateRequiredFlags())
		if cmd.HasSubCommands() {
			t.Errorf("%s.env names no command", name)
		}
	}
}
