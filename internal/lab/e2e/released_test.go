package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// releasedOrders is how many entries testdata/make-released.sh appended.
const releasedOrders = 1200

// startReleased unpacks what release 0161e2d stored, and starts it with this program.
func (s *story) startReleased() (*scratch.Cluster, error) {
	dir := s.TempDir()
	s.must(exec.CommandContext(s.ctx, "tar", "-xzf", "testdata/released.tar.gz", "-C", dir).Run())
	s.moveTo(dir)
	cluster, err := dev.Open(dir)
	s.must(err)
	s.renewCertificates(cluster, dir)
	s.must(cluster.WriteSeeds())
	if _, err := dev.Up(s.ctx, dev.Options{Dir: dir, DieWithParent: true}); err != nil {
		return nil, err
	}
	return scratch.Adopt(s.ctx, dir)
}

// moveTo gives the settings their new folder, and free ports. It touches nothing that a node or a client has stored.
func (s *story) moveTo(dir string) {
	address := regexp.MustCompile(`127\.0\.0\.1:7\d\d\b`)
	moved := map[string][]byte{}
	s.must(filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if path == filepath.Join(dir, "consortium") {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(path) != ".toml" && file.Name() != setup.RequestFile && file.Name() != "dev.json" {
			return err
		}
		text, err := os.ReadFile(path)
		s.must(err)
		text = address.ReplaceAllFunc(text, func(old []byte) []byte {
			if moved[string(old)] == nil {
				free, err := dev.ReserveAddresses(dir, 1)
				s.must(err)
				moved[string(old)] = []byte(free[0])
			}
			return moved[string(old)]
		})
		return os.WriteFile(path, bytes.ReplaceAll(text, []byte("file://FOLDER"), []byte("file://"+dir)), 0o600)
	}))
}

// renewCertificates keeps the test from expiring with them.
func (s *story) renewCertificates(cluster *dev.Cluster, dir string) {
	renew := func(folder string, rights ...string) {
		var moved enrol.Request // whose signature is for its old addresses
		text, err := os.ReadFile(filepath.Join(folder, setup.RequestFile))
		s.must(errors.Join(err, json.Unmarshal(text, &moved)))
		key, err := enrol.ReadKey(filepath.Join(folder, "key.pem"))
		s.must(err)
		twin, err := enrol.ReadP256Key(filepath.Join(folder, "p256-key.pem"))
		s.must(err)
		request, err := enrol.NewRequest(moved.Name, key, twin, moved.Node)
		s.must(err)
		certificate, err := enrol.ReadCertificate(filepath.Join(folder, "certificate.pem"))
		s.must(err)
		id, err := enrol.IdentityOf(certificate)
		s.must(err)
		s.must(cluster.Consortium().Enrol(request, id.Hospital, rights))
		s.must(setup.Deliver(cluster.Consortium().Issued(id.Name), folder))
	}
	for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
		renew(filepath.Join(dir, name), "node", "seat")
	}
	renew(filepath.Join(dir, "n6"), "node")
	renew(dir, "writer", "reader", "operator")
}

func (s *story) switchTo(to ledger.Protocol) {
	for _, hospital := range []string{"hospital-01", "hospital-02"} {
		path, err := s.cluster.OperatorFor(hospital)
		s.must(err)
		profile, err := client.LoadProfile(path)
		s.must(err)
		operator, err := client.Dial(s.ctx, profile, client.Options{Timeout: timeout})
		s.must(err)
		_, err = operator.Upgrade(s.ctx, to)
		s.must(errors.Join(err, operator.Close()))
	}
	s.awaitStatus(func(status *client.Status) bool { return status.Protocol == to && status.Healthy })
}

// The operator's client is the one that kept commits under the release.
func TestWhatTheReleaseStoredRollsToProtocol7UnderLoad(t *testing.T) {
	s := beginOn(t, (*story).startReleased, bench.Random, 300, 2*timeout)
	if status := s.awaitStatus(func(status *client.Status) bool { return status.Healthy }); status.Protocol != ledger.FirstProtocol {
		t.Fatalf("the log is at version %d before anyone has asked", status.Protocol)
	}
	s.switchTo(ledger.Protocol7)
	s.switchTo(ledger.Protocol8)
	s.replace(swaps([]string{"n1"}, "n5"))
	s.wantHealthy()
	s.kill("n2", "n6")
	s.wantAppends()
	s.start("n2", "n6")
	s.wantHealthy()

	old := s.cluster.Operator
	writer, err := old.ResumeWriterAt("ward", client.Bookmark{})
	s.must(err)
	if receipt, err := writer.Append(s.ctx, "patient-0", []byte("order 0")); err != nil || receipt.Position != 0 {
		t.Errorf("a resend of the first order gives %v, %v", receipt, err)
	}
	history, err := old.Lookup(s.ctx, "patient-1", client.LookupOptions{})
	s.must(err)
	if len(history.Entries) != releasedOrders/3 {
		t.Errorf("a lookup finds %d of %d orders", len(history.Entries), releasedOrders/3)
	}
	log := s.end("n6")
	for i, e := range log[:releasedOrders] {
		if want := fmt.Sprint("order ", i); string(e.Payload) != want {
			t.Fatalf("position %d holds %q", i, e.Payload)
		}
	}
	for _, position := range []int{0, 1, releasedOrders - 2, releasedOrders - 1} {
		text, err := os.ReadFile(filepath.Join(filepath.Dir(s.cluster.ProfilePath()), "receipts", fmt.Sprint(position, ".json")))
		var receipt ledger.Receipt
		s.must(errors.Join(err, json.Unmarshal(text, &receipt)))
		s.must(ledger.NewLineage(old.Genesis()).CheckReceipt(&receipt))
		if !bytes.Equal(receipt.Entry.Payload, log[position].Payload) {
			t.Errorf("the receipt of position %d is for %q", position, receipt.Entry.Payload)
		}
	}
	s.must(old.Close()) // it fails if a kept commit is not in the log
}
