package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// Appends must go on while each node is down.
func TestARollingRestartLosesNothing(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 0)
	for _, node := range s.acceptors() {
		s.must(s.cluster.Stop(node))
		s.wantAppends()
		s.start(node)
		s.wantHealthy()
	}
	s.end("")
}

// An upgrade is a story with two programs: this tree's, and one with the next protocol version.
type upgrade struct {
	*story
	old, next program
	installed map[string]program // the old one, unless it is here
}

type program struct {
	path, version string
	protocol      ledger.Protocol
}

func beginUpgrade(t *testing.T, options dev.Options) *upgrade {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	u := &upgrade{
		old:       program{os.Args[0], cli.Version(), ledger.LatestProtocol},
		next:      program{filepath.Join(t.TempDir(), "kestrel"), plant.NextVersion, ledger.LatestProtocol + 1},
		installed: map[string]program{},
	}
	if err := plant.BuildNext(t.Context(), u.next.path); err != nil {
		t.Fatal(err)
	}
	options.Prepare = func(name string, cmd *exec.Cmd) {
		if u.installed[name] == u.next {
			cmd.Path = u.next.path
		}
	}
	u.story = beginWithin(t, options, 300, 3*timeout) // it has three times the restarts of the story above
	return u
}

// install restarts each node in turn with the program, as the runbook says. Appends must go on while it is down.
func (u *upgrade) install(p program, names ...string) {
	u.Helper()
	for _, name := range names {
		u.must(u.cluster.Stop(name))
		u.wantAppends()
		u.installed[name] = p
		u.start(name)
		u.awaitStatus(func(status *client.Status) bool {
			shown := slices.ContainsFunc(status.Members, func(m client.Member) bool {
				return m.Name == name && m.Version == p.version && m.Protocol == p.protocol
			})
			return shown && status.Healthy
		})
	}
}

// run runs a program, and complains unless it ends with the exit code and says the words.
func (u *upgrade) run(p program, code int, words string, args ...string) error {
	cmd := exec.CommandContext(u.ctx, p.path, args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), words) {
		return errors.Join(fmt.Errorf("%v should exit with %d and say %q:\n%s", args, code, words, out), err)
	}
	return nil
}

func (u *upgrade) wantOutput(code int, words string, args ...string) {
	u.Helper()
	u.must(u.run(u.next, code, words, args...))
}

// operator returns the flags of a hospital's operator.
func (u *upgrade) operator(hospital string) []string {
	profile, err := u.cluster.OperatorFor(hospital)
	u.must(err)
	return []string{"--profile", profile, "--timeout", timeout.String()}
}

func (u *upgrade) awaitLogged(name, words string) {
	u.Helper()
	u.await(func() error {
		log, err := os.ReadFile(u.node(name).LogFile)
		if err == nil && !strings.Contains(string(log), words) {
			return fmt.Errorf("%s has not logged %q", name, words)
		}
		return err
	})
}

// heardNewHeartbeats reports whether any of the nodes has ever decoded the next version's field.
func (u *upgrade) heardNewHeartbeats(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		log, err := os.ReadFile(u.node(name).LogFile)
		u.must(err)
		return strings.Contains(string(log), "a peer gives its uptime")
	})
}

// n1 to n3 are acceptors, n4 and n5 spares, and n6 and n7 replicas. One load runs from the first step to the last.
func TestAnUpgradeRollsAndRollsBackUntilTheSwitch(t *testing.T) {
	slowtest.Mark(t)
	u := beginUpgrade(t, dev.Options{Acceptors: 3, Spares: 2, Replicas: 2})
	to := fmt.Sprint(u.next.protocol)
	north := append([]string{"upgrade", to}, u.operator("north")...)
	south := append([]string{"upgrade", to, "--leave-behind"}, u.operator("south")...)
	tooOld := "this program is too old: the log has been switched to protocol version " + to

	// Two programs share the log, under the old rules. An old newcomer installs a new program's snapshot.
	u.install(u.next, "n1", "n2")
	u.wantOutput(cli.ExitUsage, "have not said that they have that version: n3", north...)
	_, err := u.cluster.Operator.Add(u.ctx, []string{"n4"}, nil)
	u.must(err)
	u.wantHealthy()

	// Every seat has the new program, and one hospital has asked for the switch. There is still a way back.
	u.install(u.next, "n3", "n4", "n6")
	u.wantOutput(cli.ExitUsage, "would stop following the log: n5, n7", north...)
	u.wantOutput(0, "Not yet switched", append(north, "--leave-behind")...)
	status := u.awaitStatus(func(status *client.Status) bool { return status.Healthy })
	if u.heardNewHeartbeats("n1", "n2", "n3", "n4", "n6") || status.Protocol != u.old.protocol {
		t.Fatalf("the new version is in use before the switch: %+v", status)
	}
	u.install(u.old, "n1", "n2", "n3", "n4", "n6")
	u.wantOutput(cli.ExitUsage, "have not said that they have that version: n1, n2, n3, n4", south...)

	// The switch brings the new message and the new rule.
	u.install(u.next, "n1", "n2", "n3", "n4", "n6")
	u.wantOutput(0, "The log is at protocol version "+to, south...)
	u.awaitStatus(func(status *client.Status) bool { return u.heardNewHeartbeats(status.Leader) })
	if _, err := u.cluster.Operator.Add(u.ctx, []string{"n5"}, nil); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "in pairs") {
		t.Fatalf("adding one acceptor ended with %v, and the new rule forbids it", err)
	}
	u.wantAppends()

	// Those that were left behind say why, and get no seat until they are upgraded.
	u.await(func() error {
		return u.run(u.next, 0, "cannot follow it until they are upgraded: n5, n7", append([]string{"status"}, u.operator("north")...)...)
	})
	u.wantOutput(cli.ExitUsage, "n5 lacks the log's protocol version", append([]string{"member", "replace", "n4=n5"}, u.operator("north")...)...)
	u.awaitLogged("n5", tooOld)
	u.awaitLogged("n7", tooOld)
	u.install(u.next, "n5", "n7")
	u.replace(swaps([]string{"n4"}, "n5"))
	u.wantHealthy()

	// There is no way back, and the attempt does no harm.
	for _, name := range []string{"n1", "n6"} {
		u.awaitLogged(name, `msg="the log has been switched"`)
		u.must(u.cluster.Stop(name))
		u.must(u.run(u.old, cli.ExitUsage, tooOld, "node", "run", "--config", u.node(name).Config))
		u.install(u.next, name)
	}
	u.end("n7")
}
