package setup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
)

// A world is a consortium, and a folder for each machine.
type world struct {
	*Consortium
	t    *testing.T
	root string
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, root: t.TempDir()}
	var err error
	w.Consortium, err = Found(w.path("consortium"), "Meridian")
	w.must(err)
	return w
}

func (w *world) path(parts ...string) string { return filepath.Join(w.root, filepath.Join(parts...)) }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) refuses(err error, says string) {
	w.t.Helper()
	if !errors.Is(err, ErrInput) || !strings.Contains(err.Error(), says) {
		w.t.Errorf("got %v, want bad input that says %q", err, says)
	}
}

func (w *world) request(machine string) *enrol.Request {
	request, err := ReadRequest(w.path(machine, RequestFile))
	w.must(err)
	return request
}

func settings(host string) *config.File {
	f := config.Defaults()
	f.Peer.Listen, f.Peer.Advertise, f.Client.Listen, f.Client.Advertise = ":2", host+":2", ":1", host+":1"
	return f
}

func (w *world) node(name, hospital string) {
	w.must(InitNode(w.path(name), name, settings(name)))
	w.must(w.Enrol(w.request(name), hospital, []string{"node", "seat"}))
}

func (w *world) begin(acceptors ...string) error {
	_, err := w.WriteGenesis(Founders{Acceptors: acceptors})
	return err
}

func TestWhatIsIssuedBeforeOrAfterGenesisLoads(t *testing.T) {
	w := newWorld(t)
	w.node("n1", "mercy")
	w.node("n2", "st-luke")
	w.must(InitClient(w.path("ada"), "ada"))
	w.must(w.Enrol(w.request("ada"), "st-luke", []string{"operator"}))
	w.must(w.begin("n1", "n2"))
	w.node("n3", "mercy")

	for _, name := range []string{"n1", "n3"} {
		if _, err := config.Load(w.path(name, ConfigFile)); err == nil || !strings.Contains(err.Error(), "copy here the files") {
			t.Errorf("before its files came, %s got %v", name, err)
		}
		w.must(Deliver(w.Issued(name), w.path(name)))
		node, err := config.Load(w.path(name, ConfigFile))
		w.must(err)
		if node.Name != name || node.DataDir != w.path(name, "data") || node.Genesis.Founders[0].Incarnation != w.request("n1").Node.Incarnation {
			t.Errorf("%s loaded as %+v", name, node)
		}
	}
	w.must(Deliver(w.Issued("ada"), w.path("ada")))
	profile, err := client.LoadProfile(w.path("ada", ProfileFile))
	w.must(err)
	if profile.Enrolment == nil || !slices.Equal(profile.Addresses, []string{"n2:1", "n1:1"}) {
		t.Errorf("the operator has enrolment %v and addresses %v", profile.Enrolment, profile.Addresses)
	}
}

func TestAProfileNamesTheLatestNodesFirst(t *testing.T) {
	w := newWorld(t)
	w.node("n1", "mercy")
	w.must(w.begin("n1"))
	time.Sleep(time.Second) // a certificate has whole seconds
	w.node("n2", "mercy")
	text, err := w.profile(enrol.Identity{Name: "ward", Hospital: "st-luke"})
	if w.must(err); bytes.Index(text, []byte("n2:1")) > bytes.Index(text, []byte("n1:1")) {
		t.Errorf("the profile is %s", text)
	}
}

func TestKeysStayWhereTheyAreMade(t *testing.T) {
	w := newWorld(t)
	w.node("n1", "mercy")
	w.must(w.begin("n1"))
	w.must(Deliver(w.Issued("n1"), w.path("n1")))
	var keys []string
	w.must(filepath.Walk(w.root, func(path string, info fs.FileInfo, err error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("PRIVATE KEY")) {
			if keys = append(keys, path); info.Mode() != secret {
				t.Errorf("%s has mode %v", path, info.Mode())
			}
		}
		return err
	}))
	if want := []string{w.path("consortium", RecoveryKeyFile), w.path("consortium", rootKeyFile), w.path("n1", keyFile), w.path("n1/p256-key.pem")}; !slices.Equal(keys, want) {
		t.Errorf("keys are in %v, want %v", keys, want)
	}
}

func TestANodeNeedsAPrivateKeyFileAndASpareNeedsTheRightToASeat(t *testing.T) {
	w := newWorld(t)
	w.node("n1", "mercy")
	w.must(InitNode(w.path("n2"), "n2", settings("n2")))
	w.must(w.Enrol(w.request("n2"), "st-luke", []string{"node"}))
	w.refuses(w.begin("n1", "n2"), "no right to a seat")
	w.must(w.begin("n1"))
	w.must(os.Chmod(w.path("n1", keyFile), 0o640))
	for name, says := range map[string]string{"n1": "chmod 600", "n2": "cannot be a spare"} {
		w.must(Deliver(w.Issued(name), w.path(name)))
		if _, err := config.Load(w.path(name, ConfigFile)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want a refusal that says %q", name, err, says)
		}
	}
}

func TestWhatCannotBeUndoneIsRefused(t *testing.T) {
	w := newWorld(t)
	w.node("n1", "mercy")
	w.node("n2", "mercy")
	w.must(InitClient(w.path("ada"), "ada"))
	w.must(InitNode(w.path("twin"), "n1", settings("twin")))

	_, err := Found(w.path("consortium"), "Again")
	w.refuses(err, "never overwritten")
	w.refuses(InitNode(w.path("n1"), "n1", settings("n1")), "never overwritten")
	w.refuses(InitClient(w.path("n1"), "ada"), "never overwritten")
	keyInData := settings("n3")
	keyInData.DataDir = w.root
	w.refuses(InitNode(w.path("n3"), "n3", keyInData), "would hold the node's key")

	w.refuses(w.Enrol(w.request("twin"), "mercy", []string{"node"}), "belongs to another key")
	w.refuses(w.Enrol(w.request("n1"), "st-luke", []string{"node"}), "belongs to mercy")
	w.refuses(w.Enrol(w.request("n1"), "mercy", []string{"operator"}), "is a node's")
	w.refuses(w.Enrol(w.request("ada"), "mercy", []string{"node"}), "is a client's")
	w.refuses(w.Enrol(w.request("ada"), "mercy", []string{"admin"}), "is no right")

	w.refuses(w.begin("n1", "n9"), `no node named "n9"`)
	w.must(w.begin("n1"))
	w.must(w.Enrol(w.request("n1"), "mercy", []string{"node", "seat"})) // a renewal
	w.must(w.begin("n1"))
	w.refuses(w.begin("n1", "n2"), "never changes")
}

func TestANodeRefusesAnotherConsortiumsGenesis(t *testing.T) {
	w, other := newWorld(t), newWorld(t)
	for _, w := range []*world{w, other} {
		w.node("n1", "mercy")
		w.must(w.begin("n1"))
		w.must(Deliver(w.Issued("n1"), w.path("n1")))
	}
	w.must(os.Rename(other.path("n1", GenesisFile), w.path("n1", GenesisFile)))
	if _, err := config.Load(w.path("n1", ConfigFile)); err == nil || !strings.Contains(err.Error(), "different consortiums") {
		t.Errorf("got %v", err)
	}
}
