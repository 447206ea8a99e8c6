package fhir

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/ledger"
)

// A change is a request to create or update a resource, checked as far as its own bytes allow.
//
// A copy of it may be on its way from another bridge, or lie in a paused one. So each refusal here rests on an entry,
// and no later entry lifts it. The other copy then either sees that entry and is refused too, or is conditional on a mark that the entry fails.
// What rests only on the absence of an entry is left unsettled.
type change struct {
	kind, key string
	*content
	hospital, user string
	namesUser      bool // in a header or a certificate
	idempotencyKey string
	hasClaim       bool      // that key is known to be its patient's
	senderID       string    // in the body of a create; it is not the resource's id, but tells two of the sender's resources apart
	source         *source   // of a body that was taken from the log
	isTimed        bool      // a dispense has a time of day, which tells it from the next fill
	writtenBy      time.Time // by the resource's own word; zero if it has none
	prescriptions  [][]token // the identifier, if any, of each of a dispense's references to an order
	allFlaws       []flaw
	flaws          []flaw // those that the chart in hand does not excuse

	isUpdate bool
	id       string    // of the resource to update, if the sender gave one
	matching *criteria // of If-None-Exist, or of a conditional update
	query    string    // the same, as text
	partial  bool      // the sender says that no match can lie before the chart's start

	ifVersion *resourceTag // If-Match: the resource's current version
	ifChart   *ledger.Mark // If-Match: the patient has no entry from here on
	ifExists  bool         // If-Match: *
}

// A verdict has the entry that answers a change, or else the version to append.
type verdict struct {
	existing *entry
	next     *version
	replaced *entry // by next, in an update
}

// hash is the same for each copy of a change, and so for its resends. The id is empty for a new resource.
func (ch *change) hash(id string) string {
	if ch.idempotencyKey != "" {
		return hashOf(ch.kind, id, ch.idempotencyKey)
	}
	condition := ""
	if ch.ifVersion != nil {
		condition = ch.ifVersion.String()
	} else if ch.ifChart != nil {
		condition = chartTag(*ch.ifChart)
	}
	parts := []string{ch.kind, id, ch.hospital, condition, string(ch.sum[:])}
	if condition != "" { // two users' writes are a race, however alike
		parts = append(parts, ch.user)
	}
	if id == "" && len(ch.identifiers) == 0 {
		parts = append(parts, ch.senderID, ch.query)
	}
	return hashOf(parts...)
}

// made reports whether a version came of a request just like this one.
func (ch *change) made(e *entry) bool {
	if e.kind != ch.kind || !e.equal(ch.content) {
		return false
	} else if ch.kind == medicationDispense && e.hospital != ch.hospital && e.versionID.number == 1 { // each hospital hands over its own
		return false
	}
	created := ch.id == "" && e.senderID == ch.senderID && e.request == ch.hash("")
	updated := ch.isUpdate && cmp.Or(ch.id, e.id) == e.id && e.request == ch.hash(e.id)
	return created || updated
}

// mayBeAnothers reports whether a request just like this one could be a second act, and no resend.
// Racers who have read the same ETag may well give the same identifier, and nothing at all names a resource that has none.
// An identifier names an order. A dispense's identifier may be its prescription's, which all the fills share.
func (ch *change) mayBeAnothers() bool {
	if ch.idempotencyKey != "" || ch.senderID != "" {
		return false
	}
	isNamed := len(ch.identifiers) > 0 && (ch.kind != medicationDispense || ch.isTimed)
	return ch.ifVersion != nil || ch.ifChart != nil || !ch.isUpdate && !isNamed && ch.matching == nil
}

// judgeRepeat answers with an entry of the resource that a request just like this one has written.
func (ch *change) judgeRepeat(e *entry) (verdict, error) {
	if ch.mayBeAnothers() {
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"the same request is in the log already, and its resource is at position %d: nothing tells a resend from a second request, "+
				"so read the resource and decide, and give each request an Idempotency-Key", e.position)
	}
	return verdict{existing: e}, nil
}

func (ch *change) judge(c *chart, resendWindow uint64) (verdict, error) {
	v, err := ch.judgeResource(c, resendWindow)
	if err == nil && v.next != nil {
		err = ch.checkPrescriptions(c, v.replaced)
	}
	return v, err
}

