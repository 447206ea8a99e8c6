package fhir

import (
	"cmp"
	"net/http"
	"slices"

	"example.com/kestrel/ledger"
)

// A change is a request to create or update a resource, checked as far as its own bytes allow.
//
// A copy of it may be on its way from another bridge, or lie in a paused one. So each refusal here rests on an entry,
// and no later entry lifts it. The other copy then either sees that entry and is refused too, or is conditional on a mark that the entry fails.
type change struct {
	kind, key string
	*content
	hospital, user string
	idempotencyKey string
	senderID       string // in the body of a create; it is not the resource's id, but tells two of the sender's resources apart

	isUpdate bool
	id       string    // of the resource to update, if the sender gave one
	matching *criteria // of If-None-Exist, or of a conditional update
	query    string    // the same, as text

	ifVersion *resourceTag // If-Match: the resource's current version
	ifChart   *ledger.Mark // If-Match: the patient has no entry from here on
	ifExists  bool         // If-Match: *
}

// A verdict has the entry that answers a change, or else the version to append.
type verdict struct {
	existing *entry
	next     *version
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

func (ch *change) judge(c *chart, resendWindow uint64) (verdict, error) {
	id := ch.id
	if ch.matching != nil {
		// Any version may match. Were it only the current one, a later update could lift the answer.
		matches := latest(c.versions(ch.kind, ch.matching.match))
		switch {
		case len(matches) > 1:
			return ch.judgeAmbiguous(c, matches)
		case len(matches) == 0 && id == "":
		case len(matches) == 0 || id != "" && id != matches[0].id:
			return verdict{}, invalid("the resource has an id, and the criteria do not match the resource with that id")
		default:
			id = matches[0].id
		}
	}
	if id == "" {
		return ch.judgeNew(c, resendWindow)
	}
	versions, err := c.versionsOf(ch.kind, id)
	if err != nil {
		return verdict{}, err
	} else if !ch.isUpdate {
		return verdict{existing: versions[len(versions)-1]}, nil
	}
	return ch.judgeUpdate(c, versions)
}

// judgeAmbiguous refuses a change whose criteria match several resources, unless a copy of it landed before they did.
func (ch *change) judgeAmbiguous(c *chart, matches []*entry) (verdict, error) {
	hashes := []string{ch.hash("")}
	for _, e := range matches {
		hashes = append(hashes, ch.hash(e.id))
	}
	copies := c.versions(ch.kind, func(e *entry) bool { return e.equal(ch.content) && slices.Contains(hashes, e.request) })
	if len(copies) > 0 {
		return verdict{existing: copies[0]}, nil
	}
	return verdict{}, problemf(http.StatusPreconditionFailed, "multiple-matches", "the criteria match %d resources", len(matches))
}

func (ch *change) judgeNew(c *chart, resendWindow uint64) (verdict, error) {
	hash := ch.hash("")
	id := newID(ch.key, hash)
	identifiers := ch.identifiers
	// With no system, an identifier means something only at its own hospital.
	isGlobal := slices.ContainsFunc(identifiers, func(t token) bool { return t.system != "" })
	var namesake *entry
	siblings := map[string]bool{} // resources that share the identifiers, and that the sender gave other ids
	for _, e := range c.versions(ch.kind, func(e *entry) bool { return e.id == id || sameIdentifiers(identifiers, e.identifiers) }) {
		isOwn := e.hospital == ch.hospital || e.id == id
		if (isOwn || isGlobal) && e.equal(ch.content) {
			return ch.judgeResentCreate(c, e.id)
		}
		if ch.senderID != "" && e.senderID != "" && e.senderID != ch.senderID && e.id != id {
			siblings[e.id] = true
		}
		if isOwn && namesake == nil && !siblings[e.id] {
			namesake = e
		}
	}
	switch {
	case c.completeFrom > 0 && uint64(c.asOf.Position-c.completeFrom) < resendWindow:
		return verdict{}, c.incomplete("that is less than the bridge's --resend-window, so a resend could not be recognised")
	case c.completeFrom > 0 && namesake != nil && namesake.versionID.number > 1:
		return verdict{}, c.incomplete("this may be a resend of a resource that was created before that, so search for it")
	case namesake != nil:
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"a different %s, at position %d, has the same identifiers or Idempotency-Key: update that one, or give this its own",
			ch.kind, namesake.position)
	case ch.ifVersion != nil || ch.ifExists:
		return verdict{}, conditionFailed("If-Match needs a resource, and the criteria match none")
	}
	next := &version{kind: ch.kind, id: id, versionID: versionID{c.asOf.Era, 1}, request: hash, senderID: ch.senderID, content: ch.content}
	return verdict{next: next}, ch.checkChart(c)
}

