package dev_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli/noderun"
)

const timeout = 90 * time.Second

func TestMain(m *testing.M) {
	noderun.Divert()
	if os.Args[len(os.Args)-1] == "parent" {
		beParent(os.Args[1])
	}
	os.Exit(m.Run())
}

// A rig is a cluster that ends with its test.
type rig struct {
	*dev.Cluster
	t       *testing.T
	ctx     context.Context
	options dev.Options
}

func up(t *testing.T, o dev.Options) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	o.Dir, o.DieWithParent = t.TempDir(), true
	r := &rig{t: t, ctx: ctx, options: o}
	r.up()
	t.Cleanup(func() { r.must(r.Down()) })
	return r
}

func (r *rig) up() {
	r.t.Helper()
	var err error
	r.Cluster, err = dev.Up(r.ctx, r.options)
	r.must(err)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) node(name string) dev.Node {
	r.t.Helper()
	node, err := r.Node(name)
	r.must(err)
	return node
}

func (r *rig) dial(path string) *client.Client {
	r.t.Helper()
	profile, err := client.LoadProfile(path)
	r.must(err)
	profile.CacheFile = "" // the profile alone must be enough
	c, err := client.Dial(r.ctx, profile, client.Options{})
	r.must(err)
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (r *rig) append(profile, payload string) {
	r.t.Helper()
	writer, err := r.dial(profile).NewWriter(r.ctx)
	r.must(err)
	_, err = writer.Append(r.ctx, "", []byte(payload))
	r.must(err)
}

func (r *rig) wantLog(want ...string) {
	r.t.Helper()
	var got []string
	for entry, err := range r.dial(r.ProfilePath()).Read(r.ctx, client.Query{Fresh: true}) {
		r.must(err)
		got = append(got, fmt.Sprintf("%d %s %s", entry.Position, entry.Origin, entry.Payload))
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the log is %q, want %q", got, want)
	}
}

func TestUpGivesEachNodeItsRoleAndAppendsNothing(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 3, Spares: 1, Replicas: 1, Retain: 1 << 30})
	status, err := r.dial(r.ProfilePath()).Status(r.ctx)
	r.must(err)
	if got := fmt.Sprint(status.Acceptors, status.Spares, len(status.Members)); got != "[n1 n2 n3] [n4] 5" {
		t.Errorf("acceptors, spares and members are %s", got)
	}
	replica, err := config.Load(r.node("n5").Config)
	r.must(err)
	if !replica.Replica || !replica.Discard || replica.RetainBytes != 1<<30 || replica.ReplaceAfter != 0 {
		t.Errorf("n5 has the settings %+v", replica)
	}
	profile, err := r.ProfileFor("mercy")
	r.must(err)
	r.append(profile, "first")
	r.wantLog("0 mercy first")
}

func TestUpMendsWhatWasDoneBehindItsBack(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 5})
	r.append(r.ProfilePath(), "kept")
	untouched := r.node("n4")
	r.must(syscall.Kill(r.node("n1").PID, syscall.SIGKILL))
	r.must(syscall.Kill(r.node("n2").PID, syscall.SIGSTOP))
	r.must(r.Kill("n3"))
	r.must(os.RemoveAll(r.node("n3").DataDir))
	r.up()
	if now := r.node("n4"); now != untouched {
		t.Errorf("n4 was %+v and is %+v", untouched, now)
	}

	r.must(syscall.Kill(r.node("n2").PID, syscall.SIGSTOP))
	r.must(r.Down())
	nodes, err := r.Nodes()
	r.must(err)
	if slices.ContainsFunc(nodes, func(n dev.Node) bool { return n.PID != 0 }) {
		t.Errorf("after Down: %+v", nodes)
	}
	r.up()
	r.wantLog("0 hospital-01 kept")
}

