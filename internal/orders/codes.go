package orders

// An Effect is what a statement does to its order.
type Effect int

// Only the effects up to Revives can change an order. Nodes store their numbers, in their digests.
const (
	Mentions Effect = iota
	Places
	Changes // which includes a hold and a release
	Ends
	Revives   // the filler could not end the order
	Dispenses // in an RDS
	Doses     // in an RGV or an RAS
)

type meaning struct {
	effect Effect
	status Status
}

// controls has HL7's table 0119, for ORC-1. The statuses follow HL7's map of that table to FHIR, but for two things.
// A request to cancel, replace or hold counts as done, since the log takes no replies. And no refill's code ends an order.
//
// Nodes store which codes place, change and end, in their digests. So no code may move into or out of those three.
var controls = map[string]meaning{
	"NW": {Places, ""}, "RO": {Places, ""}, "CH": {Places, ""},
	"XO": {Changes, ""}, "XX": {Changes, ""}, "XR": {Changes, ""},
	"HD": {Changes, OnHold}, "OH": {Changes, OnHold}, "HR": {Changes, OnHold},
	"RL": {Changes, Active}, "OE": {Changes, Active}, "OR": {Changes, Active},
	"CA": {Ends, Cancelled}, "CR": {Ends, Cancelled}, "OC": {Ends, Cancelled},
	"DC": {Ends, Stopped}, "DR": {Ends, Stopped}, "OD": {Ends, Stopped},
	"RP": {Ends, Stopped}, "RQ": {Ends, Stopped}, "RU": {Ends, Stopped},
	"UC": {Revives, Active}, "UD": {Revives, Active}, "UM": {Revives, Active},
	"UH": {Mentions, Active}, "UR": {Mentions, OnHold},
	"AF": {}, "CN": {}, "DF": {}, "FU": {}, "LI": {}, "MC": {}, "NA": {}, "OF": {}, "OK": {}, "OP": {}, "PA": {}, "PR": {},
	"PY": {}, "RE": {}, "RF": {}, "RR": {}, "SC": {}, "SN": {}, "SR": {}, "SS": {}, "UF": {}, "UN": {},
}

// statuses has HL7's table 0038, for ORC-5. FHIR's MedicationRequest parts the map's "revoked" into cancelled and stopped.
var statuses = map[string]Status{
	"IP": Active, "SC": Active, "A": Active, "HD": OnHold,
	"CA": Cancelled, "DC": Stopped, "RP": Stopped, "CM": Completed, "ER": EnteredInError,
}

// EffectOf returns the effect of an order control code (ORC-1).
func EffectOf(control string) Effect { return controls[control].effect }

// Meaning returns what ORC-1 and ORC-5 do, and the status that they give, if any.
// ORC-5 counts only if ORC-1 gives no status, since a request may quote the status that it is to change.
// A code that leaves the order's fate in doubt is not known.
func Meaning(control, status string) (_ Effect, _ Status, known bool) {
	m, known := controls[control]
	if m.status != "" {
		return m.effect, m.status, true
	}
	return m.effect, statuses[status], known
}
