package admin

import "time"

// Linkers is who may link patients' keys, and whom a link would stop.
type Linkers struct {
	Systems []Linker `json:"systems"`
	// PlainLookups has the systems that have looked a patient up in the last week without following links. A linked key's lookup is refused to them.
	PlainLookups []PlainLookup `json:"plain_lookups"`
	Silent       []string      `json:"silent"` // members that did not answer, and may know of more such systems
}

// A Linker is a system that may link, or that one hospital has asked to allow or bar.
type Linker struct {
	System  string `json:"system"`             // as HOSPITAL/SYSTEM
	PerDay  uint64 `json:"per_day"`            // links in a UTC day; an ask for 0 is to bar the system
	AskedBy string `json:"asked_by,omitempty"` // set while it awaits another hospital
}

// A PlainLookup is a system's latest call in an old form, such as a lookup that did not follow links, to within an hour.
type PlainLookup struct {
	System string    `json:"system"` // as HOSPITAL/SYSTEM
	Node   string    `json:"node"`
	Time   time.Time `json:"time"`
}
