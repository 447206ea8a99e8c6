package consumer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	keyPrefix = api.RecordKeyPrefix
	// payloadPrefix makes a record neither JSON nor HL7, so that no reader decodes it as an order.
	payloadPrefix = "kestrel-consumer/"
	version       = "1"

	// eraShift puts a fence's era above its revision, which a restore can take back.
	eraShift = 40
)

// What a consumer's instances have been given of the log, since the record's From.
const readsScope, readsLog = "scope", "log"

func recordKey(hospital, name string) string { return keyPrefix + hospital + " " + name }

// IsRecord reports whether an entry is a record of some consumer, and so no order.
func IsRecord(e *client.Entry) bool {
	return strings.HasPrefix(e.Key, keyPrefix) && bytes.HasPrefix(e.Payload, []byte(payloadPrefix))
}

// A record is the whole state of a consumer. Of its hospital's records, the first with the highest revision is in force.
// That makes an append a compare-and-swap. A condition would too, but any hospital could fail it by writing on the key.
type record struct {
	Revision  uint64          `json:"revision"`
	Seen      ledger.Position `json:"seen"` // no record before this position has so high a revision
	Era       uint64          `json:"era"`
	Filter    string          `json:"filter"`
	From      ledger.Position `json:"from"`
	Reads     string          `json:"reads,omitempty"` // readsScope or readsLog; an instance of an earlier release leaves it out
	Instances []member        `json:"instances"`       // in the order that they joined
	Shards    []Shard         `json:"shards"`
}

// A member is an instance, as a record lists it.
type member struct {
	ID    string `json:"id"`
	Wrote uint64 `json:"wrote"` // the revision of its last record
	Due   bool   `json:"due"`   // it must write again, or be taken for dead

	// Variant is written in [storedRecord.Variants]. Release 55d34d04 has it here.
	Variant string `json:"variant,omitempty"`
	// blindToVariants says that the record had the variant here, so the instance may be of that release, and see no other's.
	blindToVariants bool
}

// A storedRecord is a record as the log has it. New fields go at this level: Python of release 0a5b7b2 takes a record
// for malformed if an instance or a shard has an unknown one, and then writes over it.
type storedRecord struct {
	record
	Variants map[string]string `json:"variants,omitempty"` // by instance
}

// A Shard is the holder and the saved place of one shard of keys.
type Shard struct {
	Holder string `json:"holder"` // an instance's id, or empty
	Fence  uint64 `json:"fence"`
	// Every chosen entry before Next is delivered, except those at the Waiting positions and their keys' later ones.
	Next    ledger.Position   `json:"next"`
	Waiting []ledger.Position `json:"waiting,omitempty"`
}

// first returns the position before which nothing is left to deliver.
func (s Shard) first() ledger.Position {
	if len(s.Waiting) == 0 {
		return s.Next
	}
	return min(s.Next, slices.Min(s.Waiting))
}

func (r *record) encode() []byte {
	stored := storedRecord{*r, map[string]string{}}
	stored.Instances = slices.Clone(r.Instances)
	for i, m := range r.Instances {
		if m.Variant != "" {
			stored.Variants[m.ID], stored.Instances[i].Variant = m.Variant, ""
		}
	}
	text, _ := json.Marshal(stored) // strings and numbers cannot fail
	return append([]byte(payloadPrefix+version+" "), text...)
}

var recordHeader = regexp.MustCompile(`^` + payloadPrefix + `([0-9]{1,9}) `)

// decodeRecord returns a record of revision 0, which is never in force, for an entry that is no sound record.
func decodeRecord(e *client.Entry) (record, error) {
	header := recordHeader.FindSubmatch(e.Payload)
	if header == nil {
		return record{}, nil
	}
	if string(header[1]) != version {
		return record{}, fmt.Errorf("the consumer's record at position %d has version %s, and this program knows only version %s: upgrade it",
			e.Position, header[1], version)
	}
	var stored storedRecord
	if json.Unmarshal(e.Payload[len(header[0]):], &stored) == nil && stored.sound(e.Position, e.Era) {
		return stored.withVariants(), nil
	}
	return record{}, nil
}

