package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

const twoAcceptors = `registrar = "registrar.example:7399"
hospitals = ["mercy", "luke"]
[nodes]
n1 = { hospital = "mercy", role = "acceptor", peer = "n1:2", client = "n1:1" }
n2 = { hospital = "luke", role = "acceptor", peer = "n2:2", client = "n2:1" }
[clients]
ward = { hospital = "mercy", rights = ["reader"] }
`

func TestADescriptionsMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, mistake, says string }{
		{`"luke", role`, `"luek", role`, `nodes.n2: "luek" is not in the list of hospitals`},
		{`"acceptor"`, `"leader"`, `nodes.n1: "leader" is no role`},
		{`"n2:2"`, `"n1:2"`, "n1 and n2 both have the address n1:2"},
		{`"n2:2"`, `"n2"`, "nodes.n2: peer.listen"},
		{`ward =`, `n1 =`, "clients.n1: a node has that name too"},
		{`ward =`, `"../ward" =`, "lower-case letters"},
		{`["reader"]`, `["node", "seat"]`, "clients.ward: choose its rights"},
		{`"n1:1"`, `"n1:1", scoped = true`, "nodes.n1: only a replica, a gateway or a reader can be scoped"},
		{`["reader"]`, `["reader", "scoped"], scoped = false`, "clients.ward: it has the right"},
		{`rights =`, `right =`, "clients.ward.right: there is no such setting"},
		{`:7399`, ``, "registrar: the address"},
		{`[nodes]`, "[settings]\nhistory.retain = 1\n[nodes]", "settings.history.retain: there is no such setting"},
		{`"n1:1"`, `"n1:1", settings.sight = "x"`, "nodes.n1.settings.sight: there is no such setting"},
		{`"n1:1"`, `"n1:1", settings.replica = true`, "nodes.n1: its settings may not"},
		{`"n1:1"`, `"n1:1", settings.history.archive = "ftp://x"`, "nodes.n1: history.archive"},
	} {
		_, err := parseDescription(strings.Replace(twoAcceptors, c.old, c.mistake, 1))
		if err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %s the error is %v, want %q", c.mistake, err, c.says)
		}
	}
}

func (w *world) describe(text string) *Description {
	w.t.Helper()
	d, err := parseDescription(text)
	w.must(err)
	return d
}

// serve runs a registrar. Its result waits for everyone to have joined or, with interrupt, ends it.
func (w *world) serve(d *Description, names ...string) (end func(interrupt bool) error) {
	w.t.Helper()
	listener, err := new(net.ListenConfig).Listen(w.t.Context(), "tcp", "127.0.0.1:0")
	w.must(err)
	d.Registrar = listener.Addr().String()
	registrar, err := w.Invite(d, names)
	w.must(err)
	registrar.OnEnrol = func(string, Member, ledger.Key) {}
	registrar.OnGenesis = func(*ledger.Genesis) {}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	served := make(chan error, 1)
	go func() { served <- registrar.Serve(ctx, listener) }()
	result := sync.OnceValue(func() error { return <-served })
	end = func(interrupt bool) error {
		if interrupt {
			cancel()
		}
		return result()
	}
	w.t.Cleanup(func() { _ = end(true) })
	return end
}

func (w *world) invitation(name string) *Invitation {
	w.t.Helper()
	invitation, err := ReadInvitation(w.InvitationPath(name))
	w.must(err)
	return invitation
}

// join gives up, with context.Canceled, when it is told to wait.
func (w *world) join(machine string, invitation *Invitation) error {
	ctx, cancel := context.WithCancel(w.t.Context())
	defer cancel()
	joiner := Joiner{Invitation: invitation, Dir: w.path(machine), OnWait: func([]string) { cancel() }}
	_, err := joiner.Join(ctx)
	return err
}

func (w *world) joinAll(d *Description) {
	w.t.Helper()
	end := w.serve(d)
	var machines sync.WaitGroup
	for _, name := range d.names() {
		joiner := Joiner{Invitation: w.invitation(name), Dir: w.path(name), OnWait: func([]string) {}}
		machines.Go(func() {
			joined, err := joiner.Join(w.t.Context())
			if err != nil || joined.NotClosed != nil {
				w.t.Errorf("%s: %+v, %v", name, joined, err)
				_ = end(true)
			}
		})
	}
	machines.Wait()
	w.must(end(false))
}