func (ch *change) judgeResource(c *chart, resendWindow uint64) (verdict, error) {
	if v, decided, err := ch.judgeEcho(c); decided {
		return v, err
	} else if err := ch.checkIdempotencyKey(c); err != nil {
		return verdict{}, err
	}
	id := ch.id
	if ch.matching != nil {
		// Any version may match. Were it only the current one, a later update could lift the answer.
		matches := latest(c.versions(ch.kind, ch.matching.match))
		matches = append(matches, ch.translatedMatches(c)...)
		switch {
		case len(matches) > 1:
			return ch.judgeAmbiguous(c, matches)
		case len(matches) == 1 && matches[0].translation != nil:
			return ch.judgeTranslated(c, matches[0])
		case len(matches) == 0 && id == "":
		case len(matches) == 0:
			return verdict{}, unsettled("the resource has an id, and the criteria match no resource so far")
		case id != "" && id != matches[0].id:
			return verdict{}, invalid("the resource has an id, and the criteria do not match the resource with that id")
		default:
			id = matches[0].id
		}
	}
	if id == "" {
		return ch.judgeNew(c, resendWindow)
	}
	versions, err := c.versionsOf(ch.kind, id)
	switch p, _ := errors.AsType[*problem](err); {
	case err != nil && slices.ContainsFunc(c.translations(ch.kind, c.asOf.Position), func(e *entry) bool { return e.id == id }):
		return verdict{}, errNotAResource
	case p != nil && p.status == http.StatusNotFound && c.asOf.Era > 0: // the resend of a lost resource gets the same id
		return verdict{}, unsettled("no " + ch.kind + " has that id so far: if a restore has lost it, send its POST again first")
	case err != nil:
		return verdict{}, err
	case ch.isUpdate:
		return ch.judgeUpdate(c, versions, resendWindow)
	case ch.made(versions[0]):
		return ch.judgeRepeat(versions[len(versions)-1])
	}
	if err := ch.checkFlawless(); err != nil && !ch.created(versions[0]) {
		if versions[0].versionID.number > 1 && c.completeFrom > 0 {
			err = c.incomplete(mayBeResend)
		}
		return verdict{}, err
	}
	if err := ch.checkChart(c); err != nil {
		return verdict{}, err
	}
	return verdict{existing: versions[len(versions)-1]}, nil
}

// checkIdempotencyKey refuses a key under which the chart has only other requests.
func (ch *change) checkIdempotencyKey(c *chart) error {
	if ch.idempotencyKey == "" {
		return nil
	}
	var other *entry
	for _, e := range c.entries {
		if e.version == nil || !e.hadIdempotencyKey(ch.idempotencyKey) {
			continue
		} else if ch.made(e) {
			return nil
		}
		other = e
	}
	if other == nil {
		return nil
	}
	return problemf(http.StatusConflict, "duplicate",
		"a different request, at position %d, had the same Idempotency-Key: give this one its own", other.position)
}

func (v *version) hadIdempotencyKey(key string) bool {
	sent := change{kind: v.kind, idempotencyKey: key}
	if v.versionID.number == 1 {
		return v.request == sent.hash("")
	}
	return v.request == sent.hash(v.id)
}

const codeMultipleMatches = "multiple-matches"

// judgeAmbiguous refuses a change whose criteria match several resources, unless a copy of it landed before they did.
func (ch *change) judgeAmbiguous(c *chart, matches []*entry) (verdict, error) {
	for _, e := range c.versions(ch.kind, ch.made) {
		if e.versionID.number == 1 || slices.ContainsFunc(matches, func(match *entry) bool { return match.id == e.id }) {
			return ch.judgeRepeat(e)
		}
	}
	return verdict{}, problemf(http.StatusPreconditionFailed, codeMultipleMatches, "the criteria match %d resources", len(matches))
}

const mayBeResend = "this may be a resend of a resource that was created before that, so search for it"

