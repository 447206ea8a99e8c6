package hl7

import (
	"encoding/binary"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// A gist is what [Read] makes of a message, with hashes for its words. A book that is given gists
// puts each numbered order in the same state as one that is given the messages.
type gist struct {
	keys    []shortHash // of those under which the message can be read
	remarks []remark
}

// A shortHash stands for a key or a drug. It is compared only with those of one message, or of one order number. It is 0 only for an empty value.
type shortHash [4]byte

func shortHashOf(value string) (h shortHash) {
	binary.BigEndian.PutUint32(h[:], uint32(tagOf(value)))
	return h
}

func (h shortHash) text() string {
	if h == (shortHash{}) {
		return ""
	}
	return string(h[:])
}

// A remark is a statement that has a number. One with none bears on no order that has.
type remark struct {
	order                control // its numbers, and whether it is a child
	effect, status       byte    // the status is an index in storedStatuses
	drug                 shortHash
	codes                []shortHash
	isMixture, hasDosage bool
}

// storedStatuses are numbered by stored remarks, so the list may only be added to.
var storedStatuses = []orders.Status{"", orders.Active, orders.OnHold, orders.Cancelled, orders.Stopped, orders.Completed, orders.EnteredInError}

func gistOf(m message, payload []byte) *gist {
	g := new(gist)
	statements, _ := m.read(payload)
	for _, s := range statements {
		if !s.Numbers.Same(s.Numbers) {
			continue
		}
		r := remark{
			order:  control{placer: numberOf(s.Numbers.Placer), filler: numberOf(s.Numbers.Filler), child: s.IsChild},
			effect: byte(s.Effect), status: byte(slices.Index(storedStatuses, s.Status)),
			drug: shortHashOf(s.Drug.Text), isMixture: len(s.Drug.Parts) > 0, hasDosage: s.Dosage != orders.Dosage{},
		}
		for _, code := range s.Drug.Codes {
			r.codes = append(r.codes, shortHashOf(code.System+"|"+code.Value))
		}
		g.remarks = append(g.remarks, r)
	}
	if len(g.remarks) > 0 {
		for _, key := range m.keys() {
			hash := client.HashKey(key)
			g.keys = append(g.keys, shortHash(hash[:]))
		}
	}
	return g
}

func numberOf(n orders.Number) orderNumber { return orderNumber{tag(n.ID), tag(n.Namespace)} }

// statements returns those of a message of a type, as an entry with the key.
func (g *gist) statements(code tag, key client.KeyHash) (statements []orders.Statement) {
	if !slices.Contains(g.keys, shortHash(key[:])) {
		return nil
	}
	for _, r := range g.remarks {
		s := orders.Statement{
			Effect: orders.Effect(r.effect), Status: storedStatuses[r.status], Kind: uint64(code),
			Numbers: r.order.numbers(), IsChild: r.order.child, Drug: orders.Drug{Text: r.drug.text()},
		}
		for _, c := range r.codes {
			s.Drug.Codes = append(s.Drug.Codes, orders.Code{Value: c.text()})
		}
		if r.isMixture {
			s.Drug.Parts = []orders.Code{{}}
		}
		if r.hasDosage {
			s.Dosage.Text = "some"
		}
		statements = append(statements, s)
	}
	return statements
}

// code does not repeat the numbers that the digest's controls have.
func (g *gist) code(c *ledger.Codec, controls []control) {
	codeHash := func(h *shortHash) { c.Fixed(h[:]) }
	ledger.Each(c, &g.keys, codeHash)
	ledger.Each(c, &g.remarks, func(r *remark) {
		listed := uint64(1 + slices.IndexFunc(controls, func(v control) bool { return v.numbers() == r.order.numbers() }))
		ledger.Varint(c, &listed)
		switch {
		case listed == 0:
			r.order.codeNumbers(c)
		case listed > uint64(len(controls)):
			c.Reject("the gist has an order that its digest lacks")
		default:
			r.order.placer, r.order.filler = controls[listed-1].placer, controls[listed-1].filler
		}
		c.Bool(&r.order.child)
		ledger.Byte(c, &r.effect)
		ledger.Byte(c, &r.status)
		codeHash(&r.drug)
		ledger.Each(c, &r.codes, codeHash)
		c.Bool(&r.isMixture)
		c.Bool(&r.hasDosage)
		if int(r.status) >= len(storedStatuses) {
			c.Reject("the gist has an unknown status")
		}
	})
}