func (w *world) read(parts ...string) []byte {
	w.t.Helper()
	data, err := os.ReadFile(w.path(parts...))
	w.must(err)
	return data
}

func TestTheExampleConsortiumJoinsAllAtOnce(t *testing.T) {
	w := newWorld(t)
	d, err := ReadDescription("../../deploy/consortium.toml")
	w.must(err)
	w.joinAll(d)

	nodes := map[string]*config.Node{}
	for name, member := range d.Members {
		if member.Node != nil {
			nodes[name], err = config.Load(w.path(name, ConfigFile))
		} else {
			_, err = client.LoadProfile(w.path(name, ProfileFile))
		}
		w.must(err)
		h, err := w.holder(name)
		w.must(err)
		if h.Hospital != member.Hospital || !slices.Equal(slices.Sorted(slices.Values(h.Rights())), slices.Sorted(slices.Values(member.Rights))) {
			t.Errorf("%s is enrolled as %+v", name, h.Identity)
		}
		w.wantOnlyAt(name, keyFile)
		w.wantOnlyAt(name, enrol.P256KeyFile)
	}
	spare, replica, gateway := nodes["log8"], nodes["mercy-replica"], nodes["mercy-gateway"]
	acceptors, matchmakers := spare.Genesis.Groups()
	got := fmt.Sprintln(len(acceptors), len(matchmakers), spare.Credentials.Seat, spare.RetainBytes, spare.PeerListen, len(spare.Seeds),
		replica.Replica, replica.Credentials.Seat, replica.RetainBytes, spare.Archive, gateway.GatewayOnly)
	if want := "7 7 true 4000000000000 :7401 10 true false 1000000000000 s3://meridian-log/orders?endpoint=https://archive.example true\n"; got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

// wantOnlyAt requires that no other file of any machine holds what this one does.
func (w *world) wantOnlyAt(machine, name string) {
	key := w.read(machine, name)
	w.must(filepath.WalkDir(w.root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == w.path(machine, name) {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, key) {
			w.t.Errorf("%s holds the %s of %s", path, name, machine)
		}
		return err
	}))
}

func TestAnInvitationEnrolsOneKeyAsWhatItSays(t *testing.T) {
	w := newWorld(t)
	w.serve(w.describe(twoAcceptors))
	const closed = "used, withdrawn or expired"
	info, err := os.Stat(w.InvitationPath("n1"))
	w.must(err)
	if info.Mode().Perm() != secret {
		t.Errorf("an invitation's mode is %v", info.Mode())
	}

	forged := w.invitation("n1")
	forged.Secret = w.invitation("ward").Secret
	w.refuses(w.join("thief1", forged), closed)
	w.refuses(w.join("thief1", w.invitation("ward")), "the invitation is for ward, and the key is n1's")
	forged = w.invitation("n1")
	forged.NodeConfig = strings.ReplaceAll(forged.NodeConfig, `"n1:1"`, `"n2:1"`)
	w.refuses(w.join("thief2", forged), "the description puts n1 at n1:2 and n1:1")
	forged = w.invitation("ward")
	forged.NodeConfig = w.invitation("n1").NodeConfig
	w.refuses(w.join("thief3", forged), "is a node's")
	forged = w.invitation("n1")
	forged.RegistrarKey = ledger.KeyOf(enrol.NewKey())
	w.refuses(w.join("n1", forged), "another key than the registrar's")
	if w.isEnrolled("n1") || w.isEnrolled("ward") {
		t.Fatal("a refused request was enrolled")
	}

	if err := w.join("n1", w.invitation("n1")); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first of two acceptors was not told to wait: %v", err)
	}
	w.refuses(w.join("thief4", w.invitation("n1")), "belongs to another key")
	used := w.invitation("n2")
	w.must(w.join("n2", used))
	w.refuses(w.join("thief5", used), closed)

	withdrawn := w.invitation("n1")
	w.must(os.Remove(w.InvitationPath("n1")))
	w.refuses(w.join("n1", withdrawn), closed)

	greedy := w.invitation("ward")
	expired := *greedy
	expired.Expires = time.Now().Add(-time.Second)
	w.must(WriteFile(w.InvitationPath("ward"), jsonFile("", expired).data))
	w.refuses(w.join("ward", greedy), closed)
	w.must(WriteFile(w.InvitationPath("ward"), jsonFile("", greedy).data))
	greedy.Hospital = "luke"
	greedy.Rights = []string{"operator"}
	w.must(w.join("ward", greedy))
	h, err := w.holder("ward")
	w.must(err)
	if h.Hospital != "mercy" || h.Operator {
		t.Errorf("an edited invitation made %+v", h.Identity)
	}
}