// judgeResentCreate refuses what may as well be a cancelled order that is placed again: a 200 would lose that.
func (ch *change) judgeResentCreate(c *chart, id string) (verdict, error) {
	versions, err := c.versionsOf(ch.kind, id)
	if err != nil {
		return verdict{}, err
	}
	current := versions[len(versions)-1]
	isNameless := len(ch.identifiers) == 0 && ch.ifChart == nil && cmp.Or(ch.senderID, ch.query, ch.idempotencyKey) == ""
	if isNameless && current.hasEnded && !ch.hasEnded {
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"the same %s is in the log already, and has ended, at position %d: to make another, give it an identifier or an Idempotency-Key",
			ch.kind, current.position)
	}
	return verdict{existing: current}, nil
}

func sameIdentifiers(a, b []token) bool {
	within := func(a, b []token) bool {
		return !slices.ContainsFunc(a, func(t token) bool { return !slices.Contains(b, t) })
	}
	return len(a) > 0 && within(a, b) && within(b, a)
}

func (ch *change) judgeUpdate(c *chart, versions []*entry) (verdict, error) {
	current := c.current(versions)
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
		return verdict{existing: versions[first]}, nil
	case first >= 0 && current.equal(ch.content):
		return verdict{existing: current}, nil
	case first >= 0: // a late resend looks just like a wish to go back
		return verdict{}, problemf(http.StatusConflict, "duplicate",
			"this update is in the log already, as version %v, and version %v has replaced it: to make it again, send it with If-Match",
			versions[first].versionID, current.versionID)
	case ch.ifVersion != nil && ch.ifVersion.versionID != current.versionID:
		if ch.ifVersion.number+1 < versions[0].versionID.number {
			return verdict{}, c.incomplete("If-Match is older than that, so this update cannot be judged: read the resource again")
		}
		return verdict{}, conditionFailed("the current version is %v, from %s, at position %d: read it, and decide again",
			current.versionID, current.hospital, current.position)
	case ch.ifVersion != nil && *ch.ifVersion != current.tag():
		if e := current.followedBy; e != nil {
			return verdict{}, conditionFailed("the patient's entry at position %d, from %s, came first, and may be about this order: "+
				"it is not FHIR, so see it with kestrel lookup, then read the resource again", e.position, e.hospital)
		}
		return verdict{}, conditionFailed("the current version is %v: read it, and decide again", current.versionID)
	case isBlind && !ch.hasEnded && slices.ContainsFunc(versions, func(e *entry) bool { return e.hasEnded }):
		return verdict{}, problemf(http.StatusConflict, "business-rule",
			"the %s has been cancelled or has ended, so an update that leaves it open needs If-Match", ch.kind)
	}
	number := versionID{c.asOf.Era, current.versionID.number + 1}
	next := &version{kind: ch.kind, id: current.id, versionID: number, request: hash, content: ch.content}
	return verdict{next: next}, ch.checkChart(c)
}

// checkChart judges a condition on the whole chart, with its HL7 messages.
func (ch *change) checkChart(c *chart) error {
	mark := ch.ifChart
	switch {
	case mark == nil:
		return nil
	case mark.Era != c.asOf.Era && mark.Position > 0: // "no entry at all" means the same in every era
		return conditionFailed("If-Match is of another era, and the log is in era %d: search again", c.asOf.Era)
	case mark.Position > c.asOf.Position:
		return conditionFailed("If-Match is beyond the end of the log")
	case mark.Position < c.completeFrom:
		return c.incomplete("If-Match is older than that, and cannot be judged: search again")
	}
	for _, e := range c.entries {
		if e.position >= mark.Position {
			return conditionFailed("the patient's entry at position %d, from %s, came first: search again", e.position, e.hospital)
		}
	}
	return nil
}
