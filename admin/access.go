package admin

import "time"

// A DisclosureKind says what a [Disclosure] stands for.
type DisclosureKind string

// The first three come from the nodes' signed records, and the next four from the log.
const (
	DisclosedByLookup  DisclosureKind = "lookup"
	DisclosedByRead    DisclosureKind = "read" // of a range that covered some of the entries
	DisclosedByReceipt DisclosureKind = "receipt"
	PatientGained      DisclosureKind = "gained" // the hospital wrote on the key or on a linked one, and so is owed others' entries on it
	KeysLinked         DisclosureKind = "linked" // the hospital joined two keys in one chart, whose hospitals are owed its new entries
	KeysUnlinked       DisclosureKind = "unlinked"
	HoldsEverything    DisclosureKind = "holds"   // the node has every patient's entries, or may have
	RecordsMissing     DisclosureKind = "missing" // the node may have given the entries to others too
)

// A Disclosure is one way in which a patient's entries were given out, or a gap in what is known of that.
type Disclosure struct {
	Kind     DisclosureKind `json:"kind"`
	Hospital string         `json:"hospital"`         // that was given the entries, or whose node is meant
	System   string         `json:"system,omitempty"` // the name in the certificate that asked
	User     string         `json:"user"`             // as a lookup stated it
	Purpose  string         `json:"purpose"`
	Node     string         `json:"node,omitempty"` // that gave the entries, that holds them, or whose records are missing
	Via      string         `json:"via,omitempty"`  // the node that passed the call on

	// OutOfScope marks a scoped key's lookup of entries that its hospital is not owed.
	OutOfScope bool `json:"out_of_scope,omitempty"`
	// Late marks a record that an operator imported after its node had left. Whoever then had the node's key may have made it.
	Late bool `json:"late,omitempty"`

	// Time and Until are of the first and the last that are added up here. For missing records they are the gap's ends, if it has them.
	Time  time.Time `json:"time,omitzero"`
	Until time.Time `json:"until,omitzero"`
	Count uint64    `json:"count,omitempty"` // of the answers that are added up; a long lookup has one for each page

	Detail string `json:"detail,omitempty"` // the node's role, why its records are missing, or that a lookup was refused
}
