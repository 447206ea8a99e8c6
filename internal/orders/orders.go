// Package orders says what an order is and what state it is in, for both bridges and for `kestrel chart`. docs/use/orders.md has the rules.
//
// A bridge reads an entry as statements, each about one order. A [Book] takes a patient's statements in the order of the log.
// Where a statement could mean two things, no order ends: the entry is listed as [Unread], and a person must read it.
package orders

import (
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A State says whether the patient may be taking an order's drug.
type State string

// An order is open unless an entry says otherwise.
const (
	Open  State = "open"
	Held  State = "held"
	Ended State = "ended"
)

// A Status is FHIR's code for an order or a dispense. It says why an order is in its state.
type Status string

// These are the statuses that an HL7 message can give, and the one more that ends a dispense.
const (
	Active         Status = "active"
	Unknown        Status = "unknown" // entries mention the order, and none places it
	OnHold         Status = "on-hold"
	Cancelled      Status = "cancelled"
	Stopped        Status = "stopped"
	Completed      Status = "completed"
	EnteredInError Status = "entered-in-error"
	Declined       Status = "declined"
)

// State takes any other status, such as FHIR's draft, for open.
func (s Status) State() State {
	switch s {
	case Cancelled, Stopped, Completed, EnteredInError, Declined:
		return Ended
	case OnHold:
		return Held
	default:
		return Open
	}
}

// Supplies reports whether a dispense with this status hands a drug over, or is about to.
func (s Status) Supplies() bool { return s == Completed || s.State() == Open }

// A Source is the entry that something was read from.
type Source struct {
	Position ledger.Position `json:"position"`
	Hospital string          `json:"hospital"`
	Key      string          `json:"key"`
	Time     time.Time       `json:"time"`
	Text     string          `json:"-"` // the payload, or its start, in UTF-8
}

// A Drug is what an order or a dispense is for. It is empty if no entry names one.
type Drug struct {
	Text  string `json:"text"`
	Codes []Code `json:"codes,omitempty"`
	Parts []Code `json:"parts,omitempty"` // the codes of a mixture's components
}

// A Code is a code or an identifier. Its system is a URI, or empty.
type Code struct {
	System string `json:"system,omitempty"`
	Value  string `json:"value"`
}

// A Dosage is in the sender's own words and units.
type Dosage struct {
	Text string `json:"text,omitempty"`
	// Least, Most and Unit are set only if they are the whole of one dose. Most is empty unless the dose is a range.
	Least string `json:"least,omitempty"`
	Most  string `json:"most,omitempty"`
	Unit  string `json:"unit,omitempty"`
}

// An Order is what a patient's entries say of one prescription.
type Order struct {
	Source                        // the last entry about it
	ID          string            `json:"id"` // in the FHIR bridge
	Format      string            `json:"format"`
	State       State             `json:"state"`
	Status      Status            `json:"status"`
	Drug        Drug              `json:"drug"`
	Dosage      Dosage            `json:"dosage"`
	Identifiers []Code            `json:"identifiers,omitempty"` // all that it has ever had
	Entries     []ledger.Position `json:"entries"`

	// First began the order, Described gave its dosage, and Settled its status. They may be one entry.
	First, Described, Settled *Source `json:"-"`
	Ordinal                   int     `json:"-"` // of the first statement about it, in First
	FirstEnd                  *Source `json:"-"` // nil unless it has ever ended

	key      client.KeyHash // of First
	numbers  Numbers
	isChild  bool
	drugs    []Drug   // that it has had
	placedBy []uint64 // kinds of message
	endedBy  []uint64 // likewise
}

// A Dispense is a supply of a drug. It changes no order's state.
type Dispense struct {
	Source
	ID      string `json:"id"`
	Status  Status `json:"status"`
	Drug    Drug   `json:"drug"`
	Amount  Dosage `json:"amount"`
	Order   *Order `json:"-"` // nil if it fits several
	Ordinal int    `json:"-"`
}

// An Unread is an entry that may place, change or end any order.
type Unread struct {
	Source
	Why string `json:"why"` // it reads on from "the entry", and quotes nothing
}

// A Chart is all that a patient's entries say of orders. Each entry that is no link is in at least one of its lists.
type Chart struct {
	Orders    []*Order
	Dispenses []*Dispense
	Unread    []*Unread
}