// withVariants returns the record with each variant in its member, wherever it was stored.
func (s *storedRecord) withVariants() record {
	for i := range s.Instances {
		m := &s.Instances[i]
		m.blindToVariants = m.Variant != ""
		m.Variant = cmp.Or(m.Variant, s.Variants[m.ID])
	}
	return s.record
}

// sound requires that a record speak only of the log before it, in its own era. So a record that survives a restore has a place that did too.
func (r *record) sound(at ledger.Position, era uint64) bool {
	beyond := func(s Shard) bool { return s.Next > at }
	return r.Era >= era && len(r.Shards) > 0 && len(r.Shards) <= MaxShards && r.Seen <= at && !slices.ContainsFunc(r.Shards, beyond)
}

// successor returns a copy to change and append, by one who has read the log up to the mark.
func (r *record) successor(asOf ledger.Mark) *record {
	next := *r
	next.Revision++
	next.Seen = asOf.Position
	next.Era = asOf.Era
	next.Instances = append([]member{}, r.Instances...)
	next.Shards = slices.Clone(r.Shards)
	return &next
}

// readWith notes the kind of key that the record's writer has. What a scoped key has passed over stays undelivered, so From moves beyond it.
func (r *record) readWith(scoped, presumeScoped bool) {
	if scoped {
		r.Reads = readsScope
		return
	}
	if r.Reads == readsScope || r.Reads == "" && presumeScoped {
		for _, s := range r.Shards {
			r.From = max(r.From, s.Next)
		}
	}
	r.Reads = readsLog
}

func (r *record) member(id string) *member {
	for i := range r.Instances {
		if r.Instances[i].ID == id {
			return &r.Instances[i]
		}
	}
	return nil
}

func (r *record) remove(id string) {
	r.Instances = slices.DeleteFunc(r.Instances, func(m member) bool { return m.ID == id })
}

// surplus returns how many more shards a member holds than its share. The earliest members share the remainder.
func (r *record) surplus(id string) int {
	surplus := -(len(r.Shards) / len(r.Instances))
	if slices.IndexFunc(r.Instances, func(m member) bool { return m.ID == id }) < len(r.Shards)%len(r.Instances) {
		surplus--
	}
	for _, s := range r.Shards {
		if s.Holder == id {
			surplus++
		}
	}
	return surplus
}

// assign gives each shard that no member holds to one that is short of its share.
func (r *record) assign() {
	for i := range r.Shards {
		s := &r.Shards[i]
		if r.member(s.Holder) != nil {
			continue
		}
		s.Holder = ""
		if short := slices.IndexFunc(r.Instances, func(m member) bool { return r.surplus(m.ID) < 0 }); short >= 0 {
			r.give(s, &r.Instances[short])
		}
	}
}

// rescue gives the shards of the dead to the record's writer, the one member that is known to be alive.
func (r *record) rescue(writer *member) {
	for i := range r.Shards {
		if s := &r.Shards[i]; s.Holder != "" && r.member(s.Holder) == nil {
			r.give(s, writer)
		}
	}
}

// shortestBut returns the member that is furthest below its share, besides those that are left out, or nil.
func (r *record) shortestBut(leftOut func(id string) bool) (shortest *member) {
	for i := range r.Instances {
		if m := &r.Instances[i]; !leftOut(m.ID) && (shortest == nil || r.surplus(m.ID) < r.surplus(shortest.ID)) {
			shortest = m
		}
	}
	return shortest
}

func (r *record) give(s *Shard, to *member) {
	s.Holder = to.ID
	s.Fence = r.Era<<eraShift + r.Revision
	to.Due = true
}

// first returns the position before which no shard has anything left to deliver.
func (r *record) first() ledger.Position {
	first := r.Shards[0].first()
	for _, s := range r.Shards {
		first = min(first, s.first())
	}
	return first
}
