package bench

import (
	"strconv"
	"time"
)

// An event is what happened to an order.
type event string

const (
	ordered   event = "order"
	dispensed event = "dispense"
	cancelled event = "cancellation"
)

type drug struct {
	name, unit, route string
	dose              int
}

var drugs = []drug{
	{"amoxicillin", "mg", "oral", 250}, {"apixaban", "mg", "oral", 5}, {"atorvastatin", "mg", "oral", 20},
	{"ceftriaxone", "g", "intravenous", 1}, {"dexamethasone", "mg", "intravenous", 4},
	{"enoxaparin", "mg", "subcutaneous", 20}, {"fentanyl", "mcg", "intravenous", 25},
	{"furosemide", "mg", "intravenous", 20}, {"gabapentin", "mg", "oral", 100},
	{"heparin", "unit", "subcutaneous", 2500}, {"insulin glargine", "unit", "subcutaneous", 8},
	{"levothyroxine", "mcg", "oral", 25}, {"lisinopril", "mg", "oral", 5}, {"metformin", "mg", "oral", 500},
	{"metoprolol", "mg", "oral", 25}, {"morphine", "mg", "intravenous", 2}, {"ondansetron", "mg", "intravenous", 4},
	{"pantoprazole", "mg", "oral", 20}, {"paracetamol", "mg", "oral", 500}, {"potassium chloride", "mmol", "oral", 10},
	{"salbutamol", "mcg", "inhaled", 100}, {"sertraline", "mg", "oral", 50},
	{"vancomycin", "mg", "intravenous", 500}, {"warfarin", "mg", "oral", 1},
}

var (
	frequencies = []string{"once", "daily", "twice daily", "every 8 hours", "every 6 hours", "at night", "as needed"}
	wards       = []string{"emergency", "intensive care", "cardiology", "oncology", "surgery", "maternity", "paediatrics"}
	reasons     = []string{"allergy", "interaction", "duplicate", "discharged", "dose changed", "entered in error"}
	measures    = []string{
		"creatinine", "potassium", "sodium", "glucose", "haemoglobin", "platelets", "white cells", "INR",
		"weight", "systolic pressure", "pulse", "oxygen saturation", "temperature", "pain score",
	}
	remarks = []string{
		"Give with food. ", "Hold if drowsy. ", "Check levels before the third dose. ", "Reduced for kidney function. ",
		"Allergies reviewed with the patient. ", "Continues from home. ", "Review on the morning round. ",
		"Second nurse to check. ", "Do not crush. ", "Family informed. ", "Agreed with the pharmacist on call. ",
		"Switch to oral when able. ", "Watch for bleeding. ", "Infuse slowly. ", "Stop before surgery. ",
	}
)

// Room that document keeps for one more observation, and for its closing note.
const observationBytes, noteBytes = 90, 60

// document appends one event as JSON of the given size, or a little more if that is very small.
// It is written by hand because encoding/json would cost several times all the rest of the load.
func (s *source) document(b []byte, size int, e event, hospital int, patient string, o order, at time.Time) []byte {
	end := len(b) + size
	b = text(b, `{"type":"`, string(e))
	b = strconv.AppendUint(append(b, `","id":"`...), s.random.Uint64(), 16)
	b = strconv.AppendUint(append(b, `","order":"`...), o.id, 16)
	b = at.UTC().AppendFormat(append(b, `","time":"`...), time.RFC3339Nano)
	b = text(b, `","hospital":"`, HospitalName(hospital), `","ward":"`, wards[o.patient%len(wards)])
	b = text(b, `","patient":"`, patient, `","medication":{"name":"`, o.drug.name, `","route":"`, o.drug.route)
	b = number(text(b, `","unit":"`, o.drug.unit), `","dose":`, o.drug.dose*int(1+o.id%3))
	switch e {
	case ordered:
		b = number(text(b, `},"frequency":"`, s.pick(frequencies)), `","prescriber":`, 1000+s.random.IntN(9000))
	case dispensed:
		b = number(number(b, `},"lot":`, s.random.IntN(1e7)), `,"pharmacist":`, 100+s.random.IntN(900))
	case cancelled:
		b = number(text(b, `},"reason":"`, s.pick(reasons)), `","prescriber":`, 1000+s.random.IntN(9000))
	}
	b = append(b, `,"observations":[`...)
	for comma := ""; len(b)+observationBytes+noteBytes < end; comma = "," {
		b = strconv.AppendUint(text(b, comma, `{"id":"`), uint64(s.random.Uint32()), 16)
		b = number(text(b, `","measure":"`, s.pick(measures)), `","value":`, s.random.IntN(200))
		b = append(number(number(b, `.`, s.random.IntN(10)), `,"minutes_ago":`, s.random.IntN(1440)), '}')
	}
	b = append(b, `],"note":"`...)
	end -= len(`"}`)
	for len(b) < end {
		remark := s.pick(remarks)
		b = append(b, remark[:min(len(remark), end-len(b))]...)
	}
	return append(b, `"}`...)
}

func (s *source) pick(from []string) string { return from[s.random.IntN(len(from))] }

func text(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

func number(b []byte, before string, n int) []byte {
	return strconv.AppendInt(append(b, before...), int64(n), 10)
}
