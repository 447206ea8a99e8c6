package disclosure

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

var operator = enrol.Identity{Name: "admin", Hospital: "south", Operator: true}

// importFrom imports a node's batches at a keeper, and says how many were taken.
func (w *world) importFrom(node, keeper string) (count int, _ error) {
	saved, err := openSaved(w.node(node).config.Folder)
	w.must(err)
	err = saved.EachPage(node, func(batches [][]byte) error {
		n, err := w.node(keeper).Import(w.Context(), operator, batches, w.hasLeft)
		count += n
		return err
	})
	return count, err
}

func (w *world) hasLeft(node *ledger.Enrolment) bool {
	return w.log.State.Membership.Released(node.Key)
}

func TestWhatACutOffNodeGivesAsItIsRevokedIsListedAsLateOnceItIsImported(t *testing.T) {
	inArchivingWorld(t, func(w *world, _ *testArchive) {
		w.must(w.give("n6", "dr-a"))
		w.rest()
		if _, err := w.importFrom("n6", "n1"); !errors.Is(err, ErrRefused) {
			t.Errorf("the records of a node in service get %v", err)
		}
		w.revoke("n6")
		w.must(w.give("n6", "dr-b"))
		w.node("n6").stop()
		w.want("n1", "n6 ehr dr-a", "n6 "+cut)

		for _, keeper := range []string{"n1", "n1", "n2"} {
			if count, err := w.importFrom("n6", keeper); count != 1 || err != nil {
				t.Fatalf("%s imported %d batches: %v", keeper, count, err)
			}
		}
		w.want("n3", "n6 ehr dr-a", "n6 ehr dr-b "+lateDetail("admin of south"), "n6 "+cut)
		for _, line := range w.report("n3") {
			if line.Late != (line.User == "dr-b") {
				t.Errorf("a line is %v", line)
			}
		}
		w.rest()
		for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
			w.kill(name)
		}
		for _, name := range []string{"n1", "n2", "n3"} {
			w.start(name, vfs.NewMem())
		}
		w.rest()
		w.wantUsers("n1", "dr-a", "dr-b")
	})
}

func TestALateBatchTakesNothingBackAndForgesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		w.must(w.record("n6", "dr-a"))
		answered, err := n.store.latest(n.outOfScope.id)
		w.must(err)
		w.rest()
		w.revoke("n6")
		n.Note(refusalOf(answered.Events[0])) // as a thief would, to make the lookup look refused
		n.stop()
		_, err = w.importFrom("n6", "n1")
		w.must(err)
		_, err = w.node("n1").carry([]*late{{batch: *answered}})
		w.must(err)

		forged := *answered
		forged.Number, forged.Events = 9, []Event{lookup("ann", "dr-z")}
		if _, err := w.node("n1").Import(w.Context(), operator, [][]byte{ledger.Marshal(&forged)}, w.hasLeft); !errors.Is(err, ErrRefused) {
			t.Errorf("a forged batch gets %v", err)
		}
		_, err = w.node("n1").carry([]*late{{batch: forged}})
		w.must(err)
		w.want("n2", "n6 ehr dr-a", "n6 "+cut)
		w.wantUsers("n2", "dr-a")
	})
}

func TestTheFormatOfABatchThatCarriesAnotherIsFixed(t *testing.T) {
	carrier := sampleBatch()
	carrier.Late = &late{"admin", "south", *sampleBatch()}
	if got := carrier.hash().String(); got != "eee1ebc41a53" {
		t.Errorf("its hash is %s", got)
	}
	twice := append([]byte{}, ledger.Marshal(carrier)...)
	twice[len(twice)-len(carrier.Signature)-ledger.Size(sampleBatch())] = lateVersion
	if new(batch).decode(twice) == nil {
		t.Error("a late batch may carry another")
	}
}
