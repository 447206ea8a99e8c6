package hl7

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func adt(trigger string, segments ...string) string {
	return "MSH|^~\\&|MPI|NORTH|||20270104||ADT^" + trigger + "|17|P|2.5\r" + strings.Join(segments, "\r") + "\r"
}

func TestAMergeLinksOnlyTheSharedIdentifiersThatItPairs(t *testing.T) {
	const ann, bob, cy = "PID|1||7^^^NORTH~ann^^^NHS", "PID|2||bob^^^NHS", "PID|3||cy^^^NHS"
	tooMany := slices.Repeat([]string{ann, "MRG|bob^^^NHS"}, maxPairs+1)
	for text, want := range map[string]string{
		adt("A40", "EVN|A40", ann, "PD1", "MRG|8^^^NORTH~bob^^^NHS", "PV1|1"): "[{bob ann}] false",
		adt("A47", ann, "MRG|bob^^^NHS"):                                      "[{bob ann}] false",
		adt("A40", ann, "MRG|bob^^^NHS", cy, "MRG|di^^^NHS"):                  "[{bob ann} {di cy}] false",
		adt("A40", ann, "MRG|bob^^^NHS", "MRG|cy^^^NHS"):                      "[{bob ann} {cy ann}] false",
		adt("A40", ann+"~bob^^^NHS", "MRG|bob^^^NHS"):                         "[{bob ann}] false",
		adt("A40", ann, "MRG|8^^^NORTH~ann^^^NHS"):                            "[{ann ann}] false",
		adt("A24", ann, bob, cy, bob):                                         "[{bob ann} {bob cy}] false",
		adt("A37", ann, "PV1|1", bob):                                         "[{bob ann}] true",

		adt("A40", ann, "MRG|8^^^NORTH"):                           "MRG-1 has no patient identifier whose assigning authority is NHS",
		adt("A40", ann, "MRG|bob^^^NHS~cy^^^NHS"):                  "MRG-1 names more than one patient",
		adt("A40", ann+"~cy^^^NHS", "MRG|bob^^^NHS"):               "PID-3 names more than one patient",
		adt("A40", ann, "MRG|bob^^^NHS", cy, `MRG|d\X69\^^^NHS`):   "pair 2: the identifier in MRG-1 must be",
		adt("A40", "MRG|bob^^^NHS", ann):                           "pairs of a PID and then a MRG",
		adt("A40", ann, cy, "MRG|bob^^^NHS"):                       "pairs of",
		adt("A40", ann, "MRG|bob^^^NHS", cy):                       "pairs of",
		adt("A40", tooMany...):                                     "1 to 16 pairs",
		adt("A24", ann):                                            "pairs of a PID and then a PID",
		adt("A24", ann, "MRG|bob^^^NHS"):                           "pairs of",
		adt("A40", ann, "MRG|bob^^^NHS", "ZKC|0"):                  "no condition",
		adt("A18", ann, "MRG|bob^^^NHS"):                           "only as ADT^A40",
		adt("A01", ann):                                            "MSH-9 must be",
		strings.Replace(adt("A24", ann, bob), "|P|", "|T|", 1):     "training",
		strings.TrimSuffix(adt("A40", ann, "MRG|bob^^^NHS"), "\r"): "cut short",
	} {
		s := &server{Inbound: Inbound{Authority: "NHS", RequireFinalCR: true}}
		o, refusal := s.check([]byte(text))
		var got string
		if refusal != nil {
			got = refusal.text
		} else {
			got = fmt.Sprint(o.merge.pairs, " ", o.merge.undo)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestWithAnyAuthorityAMergeLinksNoNumberOfAnotherAssigner(t *testing.T) {
	for old, taken := range map[string]bool{"MRG|bob^^^NHS": true, "MRG|8^^^NORTH~bob^^^NHS": false} {
		if _, refusal := new(server).check([]byte(adt("A40", "PID|1||ann^^^NHS", old))); (refusal == nil) != taken {
			t.Errorf("%s gets %+v", old, refusal)
		}
	}
}

func TestALinkIsDeliveredOnceAndOnlyFromItsKeys(t *testing.T) {
	d := &delivery{Outbound: Outbound{Authority: "NHS"}}
	half := func(key string) *client.Entry {
		return &client.Entry{Entry: ledger.Entry{Key: key, Payload: []byte(anOrder)}}
	}
	all, onlyAnn := func(string) bool { return true }, func(key string) bool { return key == "ann" }
	link := client.Link{Old: "bob", Survivor: "ann", User: "forged\rORC|NW"}
	text, _ := d.linkText(half("bob"), link, all)
	o, refusal := (&server{Inbound: Inbound{Authority: "NHS"}}).check([]byte(text))
	if refusal != nil || !slices.Equal(o.merge.pairs, []pair{{"bob", "ann"}}) || o.trigger() != "A24" || !strings.Contains(text, "review") || strings.Contains(text, "ORC") {
		t.Errorf("the link is delivered as %q, which gets %+v", text, refusal)
	}
	if _, wanted := d.linkText(half("ann"), link, all); wanted {
		t.Error("the second half is delivered too")
	}
	if _, wanted := d.linkText(half("ann"), link, onlyAnn); !wanted {
		t.Error("the link is not delivered to a listener that has only the survivor")
	}
	if text, wanted := d.linkText(half("x^^^A~cy"), client.Link{Old: "x^^^A~cy", Survivor: "ann"}, all); wanted {
		t.Errorf("a key that names another patient is delivered as %q", text)
	}
}

// Bob's order is refused. So the link waits, and Ann's later order too, after a restart as well.
func TestACursorHoldsBothPatientsBehindALink(t *testing.T) {
	for _, connections := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			l, cursor := &fussyListener{refused: "bob"}, filepath.Join(t.TempDir(), "cursor")
			start := func() *delivery {
				d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, failures: map[string]failure{}}
				for range connections {
					d.listeners = append(d.listeners, listenerConn{dial: l.dial})
				}
				t.Cleanup(func() {
					for i := range d.listeners {
						d.listeners[i].hangUp()
					}
				})
				check(t, d.undelivered.open(cursor))
				return d
			}
			var group []outgoing
			for i, patients := range []string{"bob", "bob+ann", "ann", "cy"} {
				group = append(group, outgoing{name: fmt.Sprintf("%d-%s.hl7", i+1, patients), text: anOrder + patients})
			}
			check(t, start().deliverByPatient(t.Context(), group))
			d := start()
			check(t, d.retryWaiting(t.Context()))
			l.hasAfterRetries(t, "cy")
			check(t, d.undelivered.giveUp("1-bob.hl7"))
			check(t, d.retryWaiting(t.Context()))
			l.hasAfterRetries(t, "cy")
			check(t, os.Remove(filepath.Join(d.undelivered.givenUpDir, "1-bob.hl7")))
			check(t, d.retryWaiting(t.Context()))
			l.hasAfterRetries(t, "cy", "bob+ann", "ann")
		})
	}
}
