package bench

import (
	"testing"
	"time"
)

func TestAThousandHospitalsSharePatientsAsSixtyDo(t *testing.T) {
	const hospitals = 1000
	if ringFor(2) != Hospitals || ringFor(Hospitals) != Hospitals {
		t.Errorf("sixty hospitals have a ring of %d", ringFor(Hospitals))
	}
	r := ringFor(hospitals)
	for patient := range 1000 {
		writers := map[string]int{}
		for hospital := range hospitals {
			writers[r.patientKey(hospital, patient)]++
		}
		for key, count := range writers {
			if count > 20 || count > 1 && !isShared(key) {
				t.Fatalf("%d hospitals write on %s", count, key)
			}
		}
		if shared := patient%sharedEvery == sharedEvery/2; shared && len(writers) > hospitals*6/10 {
			t.Fatalf("patient %d has %d keys", patient, len(writers))
		}
	}
}

func TestARampClimbsToTheRate(t *testing.T) {
	var seconds [6]int
	var last time.Duration
	for due := range ramp(seeded(), 400, 4*time.Second, 6*time.Second) {
		if due < last {
			t.Fatalf("%v is due after %v", due, last)
		}
		last = due
		seconds[due/time.Second]++
	}
	if seconds != [...]int{100, 200, 300, 400, 400, 400} {
		t.Errorf("the seconds have %v", seconds)
	}
}
