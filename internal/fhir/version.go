package fhir

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

const (
	medicationRequest  = "MedicationRequest"
	medicationDispense = "MedicationDispense"
)

var resourceTypes = []string{medicationRequest, medicationDispense}

// The systems of the bridge's own tags. The first four are stored, and the others come from the entry's proof.
const (
	ownTags      = "urn:kestrel:"
	requestTag   = ownTags + "request"
	senderIDTag  = ownTags + "sender-id"
	createdByTag = ownTags + "created-by"
	userTag      = ownTags + "user"
	hospitalTag  = ownTags + "hospital"
	positionTag  = ownTags + "position"
)

// A versionID counts a resource's versions from 1. It has the era, or a restore could give a lost version's id to another.
type versionID struct{ era, number uint64 }

func (v versionID) String() string {
	if v.era == 0 {
		return strconv.FormatUint(v.number, 10)
	}
	return fmt.Sprintf("%d.%d", v.era, v.number)
}

// parseVersionID reads exactly what String writes.
func parseVersionID(text string) (_ versionID, ok bool) {
	mark, _ := ledger.ParseMark(strings.Replace(text, ".", ":", 1)) // an error fails the comparison
	v := versionID{mark.Era, uint64(mark.Position)}
	return v, v.String() == text
}

// An entry is what the bridge keeps of one of a patient's entries. It never changes.
type entry struct {
	position ledger.Position
	key      string
	hospital string
	time     time.Time
	era      uint64 // in which it was looked up
	isHL7    bool
	isLink   bool // it is half of a link or of an undo
	// hasCondition is true of all that a bridge appends.
	hasCondition bool
	// isOfItsEra is true of all that a bridge appends too: the version's era is that of the entry's condition.
	isOfItsEra bool
	// isStale says that the payload is a version, and that it is out of turn.
	isStale bool
	// spent is set if the payload is stale only for its era. No later version may have its number.
	spent *spentNumber
	// endedIn is the latest era of the ended versions that lead up to this one with no open version between.
	endedIn uint64
	// inDoubt says that the version may be stale, by the entries before the chart's start.
	inDoubt bool
	// highestStored is the highest number in the payloads of the resource's versions up to this one.
	highestStored uint64
	// followedBy is set only in a copy that [entry.seenAfter] makes.
	followedBy  *entry
	reading     *reading     // nil in a link, and in a payload that is a version
	translation *translation // set only in an entry that the log does not hold
	*version                 // nil unless it is a version of a resource
}

// A resourceName tells a resource from its patient's others.
type resourceName struct{ kind, id string }

type spentNumber struct {
	of     resourceName
	number uint64
}

// A version is one state of a resource. Its payload in the log is the whole resource, in JSON.
type version struct {
	kind, id  string
	versionID versionID
	request   string // the hash of the request that wrote it
	senderID  string // the id that a create had in its body, if any
	createdBy string // in a later version: the hash of the request that wrote the first, unless the id has it
	changedBy string // the user, if the resource began at another hospital
	*content
}

// A content is the sender's part of a resource.
type content struct {
	sum         [sha256.Size]byte // of meta and body
	identifiers []token
	status      orders.Status
	*text       // nil in an entry that is kept only to judge changes by
}

type text struct {
	meta  []byte             // an object: the meta element, less what the bridge sets
	body  []byte             // an object: all but the resourceType, id and meta
	terms map[string][]token // by search parameter
}

func (c *content) hasEnded() bool { return c.status.State() == orders.Ended }

// contentOf takes a valid resource.
func contentOf(resource r4.Object) *content {
	meta := r4.Object{}
	maps.Copy(meta, resource.Child("meta"))
	tags := slices.DeleteFunc(meta.Children("tag"), func(tag r4.Object) bool { return strings.HasPrefix(tag.Text("system"), ownTags) })
	for _, name := range []string{"versionId", "_versionId", "lastUpdated", "_lastUpdated", "tag"} {
		delete(meta, name)
	}
	if len(tags) > 0 {
		meta["tag"] = tags
	}
	body := maps.Clone(resource)
	for _, name := range []string{"resourceType", "id", "meta"} {
		delete(body, name)
	}
	t := &text{meta: meta.JSON(), body: body.JSON(), terms: termsOf(resource)}
	return &content{
		sum: sha256.Sum256(slices.Concat(t.meta, t.body)), identifiers: tokensOf(resource.Children("identifier"), "value"),
		status: orders.Status(resource.Text("status")), text: t,
	}
}

func (c *content) equal(other *content) bool { return c.sum == other.sum }