func (ch *change) judgeNew(c *chart, resendWindow uint64) (verdict, error) {
	if copies := c.versions(ch.kind, ch.created); len(copies) > 0 {
		versions, err := c.versionsOf(ch.kind, copies[0].id)
		if err != nil {
			return verdict{}, err
		}
		return ch.judgeRepeat(versions[len(versions)-1])
	}
	if err := cmp.Or(c.checkCovers(resendWindow), ch.checkChart(c)); err != nil {
		return verdict{}, err
	}
	switch namesake := ch.namesake(c); {
	case c.completeFrom > 0 && namesake != nil && namesake.versionID.number > 1:
		return verdict{}, c.incomplete(mayBeResend)
	case len(ch.flaws) > 0:
		return verdict{}, ch.checkFlawless()
	case namesake != nil:
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"another request's %s, at position %d, has the same identifiers: update that one, or give this its own", ch.kind, namesake.position)
	case ch.matching != nil && ch.matching.miss(ch.identifiers):
		return verdict{}, unsettled("the criteria match nothing so far, and name no identifier of the resource: see that they are escaped")
	case c.completeFrom > 0 && ch.matching != nil && !ch.partial:
		return verdict{}, c.incomplete("the criteria may match an earlier resource: if this one is new, POST it with none, or add partial=true to them")
	case ch.ifVersion != nil || ch.ifExists:
		return verdict{}, unsettled("If-Match needs a resource, and the criteria match none so far")
	}
	return verdict{next: &version{
		kind: ch.kind, id: ch.unusedID(c), versionID: versionID{c.asOf.Era, 1}, request: ch.hash(""), senderID: ch.senderID, content: ch.content,
	}}, nil
}

// isGlobal reports whether an identifier has a system. With none, it means something only at its own hospital.
func (ch *change) isGlobal() bool {
	return slices.ContainsFunc(ch.identifiers, func(t token) bool { return t.system != "" })
}

// created reports whether a resource began with a request just like this one. Several hospitals may pass on
// one order that has a global identifier, but on a condition they are racers.
func (ch *change) created(e *entry) bool {
	sent := *ch
	if ch.kind == medicationRequest && ch.ifChart == nil && ch.isGlobal() {
		sent.hospital = e.hospital
	}
	return e.versionID.number == 1 && sent.made(e)
}

// namesake returns the first version with the change's identifiers that stands in a new resource's way.
// Another hospital's does so only if it is the same resource, or that hospital could use up this one's numbers.
func (ch *change) namesake(c *chart) *entry {
	siblings := map[string]bool{} // resources that share the identifiers, and that the sender gave other ids
	hash := ch.hash("")
	id := newID(ch.key, hash)
	hasHash := func(e *entry) bool { return e.id == id || e.createdBy == hash }
	for _, e := range c.versions(ch.kind, func(e *entry) bool { return hasHash(e) || sameIdentifiers(ch.identifiers, e.identifiers) }) {
		isOwn := e.hospital == ch.hospital || hasHash(e)
		if isOwn && ch.senderID != "" && e.senderID != "" && e.senderID != ch.senderID {
			siblings[e.id] = true
		}
		if !siblings[e.id] && (isOwn || ch.isGlobal() && e.equal(ch.content)) {
			return e
		}
	}
	return nil
}

// unusedID returns an id for a new resource. If the request's hash alone is taken, or may be so before the chart's start,
// the id has the chart's mark in it too. Only one of a patient's appends lands on each mark.
func (ch *change) unusedID(c *chart) string {
	id := newID(ch.key, ch.hash(""))
	if c.completeFrom == 0 && len(c.versions(ch.kind, func(e *entry) bool { return e.id == id })) == 0 {
		return id
	}
	return newID(ch.key, hashOf(ch.hash(""), c.asOf.String()))
}

// createdBy returns what the next version must carry for a resend of the create to be known once the first is out of reach.
func createdBy(versions []*entry) string {
	for _, e := range versions {
		if len(e.createdBy) == hashLetters {
			return e.createdBy
		} else if e.versionID.number == 1 && len(e.request) == hashLetters && !strings.HasSuffix(e.id, e.request) {
			return e.request
		}
	}
	return ""
}

func sameIdentifiers(a, b []token) bool {
	within := func(a, b []token) bool {
		return !slices.ContainsFunc(a, func(t token) bool { return !slices.Contains(b, t) })
	}
	return len(a) > 0 && within(a, b) && within(b, a)
}