func TestJoiningGoesOnAfterBothSidesAreInterrupted(t *testing.T) {
	w := newWorld(t)
	end := w.serve(w.describe(twoAcceptors))
	first, second, reader := w.invitation("n1"), w.invitation("n2"), w.invitation("ward")
	_ = w.join("n1", first)
	_ = end(true)
	if err := w.join("n2", second); !errors.Is(err, ErrNoRegistrar) {
		t.Fatalf("with no registrar: %v", err)
	}

	d := w.describe(strings.Replace(twoAcceptors, `["reader"]`, `["operator"]`, 1))
	end = w.serve(d)
	for _, invitation := range []*Invitation{first, second, reader} {
		invitation.Registrar = d.Registrar // only because the test takes a new port
	}
	w.must(w.join("n2", second))
	w.must(w.join("n1", first))
	w.refuses(w.join("ward", reader), "used, withdrawn or expired") // it was sent to someone who was to be only a reader
	w.must(w.join("ward", w.invitation("ward")))
	w.must(end(false))
	_, err := config.Load(w.path("n1", ConfigFile))
	w.must(err)
}

func TestInvitationsOnceTheLogHasBegun(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(twoAcceptors))
	w.must(w.serve(w.describe(twoAcceptors))(false)) // there is no one to wait for

	_, err := w.Invite(w.describe(twoAcceptors), []string{"n9"})
	w.refuses(err, `no node or client named "n9"`)
	_, err = w.Invite(w.describe(strings.ReplaceAll(twoAcceptors, "n2", "n3")), nil)
	w.refuses(err, `the log has begun without n3: give it the role "spare"`)

	// A renewal changes the certificate, and neither the key nor the settings.
	edited := append(w.read("n1", ConfigFile), "# edited\n"...)
	w.must(WriteFile(w.path("n1", ConfigFile), edited))
	key, certificate := w.read("n1", keyFile), w.read("n1", certificateFile)
	end := w.serve(w.describe(twoAcceptors), "n1")
	w.must(w.join("n1", w.invitation("n1")))
	w.must(end(false))
	if !bytes.Equal(w.read("n1", keyFile), key) || !bytes.Equal(w.read("n1", ConfigFile), edited) || bytes.Equal(w.read("n1", certificateFile), certificate) {
		t.Error("a renewal must change the certificate, and only that")
	}

	another := newWorld(t)
	another.serve(w.describe(twoAcceptors))
	w.refuses(w.join("n1", another.invitation("n1")), "belongs to another consortium")
	if another.isEnrolled("n1") {
		t.Error("another consortium has enrolled a key of this one")
	}
}

func TestARegistrarWritesOnlyIssuedFiles(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(twoAcceptors))
	key := w.read("n1", keyFile)
	joiner := Joiner{Dir: w.path("n1")}
	_, err := joiner.save(map[string][]byte{GenesisFile: w.read("n1", GenesisFile), keyFile: []byte("known"), "../escaped": []byte("x")})
	w.must(err)
	_, err = os.Stat(w.path("escaped"))
	if err == nil || !bytes.Equal(w.read("n1", keyFile), key) {
		t.Error("the registrar chose what to overwrite")
	}
}
