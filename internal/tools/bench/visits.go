package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/ledger"
)

// The pharmacy's patients are not those of the appends, whose busiest has thousands of entries a second.
const pharmacyPrefix = "patient-pharmacy-"

// Of all visits, these shares are a new patient's, another hospital's patient's, and a second one at the moment of the last.
const newShare, travelShare, raceShare = 0.1, 0.05, 0.002

const (
	// A patient rests this long between visits, or the busiest one's races would be all that is measured.
	restBetweenVisits = time.Second
	// After this many patients who cannot come, a new one does.
	mostPicks = 8
)

// GainsPerHour raises a limit on the patients that a hospital may gain, by as many as so many checks a second could bring it.
func GainsPerHour(usual int, checks float64) int {
	return usual + int(2*(travelShare+raceShare)*checks*time.Hour.Seconds()) // a patient who travels is gained by both hospitals
}

// A visitKind says what the hospital knew of the patient before.
type visitKind int

const (
	newPatient visitKind = iota
	returning
	stranger // has been seen only at other hospitals
	visitKinds
)

// A visit is one fresh lookup and the conditional append that follows it.
type visit struct {
	patient  *patient
	hospital int
	kind     visitKind
	nth      uint64 // of the patient's visits, from 0
}

type patient struct {
	number        uint64
	admitted, met time.Duration // the first visit and the latest
	visits        uint64
	hospitals     uint64 // a bit for each that has seen the patient

	acked []ledger.Position // guarded by the pharmacy's lock: the end of each entry that this load had a receipt for, or 0
}

// A visitPlan makes up the visits of all hospitals. It depends only on its seed and the due times, so every machine of a load makes the same.
type visitPlan struct {
	seed     uint64
	random   *rand.Rand
	shares   []float64     // the hospitals', as a running total
	stay     time.Duration // no patient comes back later than this after the first visit
	wards    [][]*patient  // for each hospital, in order of admission
	admitted uint64
	last     *patient
}

func newVisitPlan(seed uint64, shares []float64, stay time.Duration) *visitPlan {
	p := &visitPlan{seed: seed, random: rand.New(rand.NewPCG(seed, 1)), stay: stay, wards: make([][]*patient, len(shares))}
	total := 0.0
	for _, share := range shares {
		total += share
		p.shares = append(p.shares, total)
	}
	return p
}

func (p *visitPlan) key(of *patient) string {
	return fmt.Sprintf("%s%x-%d", pharmacyPrefix, p.seed, of.number)
}

func isPharmacys(key string) bool { return strings.HasPrefix(key, pharmacyPrefix) }

func (p *visitPlan) next(due time.Duration) visit {
	v := visit{hospital: p.pickHospital()}
	switch draw := p.random.Float64(); {
	case draw < newShare:
	case draw < newShare+raceShare:
		v.patient = p.last
	case draw < newShare+raceShare+travelShare:
		v.patient = p.pickPatient(p.pickHospital(), due)
	default:
		v.patient = p.pickPatient(v.hospital, due)
	}
	switch {
	case v.patient == nil:
		p.admitted++
		v.patient = &patient{number: p.admitted, admitted: due}
		p.wards[v.hospital] = append(p.wards[v.hospital], v.patient)
	case v.patient.hospitals&(1<<v.hospital) == 0:
		v.kind = stranger
	default:
		v.kind = returning
	}
	v.nth, p.last = v.patient.visits, v.patient
	v.patient.visits++
	v.patient.met = due
	v.patient.hospitals |= 1 << v.hospital
	return v
}

func (p *visitPlan) pickHospital() int {
	i, _ := slices.BinarySearch(p.shares, p.random.Float64()*p.shares[len(p.shares)-1])
	return i
}

// pickPatient returns one of a hospital's patients who has rested, or nil. The n-th longest in its care is about 1/n as likely as the first.
func (p *visitPlan) pickPatient(hospital int, due time.Duration) *patient {
	ward := p.wards[hospital]
	for len(ward) > 0 && due-ward[0].admitted > p.stay {
		ward = ward[1:]
	}
	p.wards[hospital] = ward
	for picks := 0; picks < mostPicks && len(ward) > 0; picks++ {
		n := int(math.Exp(p.random.Float64() * math.Log(float64(len(ward)+1))))
		if picked := ward[min(n, len(ward))-1]; due-picked.met >= restBetweenVisits {
			return picked
		}
	}
	return nil
}
