package setup

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

const oneAcceptor = `registrar = "registrar.example:7399"
hospitals = ["mercy", "luke"]
[nodes]
n1 = { hospital = "mercy", role = "acceptor", peer = "n1:2", client = "n1:1" }
[clients]
ward = { hospital = "mercy", rights = ["reader"] }
`

const withAda = oneAcceptor + `ada = { hospital = "luke", rights = ["operator"] }`

// attack makes one call, as the holder of an invitation and a key, and returns the reply's status.
func (w *world) attack(method string, invitation *Invitation, key ed25519.PrivateKey, request *enrol.Request) int {
	w.t.Helper()
	self, err := enrol.NewAuthority("attacker", key)
	w.must(err)
	body, err := json.Marshal(request)
	w.must(err)
	call, err := http.NewRequestWithContext(w.t.Context(), method, "https://"+invitation.Registrar+joinPath, bytes.NewReader(body))
	w.must(err)
	call.SetBasicAuth(invitation.Name, invitation.Secret)
	certificate := tls.Certificate{Certificate: [][]byte{self.Root.Raw}, PrivateKey: key}
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(call)
	w.must(err)
	w.must(response.Body.Close())
	return response.StatusCode
}

func (w *world) key(machine string) ed25519.PrivateKey {
	key, err := enrol.ReadKey(w.path(machine, keyFile))
	w.must(err)
	return key
}

func (w *world) clientRequest(name string, key ed25519.PrivateKey) *enrol.Request {
	request, err := enrol.NewRequest(name, key, enrol.NewP256Key(), nil)
	w.must(err)
	return request
}

// stolen returns a thief's copy of the consortium's folder.
func (w *world) stolen() *world {
	thief := &world{t: w.t, root: w.t.TempDir()}
	w.must(os.CopyFS(thief.path("consortium"), os.DirFS(w.dir)))
	var err error
	thief.Consortium, err = Open(thief.path("consortium"))
	w.must(err)
	return thief
}

// newRoot does what a recovery with --new-root does to the consortium's folder.
func (w *world) newRoot() {
	genesis, err := w.Genesis()
	w.must(err)
	recoveryKey, err := enrol.ReadKey(w.path("consortium", RecoveryKeyFile))
	w.must(err)
	root := enrol.NewKey()
	_, matchmakers := genesis.Groups()
	recovery := ledger.Recovery{Generation: ledger.Generation(0).NextEra(), Matchmakers: matchmakers, Root: ledger.KeyOf(root)}
	w.must(w.replaceRoot(rootInFile(root), recovery.Sign(genesis.ID(), recoveryKey), func(holder) bool { return true }))
}

// keepsItsTrust requires that joining is refused, and leaves the machine's root and genesis alone.
func (w *world) keepsItsTrust(machine string, invitation *Invitation, says string) {
	w.t.Helper()
	genesis := w.read(machine, GenesisFile)
	root := w.read(machine, rootFile)
	w.refuses(w.join(machine, invitation), says)
	if !bytes.Equal(w.read(machine, GenesisFile), genesis) || !bytes.Equal(w.read(machine, rootFile), root) {
		w.t.Errorf("%s has taken a false genesis or root", machine)
	}
}

func TestAForgedRenewalChangesNothing(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	w.serve(w.describe(oneAcceptor), "ward")

	forger := newWorld(t)
	w.must(WriteFile(forger.path("consortium", recoveryPublicFile), w.read("consortium", recoveryPublicFile))) // genesis has it
	forger.serve(w.describe(oneAcceptor))
	forged := forger.invitation("n1")
	w.keepsItsTrust("n1", forged, "belongs to another consortium")

	spliced := w.invitation("ward") // as from a used one
	forged = forger.invitation("ward")
	spliced.Registrar = forged.Registrar
	spliced.RegistrarKey = forged.RegistrarKey
	spliced.Secret = forged.Secret
	w.keepsItsTrust("ward", spliced, "forged")
}

func TestNotEvenTheRootKeyReplacesAGenesis(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	thief := w.stolen()
	w.must(os.Remove(thief.path("consortium", GenesisFile)))
	thief.node("n9", "mercy")
	w.must(thief.begin("n9"))
	thief.serve(w.describe(oneAcceptor), "ward")
	w.keepsItsTrust("ward", thief.invitation("ward"), "genesis never changes")
}

