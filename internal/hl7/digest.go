package hl7

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A digest is all that the bridge needs of one of its hospital's messages, to judge a later one. It holds only hashes and times.
// Nodes store digests across upgrades, and give them to bridges of earlier releases. So the form of one may only be added to.
type digest struct {
	id       fingerprint // of the sender and the control id
	text     fingerprint // of all but the message's time
	code     tag         // of its type
	controls []control
	word     *word // nil in an administration, and if a node of 55d34d04 made the digest
	gist     *gist // nil if a node of 55d34d04 made the digest
}

// The first byte of an encoded digest is its kind.
const (
	foreignDigest = 1 // of another hospital's message, and its class follows, unless a node of 55d34d04 made it
	ownDigest     = 2
)

type fingerprint [16]byte

// fingerprintOf takes parts that hold no line end.
func fingerprintOf(parts ...string) fingerprint {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\r")))
	return fingerprint(sum[:])
}

// A tag stands for a short value, among one hospital's about one patient. It is 0 only for an empty value.
type tag uint64

func tagOf(value string) tag {
	if value == "" {
		return 0
	}
	sum := fingerprintOf(value)
	return tag(binary.BigEndian.Uint64(sum[:]) | 1)
}

func digestOf(m message) *digest {
	id := m.id()
	d := &digest{id: fingerprintOf(id[:]...), text: fingerprintOf(m.unstamped()...), code: tagOf(m.code())}
	said := m.word()
	for _, i := range said.instructions {
		if !i.changes {
			d.controls = append(d.controls, i.control)
		}
	}
	if d.code != administration {
		d.word = said
	}
	return d
}

// wholeDigestOf adds the gist, which takes the most work.
func wholeDigestOf(m message, payload []byte) *digest {
	d := digestOf(m)
	d.gist = gistOf(m, payload)
	return d
}

// Code leaves out the word and the gist.
func (d *digest) Code(c *ledger.Codec) {
	c.Fixed(d.id[:])
	c.Fixed(d.text[:])
	ledger.Uint64(c, &d.code)
	ledger.Each(c, &d.controls, func(v *control) {
		c.Bool(&v.cancels)
		v.codeNumbers(c)
	})
}

func (c *control) tags() []*tag {
	return []*tag{&c.placer.id, &c.placer.namespace, &c.filler.id, &c.filler.namespace}
}

func (c *control) codeNumbers(codec *ledger.Codec) {
	for _, t := range c.tags() {
		ledger.Varint(codec, t)
	}
}

// stored returns the digest as a node keeps it.
func (d digest) stored() []byte {
	if d.word != nil || d.gist != nil {
		d.controls = slices.Concat(d.controls, carriersOf(ledger.Marshal(carried{&d})))
	}
	return ledger.Append([]byte{ownDigest}, &d)
}

// readDigest undoes stored. It returns nil for any other bytes.
func readDigest(stored []byte) *digest {
	d := new(digest)
	if len(stored) == 0 || stored[0] != ownDigest || ledger.Unmarshal(stored[1:], d) != nil {
		return nil
	}
	first := slices.IndexFunc(d.controls, control.isCarrier)
	if first < 0 {
		return d
	}
	data := bytesIn(d.controls[first:])
	d.controls = slices.Clone(d.controls[:first])
	if ledger.Unmarshal(data, carried{d}) != nil {
		return nil
	}
	return d
}

// A class is all that a node keeps of another hospital's message: its type, if a bridge takes that type, and whether it cancels an order.
type class byte

const cancelling class = 1

func classOf(code tag, cancels bool) class {
	c := class(1+slices.Index(inboundTags, code)) << 1
	if cancels {
		c |= cancelling
	}
	return c
}

// inboundTags are numbered by stored classes, so the list may only be added to.
var inboundTags = []tag{tagOf("RDE"), tagOf("RDS"), tagOf("ORM"), tagOf("OMP"), administration, give}

func (d *digest) class() class { return classOf(d.code, d.cancels()) }

// IsMessage reports whether a payload is an HL7 message.
func IsMessage(payload []byte) bool { return messageIn(payload) != nil }

func messageIn(payload []byte) message {
	if !bytes.HasPrefix(payload, []byte("MSH")) { // which spares parse a copy
		return nil
	}
	m, err := parse(payload)
	if err != nil {
		return nil
	}
	return m
}

// Digest returns what a node's index keeps of a payload for its hospital's bridges. That is nothing unless it is an HL7 message.
func Digest(payload []byte, own bool) []byte {
	m := messageIn(payload)
	switch {
	case m == nil:
		return nil
	case own:
		return wholeDigestOf(m, payload).stored()
	default:
		return []byte{foreignDigest, byte(classOf(tagOf(m.code()), m.cancels()))}
	}
}

// A history is some of a patient's entries, as in a [client.History].
type history struct {
	entries      []earlier
	asOf         ledger.Mark // with no flag
	completeFrom ledger.Position
	links        client.Chart // whose keys the entries are of
}

// mark returns the condition of an append that the history has let in.
func (h *history) mark() ledger.Mark {
	if h.links.Linked() {
		return h.asOf.With(ledger.WholeChart)
	}
	return h.asOf
}

// An earlier is what the bridge knows of an entry.
type earlier struct {
	position ledger.Position
	origin   string
	key      client.KeyHash // in a linked chart
	isHL7    bool
	isLink   bool    // it is half of a link or of an undo; a brief does not show that
	isUnowed bool    // a scoped lookup has stopped at it
	digest   *digest // nil unless it is a message of the bridge's own hospital
	proved   bool    // the bridge has verified its receipt; otherwise it has the word of its hospital's node
}

// summarize reduces a lookup's entries and briefs to one list. It keeps nothing that may be part of something much larger.
func summarize(found *client.History, hospital string) (history, error) {
	h := history{asOf: found.AsOf.Plain(), completeFrom: found.CompleteFrom, links: found.Chart}
	briefs := slices.Clone(found.Briefs)
	for _, e := range found.Entries {
		if _, isHalf := e.LinkHalf(); isHalf { // whatever its payload
			h.entries = append(h.entries, earlier{position: e.Position, origin: strings.Clone(e.Origin), isLink: true, proved: true})
			continue
		}
		briefs = append(briefs, client.Brief{Position: e.Position, Origin: e.Origin, Digest: Digest(e.Payload, e.Origin == hospital), Key: client.HashKey(e.Key)})
	}
	for i, b := range briefs {
		e := earlier{position: b.Position, origin: strings.Clone(b.Origin), isHL7: len(b.Digest) > 0, proved: i >= len(found.Briefs)}
		if h.links.Linked() {
			e.key = b.Key
		}
		if e.isHL7 && b.Origin == hospital { // another hospital must not be able to use up this one's control ids, even with a true copy
			e.digest = readDigest(b.Digest)
			if e.digest == nil {
				return history{}, fmt.Errorf("the node's digest of position %d cannot be read", b.Position)
			}
		}
		h.entries = append(h.entries, e)
	}
	slices.SortFunc(h.entries, func(a, b earlier) int { return cmp.Compare(a.position, b.position) })
	return h, nil
}
