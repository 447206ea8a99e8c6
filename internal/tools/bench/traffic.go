package bench

import (
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// Hospitals is how many hospitals the traffic of one load comes from.
	Hospitals = 60
	// MaxShares is how many hospitals may each offer a [Share].
	MaxShares = 4000
)

const (
	patientsPerHospital = 20_000
	openOrders          = 256 // remembered for each hospital, to be dispensed or cancelled

	// Sizes are log-normal. The bounds cut off too little to move the mean.
	meanPayloadBytes = 1024
	payloadSigma     = 0.3
	maxPayloadBytes  = 8 << 10
)

// A Payload is a kind of synthetic payload.
type Payload string

// Both kinds have the same sizes and keys.
const (
	Orders Payload = "orders" // JSON, which compresses about as well as the real thing
	Random Payload = "random" // incompressible
)

// HospitalName names a hospital. Number 0 is the busiest.
func HospitalName(hospital int) string { return hospitalNames[hospital] }

// Hospital n, counting from 1, is 1/n as busy as the first.
var hospitalNames, hospitalShares = func() (names [MaxShares]string, running [MaxShares]float64) {
	total := 0.0
	for i := range MaxShares {
		total += 1 / float64(i+1)
		names[i] = fmt.Sprintf("hospital-%02d", i+1)
		running[i] = total
	}
	return names, running
}()

func pickHospital(random *mathrand.Rand) int {
	i, _ := slices.BinarySearch(hospitalShares[:Hospitals], random.Float64()*hospitalShares[Hospitals-1])
	return i
}

// One in sharedEvery of a hospital's patients is seen at other hospitals too, which makes 5% of all patients.
// Most of those are seen at two, and a few at twenty. Half go to neighbours, and half to hospitals of any size.
const (
	sharedEvery  = 8
	sharedPrefix = "patient-shared-"
)

var (
	sharedAmong = [...]int{2, 3, 2, 4, 2, 20, 2, 3, 2, 5, 2, 3, 2, 10, 2, 4} // each divides Hospitals
	// The hospitals that share a patient are neighbours, once their numbers are multiplied by one of these. Each is 1 or a prime.
	sharedStrides = [...]int{1, 7, 1, 13, 1, 23, 17}
)

// A ring is the number of places among which patients are shared. It is a multiple of Hospitals, and prime to every stride.
type ring int

// ringFor returns the least ring with a place for each of so many hospitals.
func ringFor(hospitals int) ring {
	places := Hospitals
	for places < hospitals || slices.ContainsFunc(sharedStrides[:], func(stride int) bool { return stride > 1 && places%stride == 0 }) {
		places += Hospitals
	}
	return ring(places)
}

// patientKey returns the key of a patient of one of the first Hospitals.
func patientKey(hospital, patient int) string { return ring(Hospitals).patientKey(hospital, patient) }

// patientKey returns the key of one of a hospital's patients.
func (r ring) patientKey(hospital, patient int) string {
	if patient%sharedEvery != sharedEvery/2 {
		return "patient-" + strconv.Itoa((hospital+1)*100_000+patient)
	}
	n := patient / sharedEvery
	place := (hospital*sharedStrides[n%len(sharedStrides)] + n/2) % int(r)
	return sharedPrefix + strconv.Itoa((place/sharedAmong[n%len(sharedAmong)]+1)*100_000+patient)
}

// isShared reports whether several hospitals may write on a key.
func isShared(key string) bool {
	return strings.HasPrefix(key, sharedPrefix) || slices.Contains(busyKeys, key)
}

// An order is what a later dispense or cancellation repeats of it.
type order struct {
	id      uint64
	patient int
	drug    *drug
}

// A source makes keys and payloads for one goroutine.
type source struct {
	kind   Payload
	bytes  *mathrand.ChaCha8
	random *mathrand.Rand
	ring   ring
	open   map[int][]order // by hospital
}

// newSource never repeats another's output, so no layer below can save work by noticing a repeat.
func newSource(kind Payload) *source {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	bytes := mathrand.NewChaCha8(seed)
	return &source{kind: kind, bytes: bytes, random: mathrand.New(bytes), ring: Hospitals, open: map[int][]order{}}
}

// next returns a hospital's next event: the patient as its key, and its payload appended to buf.
func (s *source) next(buf []byte, hospital int, at time.Time) (key string, payload []byte) {
	spread := math.Exp(payloadSigma*s.random.NormFloat64() - payloadSigma*payloadSigma/2)
	size := min(int(meanPayloadBytes*spread), maxPayloadBytes)
	event, o := s.nextEvent(hospital)
	key = s.ring.patientKey(hospital, o.patient)
	if s.kind == Random {
		payload = slices.Grow(buf, size)[:len(buf)+size]
		_, _ = s.bytes.Read(payload[len(buf):]) // never fails
		return key, payload
	}
	return key, s.document(buf, size, event, hospital, key, o, at)
}

// nextEvent opens a new order, or closes an open one.
func (s *source) nextEvent(hospital int) (event, order) {
	open := s.open[hospital]
	if len(open) < openOrders && (len(open) == 0 || s.random.IntN(100) < 52) {
		// Log-uniform, so patient n is about 1/n as busy as the first.
		patient := int(math.Exp(s.random.Float64() * math.Log(patientsPerHospital)))
		o := order{s.random.Uint64(), patient, &drugs[s.random.IntN(len(drugs))]}
		s.open[hospital] = append(open, o)
		return ordered, o
	}
	i, last := s.random.IntN(len(open)), len(open)-1
	o := open[i]
	s.open[hospital] = open[:last]
	open[i] = open[last]
	if s.random.IntN(10) == 0 {
		return cancelled, o
	}
	return dispensed, o
}
