package hl7

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// An order that got AR may be sent again after its own cancellation: on another connection, or to another bridge.
// Only the log is common to those. So an order is refused once the log has cancelled it.
// A cancellation is never refused for naming no order, since that would leave its order live.

// An administration is a fact, so no cancellation keeps it out.
// Its digest lists its ORC segments all the same, as the digests that nodes have stored do.
var administration = tagOf("RAS")

// A give is one scheduled dose. An order may have many, which all bear its number.
var give = tagOf("RGV")

// Fields of both ORC and OBR.
const placerNumber, fillerNumber = 2, 3

const orcParent = 8

// An orderNumber names an order among one hospital's for one patient. Senders do not always repeat its namespace.
type orderNumber struct{ id, namespace tag }

// or returns the number in a field, unless there is one already.
func (n orderNumber) or(field string) orderNumber {
	if n.id != 0 {
		return n
	}
	return orderNumber{tagOf(component(field, 0)), tagOf(component(field, 1))}
}

// component returns one component of a field's first repetition, in its plain spelling. A null is empty.
func component(field string, i int) string {
	if value := plain(piece(piece(field, "~", 0), "^", i)); value != `""` {
		return value
	}
	return ""
}

// respelling matches the escapes that only spell a value in another way: bytes in hexadecimal, delimiters, and highlighting.
var respelling = regexp.MustCompile(`\\(X([[:xdigit:]]{2})+|[FSTREHN])\\`)