func TestANewRootKeyLeavesTheThiefOfTheOldFolderNothing(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	_ = w.serve(w.describe(withAda))(true)
	thief := w.stolen()
	w.newRoot()
	w.serve(w.describe(withAda), "ada", "n1", "ward")

	old := thief.invitation("ada")
	old.Registrar = w.invitation("ada").Registrar
	key := enrol.NewKey()
	w.attack(http.MethodPost, old, key, w.clientRequest("ada", key))
	if w.isEnrolled("ada") {
		t.Error("the new root key has made the thief an operator")
	}

	thief.serve(w.describe(withAda), "n1", "ward")
	diverted := w.invitation("n1")
	diverted.Registrar = thief.invitation("n1").Registrar
	w.refuses(w.join("n1", diverted), "another key than the registrar's")

	w.must(w.join("ward", w.invitation("ward")))
	w.keepsItsTrust("ward", thief.invitation("ward"), "has been replaced")
}

func TestOnlyAMemberThatHasItsFilesClosesAnInvitation(t *testing.T) {
	w := newWorld(t)
	w.serve(w.describe(twoAcceptors))
	first := w.invitation("n1")
	if w.attack(http.MethodDelete, first, enrol.NewKey(), nil) != http.StatusForbidden {
		t.Fatal("an invitation was closed with no key enrolled")
	}
	_ = w.join("n1", first)
	if w.attack(http.MethodDelete, first, w.key("n1"), nil) != http.StatusForbidden {
		t.Fatal("an invitation was closed before genesis")
	}
	w.must(w.join("n2", w.invitation("n2")))
	if w.attack(http.MethodPost, first, w.key("n1"), w.request("n1")) != http.StatusOK {
		t.Fatal("the member was refused its files")
	}
	if w.attack(http.MethodDelete, first, enrol.NewKey(), nil) != http.StatusForbidden {
		t.Fatal("another key closed the member's invitation")
	}
}

func TestARenewalIsOfNoUseWithoutTheKey(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	w.serve(w.describe(oneAcceptor), "ward")
	if w.attack(http.MethodPost, w.invitation("ward"), enrol.NewKey(), w.request("ward")) != http.StatusForbidden {
		t.Error("a copy of the request, which is no secret, was taken for the key")
	}
}

func TestARenewalCertifiesNoSecondTwin(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	w.serve(w.describe(oneAcceptor), "ward")
	key := w.key("ward")
	if w.attack(http.MethodPost, w.invitation("ward"), key, w.clientRequest("ward", key)) != http.StatusForbidden {
		t.Error("a second P-256 key was certified")
	}
}

func TestAKeyHasOneName(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	w.serve(w.describe(withAda))
	key := w.key("n1")
	request := w.clientRequest("ada", key)
	w.attack(http.MethodPost, w.invitation("ada"), key, request)
	if w.isEnrolled("ada") {
		t.Error("a node of one hospital is an operator of another")
	}
	w.refuses(w.Enrol(request, "luke", []string{"operator"}), "is enrolled as n1")
}

func TestARegistrarHonoursOnlyItsOwnInvitations(t *testing.T) {
	w := newWorld(t)
	w.joinAll(w.describe(oneAcceptor))
	w.serve(w.describe(withAda)) // it is forgotten, and goes on running
	forgotten := w.invitation("ada").Registrar
	w.serve(w.describe(strings.Replace(withAda, "operator", "monitor", 1)))
	monitor := w.invitation("ada")
	monitor.Registrar = forgotten
	w.refuses(w.join("ada", monitor), "used, withdrawn or expired")
}

func TestTheRegistrarEndsWhenNoInvitationIsOpen(t *testing.T) {
	w := newWorld(t)
	end := w.serve(w.describe(oneAcceptor))
	w.must(w.join("n1", w.invitation("n1")))
	w.must(os.Remove(w.InvitationPath("ward")))
	w.refuses(end(false), "ward did not join")
}

func TestStrangersHoldFewConnectionsAndKeepNoOneOut(t *testing.T) {
	w := newWorld(t)
	w.serve(w.describe(oneAcceptor))
	invitation := w.invitation("n1")

	self, err := enrol.NewAuthority("stranger", enrol.NewKey())
	w.must(err)
	dialer := tls.Dialer{Config: &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"},
		Certificates: []tls.Certificate{{Certificate: [][]byte{self.Root.Raw}, PrivateKey: self.PrivateKey}},
	}}
	oldest, err := dialer.DialContext(t.Context(), "tcp", invitation.Registrar)
	w.must(err)
	defer oldest.Close()
	if oldest.(*tls.Conn).ConnectionState().NegotiatedProtocol == "h2" {
		t.Fatal("one connection can hold hundreds of calls")
	}
	for range maxJoinConnections {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", invitation.Registrar)
		w.must(err)
		defer conn.Close()
	}
	w.must(oldest.SetReadDeadline(time.Now().Add(joinCallTimeout / 2))) // sooner than it would time out
	_, err = io.Copy(io.Discard, oldest)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest connection was kept")
	}
	w.must(w.join("n1", invitation))
}
