package gather

import (
	"fmt"

	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/ledger"
)

// A frame is one of these bytes, and then the message. The numbers are part of the format.
const (
	askFrame   = 1
	replyFrame = 2
	pingFrame  = 3
)

const (
	maxFrameRefs = 1024
	// A reply passes this only by its last body.
	replyBytes = 256 << 10
)

// A class says why a body is wanted. Each has its own queues at both ends.
type class uint8

const (
	urgent  class = iota // a vote or an election waits for it
	live                 // it was committed a moment ago
	history              // it takes only what the link has to spare
	classes
)

// An ask wants bodies. Each ref is answered once, within about holdFor.
type ask struct {
	Class class
	Refs  []ref
}

// A ref names one body.
type ref struct {
	Key    packstore.Key
	Height ledger.Height // of the block that lists the pack; 0 if none is committed
	Hold   bool          // the plan routes the pack by way of the node asked, which should wait for it to come
}

// A reply answers some refs, of any asks of one class.
type reply struct {
	Class   class
	Answers []answer
}

type answer struct {
	ID    ledger.Hash
	Body  []byte // nil if the node lacks it
	Later bool   // the node expects the body, or has it and no room to send it: ask again
}

// A ping is echoed at once. It measures queueing delay, and shows that a node lives.
type ping struct {
	Echo   bool
	Stamp  uint64
	Excuse bool // the sender asks its mates not to use it as a carrier
}

type message interface {
	ledger.Coder
	kind() byte
}

func (*ask) kind() byte   { return askFrame }
func (*reply) kind() byte { return replyFrame }
func (*ping) kind() byte  { return pingFrame }

func encode(m message) []byte { return ledger.Append([]byte{m.kind()}, m) }

func decode(frame []byte) (message, error) {
	for _, m := range []message{new(reply), new(ask), new(ping)} {
		if len(frame) > 0 && frame[0] == m.kind() {
			return m, ledger.Unmarshal(frame[1:], m)
		}
	}
	return nil, fmt.Errorf("%w: unknown kind", ledger.ErrMalformed)
}

func (k *class) code(c *ledger.Codec) {
	if ledger.Byte(c, k); *k >= classes {
		c.Reject("no such class")
	}
}

// bounded codes a list of at most maxFrameRefs.
func bounded[T any](c *ledger.Codec, list *[]T, code func(*T)) {
	ledger.Each(c, list, func(v *T) {
		if code(v); len(*list) > maxFrameRefs {
			c.Reject("too many packs in one frame")
		}
	})
}

func (a *ask) Code(c *ledger.Codec) {
	a.Class.code(c)
	bounded(c, &a.Refs, func(r *ref) {
		ledger.Uint64(c, &r.Key.Last)
		r.Key.ID.Code(c)
		ledger.Uint64(c, &r.Height)
		c.Bool(&r.Hold)
	})
}

func (r *reply) Code(c *ledger.Codec) {
	r.Class.code(c)
	bounded(c, &r.Answers, func(a *answer) {
		a.ID.Code(c)
		c.Bytes(&a.Body)
		c.Bool(&a.Later)
	})
}

func (p *ping) Code(c *ledger.Codec) {
	c.Bool(&p.Echo)
	ledger.Uint64(c, &p.Stamp)
	c.Bool(&p.Excuse)
}
