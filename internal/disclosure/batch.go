package disclosure

import (
	"crypto/sha256"
	"fmt"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	formatVersion = 1
	// lateVersion is that of a batch which carries an imported one, and of nothing else.
	lateVersion = 2
	// maxNumber keeps sums of batches' numbers from overflowing.
	maxNumber = 1 << 62
)

// A Kind is the kind of call that gave entries. The numbers are part of the format.
type Kind uint8

// A lookup names keys. A read and a receipt name positions.
const (
	Lookup  Kind = 1
	Read    Kind = 2
	Receipt Kind = 3
)

func (k Kind) String() string {
	return [...]string{Lookup: "lookup", Read: "read", Receipt: "receipt"}[k]
}

// A Request says who asked for entries, and how.
type Request struct {
	Kind             Kind
	Hospital, System string // from the caller's certificate
	Via              string // the node that passed the call on
	User, Purpose    string // as a lookup stated them
	Origin           string // if set, only this hospital's entries were given
	Scoped           bool   // a read gave only what Hospital is owed
	Era              uint64 // the log's, at the time. It is stored once for a batch: see preamble.go
}

// An Event is like requests of a few seconds, added up.
type Event struct {
	Request
	Time       uint64          // of the first, in Unix milliseconds
	From, Next ledger.Position // what a read or a receipt covered
	Keys       []pack.KeyHash  // those looked up, or the one that a read was filtered by

	Source *Source // is not signed. It is nil once the event is pending
}

func (e *Event) Code(c *ledger.Codec) {
	ledger.Byte(c, &e.Kind)
	if e.Kind < Lookup || e.Kind > Receipt {
		c.Reject("unknown kind of access")
	}
	for _, text := range []*string{&e.Hospital, &e.System, &e.Via, &e.User, &e.Purpose, &e.Origin} {
		c.String(text)
	}
	c.Bool(&e.Scoped)
	ledger.Uint64(c, &e.Time)
	ledger.Uint64(c, &e.From)
	ledger.Uint64(c, &e.Next)
	ledger.Each(c, &e.Keys, func(key *pack.KeyHash) { c.Fixed(key[:]) })
}

// A seriesID names one of a node's two series of batches. Lookups out of scope have
// their own, so that no amount of routine reading pushes them off a disk.
type seriesID struct {
	node       ledger.Key
	outOfScope bool
}

// A number counts the batches of a chain, from 1. It is a height, so that package ranges can hold sets of them.
type number = ledger.Height

// A batch is a link in a chain. Each series has one chain for each run of its node, from a start to a stop.
type batch struct {
	Node       ledger.Enrolment
	OutOfScope bool
	Run        uint64 // when the run began, in Unix nanoseconds
	Number     number
	Previous   ledger.Hash // of the batch before. For a run's first, of the series' last on the node's disk, or zero
	Time       uint64      // in Unix milliseconds
	Final      bool        // the node gives nothing more until a keeper has a later batch
	Lost       uint64      // how many events the node had no room for, since the batch before
	Events     []Event
	Late       *late // or nil
	Signature  ledger.Signature

	importedBy string // in a search, of a batch that another carried
}

func (b *batch) series() seriesID { return seriesID{b.Node.Key, b.OutOfScope} }

func (b *batch) hash() ledger.Hash {
	encoded := ledger.Marshal(b)
	return sha256.Sum256(encoded[:len(encoded)-len(b.Signature)])
}

// verify takes an enrolment of any era, since records outlast recoveries.
func (b *batch) verify(lineage *ledger.Lineage) error {
	err := lineage.CheckNode(&b.Node)
	for era := uint64(0); err != nil && era < lineage.Latest(); era++ {
		err = b.Node.Verify(lineage.Root(era), ledger.RoleNode)
	}
	if err != nil {
		return err
	}
	return ledger.VerifyAccess(lineage.ID(), b.hash(), b.Node.Key, b.Signature)
}

// decode refuses a batch that is larger than an honest node makes one.
func (b *batch) decode(encoded []byte) error {
	limit := maxBatchBytes
	if len(encoded) > 0 && encoded[0] == lateVersion {
		limit += maxBatchBytes - batchBytes
	}
	if len(encoded) > limit {
		return fmt.Errorf("a batch may have %d bytes", limit)
	}
	return ledger.Unmarshal(encoded, b)
}

func (b *batch) Code(c *ledger.Codec) { b.code(c, lateVersion) }

func (b *batch) code(c *ledger.Codec, latest uint8) {
	version := uint8(formatVersion)
	if b.Late != nil {
		version = lateVersion
	}
	ledger.Byte(c, &version)
	if version < formatVersion || version > latest {
		c.Reject("unknown version of the records of access")
		return
	}
	b.Node.Code(c)
	c.Bool(&b.OutOfScope)
	ledger.Uint64(c, &b.Run)
	ledger.Uint64(c, &b.Number)
	if b.Number == 0 || b.Number > maxNumber {
		c.Reject("a batch's number is out of range")
	}
	b.Previous.Code(c)
	ledger.Uint64(c, &b.Time)
	c.Bool(&b.Final)
	ledger.Uint64(c, &b.Lost)
	ledger.List(c, &b.Events)
	if version == lateVersion {
		ledger.Pointer(c, &b.Late)
	}
	b.Signature.Code(c)
}

func codeVersion(c *ledger.Codec) {
	version := uint8(formatVersion)
	ledger.Byte(c, &version)
	if version != formatVersion {
		c.Reject("unknown version of the records of access")
	}
}
