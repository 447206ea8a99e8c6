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

// A digest is all that the bridge needs of one of its hospital's messages, to judge a later one. It holds only hashes.
// Nodes store digests, so a change to what goes into one needs a new kind.
type digest struct {
	id       fingerprint // of the sender and the control id
	text     fingerprint // of all but the message's time
	code     tag         // of its type
	controls []control
}

// The first byte of an encoded digest is its kind.
const (
	foreignDigest = 1 // of another hospital's message, and nothing follows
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
	return &digest{id: fingerprintOf(id[:]...), text: fingerprintOf(m.unstamped()...), code: tagOf(m.code()), controls: m.controls()}
}

func (d *digest) Code(c *ledger.Codec) {
	c.Fixed(d.id[:])
	c.Fixed(d.text[:])
	ledger.Uint64(c, &d.code)
	ledger.Each(c, &d.controls, func(v *control) {
		c.Bool(&v.cancels)
		for _, t := range []*tag{&v.placer.id, &v.placer.namespace, &v.filler.id, &v.filler.namespace} {
			ledger.Varint(c, t)
		}
	})
}

// Digest returns what a node's index keeps of a payload for its hospital's bridges. That is nothing unless it is an HL7 message.
func Digest(payload []byte, own bool) []byte {
	if !bytes.HasPrefix(payload, []byte("MSH")) { // which spares parse a copy
		return nil
	}
	m, err := parse(payload)
	switch {
	case err != nil:
		return nil
	case !own:
		return []byte{foreignDigest}
	}
	return ledger.Append([]byte{ownDigest}, digestOf(m))
}

// A history is some of a patient's entries, as in a [client.History].
type history struct {
	entries      []earlier
	asOf         ledger.Mark
	completeFrom ledger.Position
}

// An earlier is what the bridge knows of an entry.
type earlier struct {
	position ledger.Position
	origin   string
	isHL7    bool
	digest   *digest // nil unless it is a message of the bridge's own hospital
	proved   bool    // the bridge has verified its receipt; otherwise it has the word of its hospital's node
}

// summarize reduces a lookup's entries and briefs to one list. It keeps nothing that may be part of something much larger.
func summarize(found *client.History, hospital string) (history, error) {
	h := history{asOf: found.AsOf, completeFrom: found.CompleteFrom}
	briefs := slices.Clone(found.Briefs)
	for _, e := range found.Entries {
		briefs = append(briefs, client.Brief{Position: e.Position, Origin: e.Origin, Digest: Digest(e.Payload, e.Origin == hospital)})
	}
	for i, b := range briefs {
		e := earlier{position: b.Position, origin: strings.Clone(b.Origin), isHL7: len(b.Digest) > 0, proved: i >= len(found.Briefs)}
		if e.isHL7 && b.Origin == hospital { // another hospital must not be able to use up this one's control ids, even with a true copy
			e.digest = new(digest)
			if b.Digest[0] != ownDigest || ledger.Unmarshal(b.Digest[1:], e.digest) != nil {
				return history{}, fmt.Errorf("the node's digest of position %d cannot be read", b.Position)
			}
		}
		h.entries = append(h.entries, e)
	}
	slices.SortFunc(h.entries, func(a, b earlier) int { return cmp.Compare(a.position, b.position) })
	return h, nil
}
