package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestTheBusiestHospitalsTallyOfTenMinutesIsSmall(t *testing.T) {
	const peak, duration, mostBytes = 120_000, 10 * time.Minute, 400 << 10
	const every = 4 // one append in so many is made up, and the waits count each that many times
	random := rand.New(rand.NewPCG(1, 2))
	account := &Account{Hospital: HospitalName(0), Keys: map[string]*keyTale{}}
	l := &Load{config: Config{Share: new(Share), Scoped: true}, checker: newChecker(0), accounts: []*Account{account}}
	l.end.Store(int64(duration))
	for due := range schedule(random, peak*ShareOf(0, Hospitals)/every, duration) {
		wait := time.Duration(80 * float64(time.Millisecond) * math.Exp(0.4*random.NormFloat64()))
		for range every {
			l.meter.offer(due)
			l.meter.ack(due, due+wait)
		}
	}
	for position := ledger.Position(0); position < peak*600; position += every {
		if patient := int(math.Exp(random.Float64() * math.Log(patientsPerHospital))); patient%sharedEvery == sharedEvery/2 {
			hospital := pickHospital(random)
			if key := patientKey(hospital, patient); hospital == 0 || account.Keys[key] != nil {
				l.seeScoped(account, &client.Entry{Position: position, Entry: ledger.Entry{Origin: HospitalName(hospital), Key: key}})
			}
		}
	}
	var saved bytes.Buffer
	zipper := gzip.NewWriter(&saved)
	if err := json.NewEncoder(zipper).Encode(l.tally(&Result{Series: make([]Second, 600)})); err != nil || zipper.Close() != nil {
		t.Fatal(err)
	}
	if t.Logf("it takes %d KiB", saved.Len()>>10); saved.Len() > mostBytes {
		t.Errorf("that is over %d KiB", mostBytes>>10)
	}
}
