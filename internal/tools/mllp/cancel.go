package mllp

import (
	"slices"

	"example.com/kestrel/client"
)

// An order that got AR may be sent again after its own cancellation: on another connection, or to another bridge.
// Only the log is common to those. So a cancellation must name its order, and an order is refused once the log has cancelled it.

// Order control codes (ORC-1), from HL7's table 0119.
var (
	placingCodes    = []string{"NW", "RO", "CH"}
	cancellingCodes = []string{"CA", "CR", "OC", "DC", "DR", "OD"}
)

// Fields of both ORC and OBR.
const placerNumber, fillerNumber = 2, 3

// An orderNumber names an order among one hospital's for one patient. It leaves out the namespace, which senders do not always repeat.
type orderNumber struct {
	field int
	id    string
}

// A control is what one ORC segment does, and to which order.
type control struct {
	code    string
	numbers []orderNumber
}

func (c control) places() bool  { return slices.Contains(placingCodes, c.code) }
func (c control) cancels() bool { return slices.Contains(cancellingCodes, c.code) }

func (c control) cancelsNoNamedOrder() bool { return c.cancels() && len(c.numbers) == 0 }

// controls returns one for each ORC segment. The standard lets the OBR that follows give the numbers.
func (m message) controls() (controls []control) {
	for _, segment := range m {
		name := piece(segment, "|", 0)
		if name == "ORC" {
			controls = append(controls, control{code: piece(segment, "|", 1)})
		} else if name != "OBR" || len(controls) == 0 {
			continue
		}
		c := &controls[len(controls)-1]
		for _, field := range []int{placerNumber, fillerNumber} {
			id := piece(piece(segment, "|", field), "^", 0)
			if id != "" && id != `""` {
				c.numbers = append(c.numbers, orderNumber{field, id})
			}
		}
	}
	return controls
}

func (m message) places() bool  { return slices.ContainsFunc(m.controls(), control.places) }
func (m message) cancels() bool { return slices.ContainsFunc(m.controls(), control.cancels) }

// overtakenBy returns the hospital's entry that has cancelled an order which m places, if any has.
// A cancellation that found its order open is spent, since some senders change an order by cancelling it and placing its number again.
func (m message) overtakenBy(entries []client.Entry, hospital string) *client.Entry {
	open := map[orderNumber]bool{}
	early := map[orderNumber]*client.Entry{}
	for i, e := range entries {
		earlier, err := parse(e.Payload)
		if err != nil || e.Origin != hospital {
			continue
		}
		for _, c := range earlier.controls() {
			found := slices.ContainsFunc(c.numbers, func(n orderNumber) bool { return open[n] })
			for _, n := range c.numbers {
				switch {
				case c.places():
					open[n] = true
					delete(early, n)
				case c.cancels() && found:
					delete(open, n)
				case c.cancels():
					early[n] = &entries[i]
				}
			}
		}
	}
	for _, c := range m.controls() {
		for _, n := range c.numbers {
			if c.places() && early[n] != nil {
				return early[n]
			}
		}
	}
	return nil
}
