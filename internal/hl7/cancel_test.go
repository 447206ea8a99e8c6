package hl7

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestAnOrderIsRefusedOnceItsCancellationIsInTheLog(t *testing.T) {
	for _, c := range []struct {
		log        []string
		sent, want string
	}{
		{[]string{"ORC|CA|7"}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|NW|6", "ORC|DC|7^CPOE"}, "ORC|NW|8\rORC|NW|7", "AE ZKW|1|2|north"},
		{[]string{"ORC|OC||7"}, "ORC|NW|1|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|CA\rOBR|1|7"}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7", "ORC|CA|7"}, "ORC|NW|7", "AE ZKW|2|3|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7|9"}, "ORC|NW|7|9", "append since 2"},
		{[]string{"ORC|CA|7"}, "ORC|NW|8|7", "append since 1"},
		{[]string{"ORC|CA|7"}, "ORC|RE|7", "append since 1"}, // it places nothing
		{nil, "ORC|CA|7", "append since 0"},                  // the order may be older than the log
		{nil, "ORC|CA", "append since 0"},                    // to refuse it would leave its order live
		{[]string{"ORC|CA|\"\""}, "ORC|NW|\"\"", "append since 1"},
		{[]string{"ORC|RP|7\rORC|RO|8"}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|CH|7|1", "ORC|CA|7|2"}, "ORC|CH|7|2", "AE ZKW|1|2|north"},
		{[]string{"ORC|CA|7|2"}, "ORC|CH|7|3", "append since 1"},
		{[]string{"ORC|NW|7^WARD", "ORC|CA|7^ICU"}, "ORC|NW|7^ICU", "AE ZKW|1|2|north"},
		{[]string{"ORC|CA|7^WARD"}, "ORC|NW|7^ICU", "append since 1"},
		{[]string{"ORC|CA |7  ^ICU "}, "ORC|NW| 7^ICU", "AE ZKW|0|1|north"},
		{[]string{`ORC|CA|\H\\X37\\N\&`}, "ORC|NW |7", "AE ZKW|0|1|north"},
		{[]string{`ORC|CA^Cancel^HL70119|7~`}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{`ORC|CA|A\X26\B^""`}, `ORC|NW|A\T\B^ICU`, "AE ZKW|0|1|north"},
		{[]string{"ORC|CA| "}, "ORC|NW| ", "append since 1"},
	} {
		x := new(fakeIndex)
		for i, segments := range c.log {
			x.add("north", strings.Replace(anOrder, "|17|", fmt.Sprintf("|%d|", i), 1)+segments)
		}
		x.wants(t, anOrder+c.sent, c.want)
	}

	x := new(fakeIndex)
	cancellation := strings.Replace(anOrder, "|17|", "|18|", 1) + "ORC|CA|7"
	x.add("south", cancellation) // of its own order 7
	x.wants(t, anOrder+"ORC|NW|7", "append since 1")
	x.add("north", anOrder+"ORC|NW|7")
	x.add("north", cancellation)
	x.add("north", cancellation)
	x.wants(t, anOrder+"ORC|NW|7", "AA ZKR|1|2|north")
}

// about returns a message of some type about order 7.
func about(kind, id, code string) string {
	return strings.Replace(anOrder, "RDE^O11|17", kind+"|"+id, 1) + "ORC|" + code + "|7"
}

// The pharmacy's messages about an order often repeat its NW.
func TestOnlyAnOrdersOwnKindOfMessageSpendsItsCancellation(t *testing.T) {
	for _, kind := range []string{"ORM", "RDS"} {
		x := new(fakeIndex)
		x.add("north", about(kind, "1", "NW"))
		x.add("north", about("ORM", "2", "CA"))
		x.wants(t, about("RDE", "3", "NW"), "AE ZKW|1|2|north")
	}
}

func TestADispenseIsNoPlacingOfItsOrder(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("RDE", "1", "CA"))
	x.wants(t, about("RDS", "2", "NW"), "append since 1")
	x.add("north", about("RDS", "2", "NW"))
	x.wants(t, about("RDE", "3", "NW"), "AE ZKW|0|1|north")
}

// Nothing tells this order from a new one that was written after the cancellation of some other.
func TestLimitACancellationThatSharesNoNumberWithItsOrderCanOvertakeIt(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", strings.Replace(anOrder, "|17|", "|18|", 1)+"ORC|CA||9")
	var broken error
	if x.try(t, anOrder+"ORC|NW|7") == "append since 1" {
		broken = errors.New("the cancellation is before its order")
	}
	knownbug.ExpectLimit(t, broken, "before its order")
}

// The pharmacy's first copy lies in a paused bridge, which reads it only after the prescriber has used the number again.
func TestAnOrderStaysRefusedWhenItsNumberIsPlacedAgain(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("ORM", "1", "NW"))
	x.add("north", about("ORM", "2", "CA"))
	x.wants(t, about("RDE", "3", "NW"), "AE ZKW|1|2|north")
	for i, again := range []string{about("ORM", "4", "NW"), about("ORM", "5", "CA") + "\rORC|NW|7"} {
		x.wants(t, again, fmt.Sprintf("append since %d", 2+i))
		x.add("north", again)
		x.wants(t, about("RDE", "3", "NW"), "AE ZKW|1|2|north")
	}
}