// plain returns a value without those, and without padding. A cancellation cannot be refused for its spelling, as a patient's identifier is.
func plain(value string) string {
	if !strings.Contains(value, `\`) { // which spares most values the pattern
		return strings.TrimSpace(strings.TrimRight(value, "& "))
	}
	value = respelling.ReplaceAllStringFunc(strings.TrimRight(value, "& "), func(escape string) string {
		if i := strings.IndexByte("FSRET", escape[1]); i >= 0 {
			return delimiters[i : i+1]
		}
		decoded, _ := hex.DecodeString(escape[2 : len(escape)-1]) // the pattern has checked the digits
		return string(decoded)
	})
	return strings.TrimSpace(value)
}

func (n orderNumber) number() orders.Number {
	return orders.Number{ID: uint64(n.id), Namespace: uint64(n.namespace)}
}

// A control is what one ORC segment does, and to which order.
type control struct {
	cancels        bool // or else it places
	placer, filler orderNumber
	child          bool   // known only of the message in hand, and in a stored [word]
	parent         [2]tag // likewise: the placer's and the filler's number in ORC-8
}

// parentIn reads ORC-8, whose numbers have their namespaces as subcomponents.
func parentIn(field string) (ids [2]tag) {
	for i := range ids {
		ids[i] = tagOf(component(piece(piece(field, "^", i), "&", 0), 0))
	}
	return ids
}

// mayBeChildOf holds of any child, unless it names a parent with another number.
func (c control) mayBeChildOf(other control) bool {
	return c.child && !other.placer.number().Contradicts(orders.Number{ID: uint64(c.parent[0])}) &&
		!other.filler.number().Contradicts(orders.Number{ID: uint64(c.parent[1])})
}

func isChild(code, parent string) bool { return code == "CH" || strings.Trim(parent, `"^& `) != "" }

func (c control) numbers() orders.Numbers {
	return orders.Numbers{Placer: c.placer.number(), Filler: c.filler.number()}
}

func (c control) namesAll(other control) bool { return c.numbers().NamesAll(other.numbers()) }

func (c control) sameOrder(other control) bool { return c.numbers().Same(other.numbers()) }

// A placing is an entry's control that has opened an order.
type placing struct {
	control
	position ledger.Position
}

// lastFound returns the index of the last placing that a cancellation finds open, or -1.
// A parent shares a number with its child, and is not what a cancellation with the child's own number is for.
func (c control) lastFound(open []placing, placed control) int {
	for i, p := range slices.Backward(open) {
		if !placed.mayBeChildOf(p.control) || p.namesAll(c) {
			return i
		}
	}
	return -1
}

// An instruction is a control, or the change of an order, which only a digest's [word] lists.
type instruction struct {
	control
	changes bool
	entered stamp // ORC-9
}

// cancels reports whether a message cancels an order. Nodes ask that of every hospital's messages, so it reads no number.
func (m message) cancels() bool {
	return slices.ContainsFunc(m, func(segment string) bool {
		return strings.HasPrefix(segment, "ORC|") && orders.EffectOf(component(piece(segment, "|", 1), 0)) == orders.Ends
	})
}

// instructions returns one for each ORC segment that places, changes or cancels an order. The standard lets the OBR that follows give the numbers.
func (m message) instructions() (instructions []instruction) {
	var c *instruction // of the last ORC, if it has one
	for _, segment := range m {
		name := piece(segment, "|", 0)
		if name == "ORC" {
			code := component(piece(segment, "|", 1), 0)
			effect := orders.EffectOf(code)
			places := effect == orders.Places && m.code() != "RDS" // a dispense only repeats its order's code
			changes := effect == orders.Changes && m.code() != "RDS"
			cancels := effect == orders.Ends
			c = nil
			if places || changes || cancels {
				parent := piece(segment, "|", orcParent)
				instructions = append(instructions, instruction{
					control: control{cancels: cancels, child: isChild(code, parent), parent: parentIn(parent)},
					changes: changes, entered: parseStamp(piece(segment, "|", orcTime)),
				})
				c = &instructions[len(instructions)-1]
			}
		}
		if c != nil && (name == "ORC" || name == "OBR") {
			c.placer = c.placer.or(piece(segment, "|", placerNumber))
			c.filler = c.filler.or(piece(segment, "|", fillerNumber))
		}
	}
	return instructions
}

// bearsOn reports whether a stored message can cancel or change the orders of another. What it says of one dose bears only on doses.
func (d *digest) bearsOn(other *digest) bool {
	return d.code != administration && (d.code != give || other.code == give)
}

func (d *digest) places() bool {
	return slices.ContainsFunc(d.controls, func(c control) bool { return !c.cancels })
}

func (d *digest) cancels() bool {
	return slices.ContainsFunc(d.controls, func(c control) bool { return c.cancels })
}

func (d *digest) cancelsOrder(placed control) bool {
	return slices.ContainsFunc(d.controls, func(c control) bool { return c.cancels && c.sameOrder(placed) })
}

// overtakenBy returns the hospital's entry that has cancelled an order which d places, if any has.
// A cancellation that found the order open is spent, since some senders change an order by cancelling it and placing its number again.
// Only a message of d's type opens it: the pharmacy's RDE follows the prescriber's ORM, and is not the order placed again.
// The cancellation of a dose does not cancel its order, and is spent on one open give.
// Only an order within reach before it does, and it counts only within reach of the log's end. So every lookup that it counts in judges it alike.
// No later entry lifts it, or a copy that got AE and still lies in a paused bridge would land.
// The exception is a placing before seen, the mark of d's condition: every copy was written after that.
func (d *digest) overtakenBy(entries []earlier, end, reach, seen ledger.Position) *earlier {
	if d.code == administration {
		return nil
	}
	placed := slices.DeleteFunc(slices.Clone(d.controls), func(c control) bool { return c.cancels })
	open := make([][]placing, len(placed))
	early := make([]*earlier, len(placed))
	for i, e := range entries {
		if e.digest == nil || !e.digest.bearsOn(d) {
			continue
		}
		sameType := e.digest.code == d.code
		before := slices.Clone(early)
		for _, c := range e.digest.controls {
			for j := range placed {
				switch found := c.lastFound(open[j], placed[j]); {
				case !c.sameOrder(placed[j]):
				case !c.cancels:
					if sameType {
						open[j] = append(open[j], placing{c, e.position})
					}
					if !sameType || d.cancelsOrder(placed[j]) { // otherwise d may be the very order that this entry has changed
						early[j] = before[j] // it undoes only a cancellation in the same message
					}
					if e.position < seen && e.digest.code != give {
						early[j] = nil
					}
				case found >= 0 && e.position <= open[j][found].position+reach:
					open[j] = slices.Delete(open[j], found, found+1)
					if e.digest.code != give {
						open[j] = nil
					}
				case end <= e.position+reach:
					early[j] = &entries[i]
				}
			}
		}
	}
	return cmp.Or(early...)
}
