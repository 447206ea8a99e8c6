package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/released"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// releasedOrders is how many entries testdata/make-released.sh appended.
const releasedOrders = 1200

// startReleased unpacks what release 0161e2d stored, and starts it with this program.
func (s *story) startReleased() (*scratch.Cluster, error) {
	dir := s.TempDir()
	s.must(released.Unpack(s.ctx, "testdata/released.tar.gz", dir))
	if _, err := dev.Up(s.ctx, dev.Options{Dir: dir, DieWithParent: true}); err != nil {
		return nil, err
	}
	return scratch.Adopt(s.ctx, dir)
}

// addSecondStore takes the step that the switch to version 9 asks for, at one node after another.
func (s *story) addSecondStore() {
	address := "file://" + s.TempDir()
	nodes, err := s.cluster.Nodes()
	s.must(err)
	for _, n := range nodes {
		f, err := config.Read(n.Config)
		s.must(err)
		f.History.Stores = map[string]string{"second": address}
		s.must(os.WriteFile(n.Config, f.Encode(), 0o600))
		s.kill(n.Name)
		s.start(n.Name)
		s.wantHealthy()
	}
}

func (s *story) byTwoHospitals(ask func(operator *client.Client) (bool, error)) {
	for _, hospital := range []string{"hospital-01", "hospital-02"} {
		path, err := s.cluster.OperatorFor(hospital)
		s.must(err)
		profile, err := client.LoadProfile(path)
		s.must(err)
		operator, err := client.Dial(s.ctx, profile, client.Options{Timeout: timeout})
		s.must(err)
		_, err = ask(operator)
		s.must(errors.Join(err, operator.Close()))
	}
}

func (s *story) switchTo(to ledger.Protocol) {
	s.byTwoHospitals(func(operator *client.Client) (bool, error) { return operator.Upgrade(s.ctx, to) })
	s.awaitStatus(func(status *client.Status) bool { return status.Protocol == to && status.Healthy })
}

// The operator's client is the one that kept commits under the release.
func TestWhatTheReleaseStoredIsLiftedAndSwitchedUnderLoad(t *testing.T) {
	s := beginOn(t, (*story).startReleased, bench.Random, 300, 2*timeout)
	if status := s.awaitStatus(func(status *client.Status) bool { return status.Healthy }); status.Protocol != ledger.LeastLiveProtocol {
		t.Fatalf("the log is at version %d before anyone has asked", status.Protocol)
	}
	s.addSecondStore()
	s.awaitStatus(func(status *client.Status) bool { return says(status.Notes, "no witness") })
	s.switchTo(ledger.Protocol9)
	s.awaitStatus(func(status *client.Status) bool { return !says(status.Notes, "no witness") })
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