func (ch *change) judgeUpdate(c *chart, versions []*entry, resendWindow uint64) (verdict, error) {
	current := c.current(versions)
	if current.key != ch.key { // the criteria have matched a linked key's resource
		return verdict{}, errOnePatient
	}
	hash := ch.hash(current.id)
	creating := hash
	if ch.matching != nil { // its first copy may have found no match
		creating = ch.hash("")
	}
	isBlind := ch.ifVersion == nil && ch.ifChart == nil
	isNameless := isBlind && ch.idempotencyKey == "" // so only its content tells it from another update
	first := slices.IndexFunc(versions, func(e *entry) bool {
		return e.request == hash || e.request == creating || isNameless && e.versionID.number > 1 && e.equal(ch.content)
	})
	switch {
	case first >= 0 && !versions[first].equal(ch.content):
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"a different update, which made version %v, had the same Idempotency-Key", versions[first].versionID)
	case first >= 0 && !isNameless:
		return ch.judgeRepeat(versions[first])
	case first >= 0 && current.equal(ch.content):
		return verdict{existing: current}, nil
	case first >= 0: // a late resend looks just like a wish to go back
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"this update is in the log already, as version %v, and version %v has replaced it: to make it again, send it with If-Match",
			versions[first].versionID, current.versionID)
	case ch.ifVersion != nil && ch.ifVersion.mayCome(current, c.asOf):
		return verdict{}, unsettled("If-Match has an ETag that the resource has not had so far: read it again")
	case ch.ifVersion != nil && ch.ifVersion.versionID != current.versionID:
		if ch.ifVersion.number+1 < versions[0].versionID.number {
			return verdict{}, c.incomplete("If-Match is older than that, so this update cannot be judged: read the resource again")
		}
		return verdict{}, conditionFailed("the current version is %v, from %s, at position %d: read it, and decide again",
			current.versionID, current.hospital, current.position)
	case ch.ifVersion != nil && *ch.ifVersion != current.tag():
		if e := current.followedBy; e != nil && e.isLink {
			return verdict{}, conditionFailed("a link or an undo of the patient, at position %d, came first: review the chart, and read the resource again", e.position)
		} else if e != nil {
			return verdict{}, conditionFailed("the patient's entry at position %d, from %s, came first, and may be about this order: "+
				"it is not FHIR, so see it with kestrel lookup, then read the resource again", e.position, e.hospital)
		}
		return verdict{}, conditionFailed("the current version is %v: read it, and decide again", current.versionID)
	case isBlind && !ch.hasEnded() && slices.ContainsFunc(versions, func(e *entry) bool { return e.hasEnded() }):
		return verdict{}, problemf(http.StatusConflict, "business-rule",
			"the %s has been cancelled or has ended, so an update that leaves it open needs If-Match", ch.kind)
	case isBlind && !ch.hasEnded() && ch.isOvertaken(versions):
		return verdict{}, problemf(http.StatusConflict, "business-rule",
			"this version is from before a restore, and the %s has been updated since: read it, and send what still stands with If-Match", ch.kind)
	}
	if isBlind && versions[0].versionID.number > 1 { // its first copy may be among the versions that are out of reach
		if err := c.checkCovers(resendWindow); err != nil {
			return verdict{}, err
		}
	}
	number := versionID{c.asOf.Era, max(current.versionID.number, c.spentNumbers()[current.name()]) + 1}
	next := &version{kind: ch.kind, id: current.id, versionID: number, request: hash, createdBy: createdBy(versions), content: ch.content}
	if first := versions[0]; first.hospital != ch.hospital {
		if !ch.namesUser && first.versionID.number > 1 { // a longer chart may show that it began here
			return verdict{}, c.incomplete("the resource may be another hospital's, so name a user in " + userHeader)
		} else if !ch.namesUser {
			return verdict{}, problemf(http.StatusForbidden, "forbidden",
				"the %s is another hospital's, and is unchanged: to change it, name a user in %s", ch.kind, userHeader)
		}
		next.changedBy = ch.user
	}
	return verdict{next: next, replaced: current}, ch.checkChart(c)
}

// checkChart judges a condition on the whole chart, with its HL7 messages.
func (ch *change) checkChart(c *chart) error {
	mark := ch.ifChart
	switch {
	case mark == nil:
		return nil
	case mark.Plain().Era != c.asOf.Era && mark.Position > 0: // "no entry at all" means the same in every era
		return conditionFailed("If-Match is of another era, and the log is in era %d: search again", c.asOf.Era)
	case mark.Position > c.asOf.Position:
		return errMarkBeyond
	case mark.Position < c.completeFrom:
		return c.incomplete("If-Match is older than that, and cannot be judged: search again")
	}
	for _, e := range c.entries {
		if e.position >= mark.Position {
			return conditionFailed("the patient's entry at position %d, from %s, came first: search again", e.position, e.hospital)
		}
	}
	if c.links.Linked() && mark.Flags() != ledger.WholeChart { // an undo would fail the mark too
		return conditionFailed("the patient is linked to another identifier, and If-Match does not cover that one: search again")
	}
	return nil
}