func TestAddedNodesCarryOnWhenTheFoundersAreErased(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 1})
	r.append(r.ProfilePath(), "kept")
	for old := r.node("n1"); old.Name != "n3"; {
		heir, err := r.Add(r.ctx)
		r.must(err)
		_, err = r.dial(r.ProfilePath()).Replace(r.ctx, []client.Swap{{Old: old.Name, New: heir.Name}}, nil)
		r.must(err)
		r.must(r.Kill(old.Name))
		r.must(os.RemoveAll(filepath.Dir(old.Config)))
		old = heir
	}
	r.must(r.Down())
	r.up()
	r.wantLog("0 hospital-01 kept")
}

func TestAReusedProcessIDIsLeftAlone(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 1})
	r.must(r.Kill("n1"))
	bystander := exec.Command("cat")
	input, err := bystander.StdinPipe()
	r.must(err)
	r.must(bystander.Start())
	r.must(os.WriteFile(filepath.Join(r.options.Dir, "run", "n1.pid"), fmt.Appendln(nil, bystander.Process.Pid), 0o600))

	r.must(errors.Join(r.Stop("n1"), r.Kill("n1"), r.Down()))
	r.must(errors.Join(input.Close(), bystander.Wait()))
}

func TestANodeThatCannotStartSaysWhy(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 1})
	r.must(r.Stop("n1"))
	f, err := config.Read(r.node("n1").Config)
	r.must(err)
	squatter, err := net.Listen("tcp", f.Client.Listen)
	r.must(err)
	defer squatter.Close()
	if err := r.Start(r.ctx, "n1"); err == nil || !strings.Contains(err.Error(), "address already in use") {
		t.Errorf("with its port taken, got %v", err)
	}
	if err := r.Start(r.ctx, "n2"); !errors.Is(err, setup.ErrInput) {
		t.Errorf("starting an unknown node: %v", err)
	}
}

func TestUnusedPortsStayReserved(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var all []string
	for range 30 { // were they drawn blindly, these runs would almost surely overlap
		addresses, err := dev.ReserveAddresses(t.TempDir(), 200)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, addresses...)
	}
	if slices.Sort(all); len(slices.Compact(all)) != 30*200 {
		t.Error("two clusters share a port")
	}
}

func beParent(dir string) {
	_, err := dev.Up(context.Background(), dev.Options{Dir: dir, Acceptors: 1, DieWithParent: true})
	fmt.Println(err)
	time.Sleep(timeout)
	os.Exit(1)
}

func TestNodesDieWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a process to its parent")
	}
	t.Parallel()
	r := &rig{t: t}
	dir := t.TempDir()
	parent := exec.CommandContext(t.Context(), os.Args[0], dir, "parent")
	out, err := parent.StdoutPipe()
	r.must(err)
	r.must(parent.Start())
	if line, _ := bufio.NewReader(out).ReadString('\n'); line != "<nil>\n" {
		t.Fatalf("the parent says %q", line)
	}
	r.Cluster, err = dev.Open(dir)
	r.must(err)
	defer func() { r.must(r.Down()) }()
	if r.node("n1").PID == 0 {
		t.Fatal("n1 is not running")
	}
	r.must(parent.Process.Kill())
	_ = parent.Wait()
	for deadline := time.Now().Add(timeout); r.node("n1").PID != 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("n1 outlived its parent")
		}
	}
}

func TestRestoreDoesNotLeaveOutAFolderThatItCannotRead(t *testing.T) {
	r := up(t, dev.Options{Acceptors: 1, Spares: 1})
	r.must(r.Down())
	catalog := filepath.Join(r.node("n1").DataDir, "catalog")
	r.must(errors.Join(os.Remove(catalog), os.Symlink(catalog, catalog))) // which cannot be opened
	if _, err := r.Restore(r.ctx, setup.Restoration{}); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("it gave %v", err)
	}
	if _, err := os.Stat(filepath.Join(r.options.Dir, "consortium", "recovery-1")); err == nil {
		t.Error("it has signed an era without that folder")
	}
}