func (e *entry) withoutText() *entry {
	if e.reading != nil {
		short, r := *e, *e.reading
		short.reading, r.original = &r, ""
		return &short
	} else if e.version == nil {
		return e
	}
	short, v, c := *e, *e.version, *e.content
	short.version, v.content, c.text = &v, &c, nil
	return &short
}

// size returns about how many bytes of memory an entry takes.
func (e *entry) size() int {
	const fixedBytes, tokenBytes, termsBytes = 300, 48, 600
	size := fixedBytes + len(e.key)
	if e.reading != nil {
		return size + e.reading.size()
	} else if e.version == nil {
		return size
	}
	for _, t := range e.identifiers {
		size += tokenBytes + len(t.system) + len(t.code)
	}
	if e.text != nil {
		size += termsBytes + cap(e.meta) + cap(e.body)
	}
	return size
}

// readEntry does not trust a payload: any hospital's writer can append any bytes under any key.
func readEntry(e *client.Entry) *entry {
	read := &entry{position: e.Position, key: strings.Clone(e.Key), hospital: strings.Clone(e.Origin), time: e.Time, hasCondition: e.Condition != nil}
	_, read.isLink = e.LinkHalf()
	if !read.isLink {
		read.version, read.isHL7 = readVersion(e.Key, e.Payload), hl7.IsMessage(e.Payload)
		read.isOfItsEra = read.version != nil && e.Condition != nil && e.Condition.Plain().Era == read.versionID.era
		if read.version == nil {
			read.reading = readingOf(e.Key, e.Payload, read.isHL7)
		}
	}
	return read
}

// readVersion returns nil unless some bridge, with some flags, could have written the payload under the key.
func readVersion(key string, payload []byte) *version {
	resource, err := r4.Parse(payload)
	if err != nil || !slices.Contains(resourceTypes, resource.Text("resourceType")) || r4.ValidateStored(resource) != nil {
		return nil
	}
	meta := resource.Child("meta")
	number, numbered := parseVersionID(meta.Text("versionId"))
	idKey, hasID := keyOfID(resource.Text("id"))
	names, _ := namesIn(resource) // an error leaves none
	isSubject := slices.ContainsFunc(names, func(name patientName) bool {
		named, _ := bridge.Key(name.code)
		return named == key
	})
	if !numbered || !hasID || idKey != key || !isSubject {
		return nil
	}
	v := &version{kind: resource.Text("resourceType"), id: resource.Text("id"), versionID: number, content: contentOf(resource)}
	for _, tag := range tokensOf(meta.Children("tag"), "code") {
		switch tag.system {
		case requestTag:
			v.request = tag.code
		case senderIDTag:
			v.senderID = tag.code
		case createdByTag:
			v.createdBy = tag.code
		}
	}
	for _, tag := range meta.Children("tag") {
		if tag.Text("system") == userTag {
			v.changedBy = tag.Text("display")
		}
	}
	return v
}

func (v *version) name() resourceName { return resourceName{v.kind, v.id} }

func (v *version) path() string { return v.kind + "/" + v.id }

// payload returns the resource as the log has it.
func (v *version) payload() []byte {
	tags := []any{tag(requestTag, v.request)}
	if v.senderID != "" {
		tags = append(tags, tag(senderIDTag, v.senderID))
	}
	if v.createdBy != "" {
		tags = append(tags, tag(createdByTag, v.createdBy))
	}
	return v.json(r4.Object{"versionId": v.versionID.String()}, tags...)
}

// resource returns the resource as a client is given it.
func (e *entry) resource() []byte {
	meta := r4.Object{"versionId": e.tag().String(), "lastUpdated": instant(e.time)}
	v := e.version
	if e.translation != nil {
		v = e.translated()
	}
	return v.json(meta, tag(hospitalTag, e.hospital), tag(positionTag, fmt.Sprint(e.position)))
}

func (v *version) json(moreMeta r4.Object, moreTags ...any) []byte {
	meta, err := r4.Parse(v.meta)
	if err != nil {
		panic(err)
	}
	maps.Copy(meta, moreMeta)
	tags, _ := meta["tag"].([]any)
	if v.changedBy != "" { // a name need not have the form of a code
		tags = append(tags, r4.Object{"system": userTag, "display": v.changedBy})
	}
	meta["tag"] = append(tags, moreTags...)
	// No type or id needs an escape, and no body is empty.
	return fmt.Appendf(nil, `{"resourceType":"%s","id":"%s","meta":%s,%s`, v.kind, v.id, meta.JSON(), v.body[len("{"):])
}

func tag(system, code string) r4.Object { return r4.Object{"system": system, "code": code} }

func instant(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func etag(id string) string { return `W/"` + id + `"` }