// No bridge can have seen the number cancelled, so none has refused the pharmacy's message.
func TestAMessageThatCancelsANumberAndPlacesItAgainBlocksNothing(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("ORM", "1", "NW"))
	x.add("north", about("ORM", "2", "CA")+"\rORC|NW|7")
	x.wants(t, about("RDE", "3", "NW"), "append since 2")
}

// A dose that was given is a fact. One that is only scheduled is an order.
func TestACancellationKeepsOutAGiveButNoAdministration(t *testing.T) {
	x := new(fakeIndex)
	x.wants(t, about("RGV^O15", "2", "NW"), "append since 0")
	x.add("north", about("RDE", "1", "CA"))
	x.wants(t, about("RGV^O15", "2", "NW"), "AE ZKW|0|1|north")
	x.wants(t, about("RAS^O17", "3", "NW"), "append since 1")
}

// Each dose has its order's number, so to take one back is not to cancel the order.
func TestACancelledDoseLeavesItsOrderOpen(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("RAS^O17", "1", "CA"))
	x.wants(t, about("RGV^O15", "2", "NW"), "append since 1")
	x.add("north", about("RGV^O15", "2", "NW"))
	x.add("north", about("RGV^O15", "3", "NW"))
	x.add("north", about("RGV^O15", "4", "CA"))
	x.add("north", about("RGV^O15", "5", "CA"))
	x.wants(t, about("RGV^O15", "6", "NW"), "append since 5")
	x.add("north", about("RGV^O15", "7", "CA")) // it has overtaken its dose
	x.wants(t, about("RGV^O15", "6", "NW"), "AE ZKW|5|6|north")
	x.wants(t, about("RDE", "8", "NW"), "append since 6")
}

func TestAParentDoesNotSpendItsChildsCancellation(t *testing.T) {
	for _, c := range []struct {
		log        []string
		sent, want string
	}{
		{[]string{"ORC|NW|7", "ORC|CA|7|2"}, "ORC|CH|7|2", "AE ZKW|1|2|north"},
		{[]string{"ORC|NW||7", "ORC|CA|2|7"}, "ORC|CH|2|7", "AE ZKW|1|2|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7|2"}, "ORC|NW|7|2|||||7", "AE ZKW|1|2|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7|2"}, "ORC|CH|7|3", "append since 2"},
		{[]string{"ORC|NW|7", "ORC|CH|7|2", "ORC|CA|7|2"}, "ORC|CH|7|2", "append since 3"},
		{[]string{"ORC|NW|7", "ORC|CA|7", "ORC|NW|7"}, "ORC|CH|7|2", "append since 3"},
	} {
		x := new(fakeIndex)
		for i, segments := range c.log {
			x.add("north", strings.Replace(anOrder, "|17|", fmt.Sprintf("|%d|", i), 1)+segments)
		}
		x.wants(t, anOrder+c.sent, c.want)
	}
}

func TestAnOrderIsRefusedAfterTheMessageThatChangedIt(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("RDE", "2", "CA")+"\rORC|NW|7")
	x.wants(t, about("RDE", "1", "NW"), "AE ZKW|0|1|north")
	x.wants(t, about("RDE", "3", "CA")+"\rORC|NW|7", "append since 1") // the order may be older than the log
}

func TestAChildThatNamesItsParentMayBePlacedAgain(t *testing.T) {
	const taken, refused = "append since 2", "AE ZKW|1|2|north"
	for _, c := range []struct{ placed, sent, want string }{
		{"ORC|NW|C||||||P", "ORC|NW|C||||||P", taken},
		{"ORC|CH|C||||||P&ICU", "ORC|CH|C|F|||||P&ICU", taken},
		{"ORC|NW||F|||||^P", "ORC|NW||F|||||^P", taken},
		{"ORC|NW|C^ICU", "ORC|CH|C|F|||||C&ICU", refused},
		{"ORC|NW|C", "ORC|CH|C|F|||||^P", refused}, // that may be the parent's other number
		{"ORC|NW||F", "ORC|CH|C|F|||||P^F", refused},
		{"ORC|NW|C", "ORC|CH|C", refused},
	} {
		x := new(fakeIndex)
		for i, segments := range []string{c.placed, "ORC|CA|C|F"} {
			x.add("north", strings.Replace(anOrder, "|17|", fmt.Sprintf("|%d|", i), 1)+segments)
		}
		x.wants(t, anOrder+c.sent, c.want)
	}
}
