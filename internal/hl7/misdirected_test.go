package hl7

import "testing"

func TestAReplacementWaitsForASoundCancellationWithAWrongPatient(t *testing.T) {
	for segments, want := range map[string]string{"ORC|CA|6": "AA AR", "ORC|CA|6\rZKC|0": "AE AR"} {
		s := wardBridge()
		s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
		s.wants(t, onPatient("bob", "2", "ORC|NW|5"), "AA")
		replacement := onPatient("ann", "4", "ORC|NW|8")
		for range 2 {
			s.wants(t, batchOf(onPatient("bob", "3", segments), replacement), want)
		}
		s.wants(t, replacement, "AR")
		s.wants(t, batchOf(onPatient("ann", "3", "ORC|CA|6"), replacement), "AA AA")
	}
}

func TestOnlyACancellationThatFitsNoOrderButHersHoldsHerNewOrder(t *testing.T) {
	hers, his := onPatient("ann", "1", "ORC|NW|6"), onPatient("bob", "2", "ORC|NW|6")
	wrong, right := onPatient("bob", "3", "ORC|CA|6"), onPatient("ann", "3", "ORC|CA|6")
	replacement := onPatient("ann", "4", "ORC|NW|8")
	for name, c := range map[string]struct {
		log, batch []string
		want       string
	}{
		"her order is in the batch":  {nil, []string{hers, wrong, replacement}, "AA AA AR"},
		"he has that number too":     {[]string{hers, his}, []string{wrong, replacement}, "AA AA"},
		"his order is in the batch":  {[]string{hers}, []string{his, wrong, replacement}, "AA AA AA"},
		"no one has that number":     {nil, []string{wrong, replacement}, "AA AA"},
		"her order is cancelled":     {[]string{hers, onPatient("ann", "5", "ORC|DC|6")}, []string{wrong, replacement}, "AA AA"},
		"the batch corrects itself":  {[]string{hers}, []string{wrong, right, replacement}, "AA AA AA"},
		"her new order comes before": {[]string{hers}, []string{replacement, wrong}, "AA AA"},
	} {
		t.Run(name, func(t *testing.T) {
			s := wardBridge()
			for _, text := range c.log {
				s.wants(t, text, "AA")
			}
			s.wants(t, batchOf(c.batch...), c.want)
		})
	}
}

func TestAnUntriedOrderIsHeldBehindACancellationWithAWrongPatient(t *testing.T) {
	s := wardBridge()
	s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
	replacement := onPatient("ann", "4", "ORC|NW|8")
	s.wants(t, batchOf(onPatient("bob", "3", "ORC|CA|6"), aMerge, replacement), "AA AE AR")
	s.wants(t, replacement, "AR")
}

func TestABatchGetsNoAnswerWhileTheLogCannotShowWhoseItsCancellationIs(t *testing.T) {
	s := wardBridge()
	s.index = awayWard{s.index.(*ward)}
	s.wants(t, batchOf(onPatient("bob", "3", "ORC|CA|6"), onPatient("ann", "4", "ORC|NW|8")), "")
}

func TestAHeldOrderStopsNoOtherPatientOfItsBatch(t *testing.T) {
	orders := []order{{key: "ann"}, {key: "ann"}}
	for i := range 10 * batchPatientsAtOnce {
		orders = append(orders, order{key: string(rune('A' + i)), patientNumber: 1 + i})
	}
	answers := settleBatch(orders, func(o order) answer {
		if o.key == "ann" {
			return heldForCancellation
		}
		return answer{status: "AA"}
	})
	if last := answers[len(answers)-1]; answers[1] != heldBack(1) || last.status != "AA" {
		t.Errorf("her next message gets %+v, and another patient's %+v", answers[1], last)
	}
}
