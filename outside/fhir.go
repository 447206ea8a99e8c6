package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	fhirSystem       = "https://meridian.example/patients"
	fhirWriter       = "FHIR bridge" // the user of a write's lookups
	firstFHIRPatient = patients + 100
)

// A fhirWrite is one create or update, and every settled answer that it got.
type fhirWrite struct {
	Item    item
	Order   string // the resource's identifier
	Version int    // that an update's If-Match names; 0 for a create
	Chart   *int64 // the mark that a create's If-Match names
	Answers []verdict
}

// A resource has the fields of a MedicationRequest or a Bundle that the harness uses.
type resource struct {
	Type       string `json:"resourceType"`
	ID         string
	Identifier []struct{ Value string }
	Medication struct{ Text string } `json:"medicationCodeableConcept"`
	Meta       struct {
		VersionID string
		Tag       []struct{ System, Code string }
	}
	Entry []struct{ Resource resource }
}

func isFHIR(payload []byte) bool { return bytes.HasPrefix(payload, []byte("{")) }

// isClaimantNote reports whether an entry has the payload of the note that follows each claim.
func (e *entry) isClaimantNote() bool {
	return string(e.Payload) == `kestrel-consumer/note {"kind":"claimant"}`
}

// isKeyNote reports whether an entry is one of the two notes by which one of the scenario's FHIR bridges claims an Idempotency-Key.
func (s *scenario) isKeyNote(e *entry) bool {
	isClaim := bytes.HasPrefix(e.Payload, []byte(`kestrel-consumer/note {"kind":"claim"`))
	return (isClaim || e.isClaimantNote()) && strings.HasPrefix(e.Key, "kestrel-consumer note ") &&
		slices.ContainsFunc(s.FHIR, func(hospital int) bool { return hospitalName(hospital) == e.Origin })
}

// chosenInFHIR is what tells one write's resource from another's. The bridge adds to the rest, and may respell it.
func chosenInFHIR(payload []byte) []byte {
	var r resource
	if json.Unmarshal(payload, &r) != nil {
		return payload
	}
	return fmt.Append(nil, r.Identifier, r.Medication)
}

func (r *resource) position() int64 {
	for _, tag := range r.Meta.Tag {
		if tag.System == "urn:kestrel:position" {
			return get(strconv.ParseInt(tag.Code, 10, 64))
		}
	}
	return -1
}

// A prescriber uses its hospital's FHIR bridge.
type prescriber struct {
	*driver
	hospital int
	address  string
}

func (d *driver) startPrescribers() {
	for _, hospital := range d.Scenario.FHIR {
		if p := (&prescriber{d, hospital, fmt.Sprint("127.0.0.1:", 8000+hospital)}); siteOf(hospital) == d.Site {
			d.write(func() {
				<-d.started
				d.keepBridge(hospital, "fhir", "--listen="+p.address, "--system", fhirSystem)
				if d.Scenario.Charts {
					d.running.Go(p.readCharts)
				}
				p.prescribe()
			})
		}
	}
}

// prescribe searches a patient's orders, and then updates the latest or makes a new one. All prescribers do so at once, for one patient.
func (p *prescriber) prescribe() {
	const round, stay = 250e6, 4e9
	random, number := p.Scenario.stream("prescriber "+p.address), uint32(0)
	for sleepUntil(p.ctx, (now()/round+1)*round) && p.loading() {
		patient := uint16(firstFHIRPatient + now()/stay)
		l, found := p.search(patient)
		if !l.OK {
			continue
		}
		number++
		w, id := &fhirWrite{Order: fmt.Sprint(p.hospital, "-", number)}, ""
		w.Item = item{Scheduled: now(), Sent: now(), Writer: uint32(firstPrescriber + p.hospital), Number: number, Patient: patient, Hospital: uint8(p.hospital)}
		if choice := random.below(5); choice < 2 && len(found.Entry) > 0 {
			latest := &found.Entry[0].Resource
			id, w.Order, w.Version = latest.ID, latest.Identifier[0].Value, get(strconv.Atoi(latest.Meta.VersionID))
		} else if choice < 4 {
			w.Chart = &l.AsOf
		}
		for range 1 + truth(random.below(5) == 0) {
			p.settle(w, id)
		}
		p.keep(func(r *report) { r.FHIRWrites = append(r.FHIRWrites, *w) })
	}
}

// call returns an error for any status but 200 and 201.
func (p *prescriber) call(method, path string, header http.Header, body []byte) (status int, answer resource, err error) {
	request := get(http.NewRequestWithContext(p.ctx, method, "http://"+p.address+"/fhir/MedicationRequest"+path, bytes.NewReader(body)))
	maps.Copy(request.Header, header)
	response, err := (&http.Client{Timeout: 15 * time.Second}).Do(request)
	if err != nil {
		return 0, answer, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, answer, err
	} else if response.StatusCode > http.StatusCreated {
		return response.StatusCode, answer, fmt.Errorf("%s: %s", response.Status, body)
	}
	err = json.Unmarshal(body, &answer)
	return response.StatusCode, answer, err
}

func (p *prescriber) search(patient uint16) (lookup, resource) {
	l := lookup{Group: "a FHIR search", Hospital: p.hospital, User: p.newUser(), Patient: patient, Began: now()}
	status, found, err := p.call(http.MethodGet, "?_count=1000&patient.identifier="+url.QueryEscape(fhirSystem+"|"+keyOf(patient)),
		http.Header{"Kestrel-User": {l.User}, "Kestrel-Purpose": {purposeOf(l.User)}}, nil)
	if l.Ended, l.OK = now(), err == nil; l.OK {
		get(fmt.Sscanf(found.Meta.VersionID, "chart-%d", &l.AsOf))
	} else if p.note(l.Group, err); status/100 == 4 {
		p.breach(78, "a valid search got %v", err)
	}
	for _, e := range found.Entry {
		if e.Resource.Type == "OperationOutcome" && hasLetters(patient) { // the warning that some entries are unread
			continue
		}
		l.Positions = append(l.Positions, e.Resource.position())
		l.Texts = append(l.Texts, e.Resource.Medication.Text)
	}
	p.keep(func(r *report) { r.Searches = append(r.Searches, l) })
	return l, found
}

func (w *fhirWrite) text() string { return string(w.Item.payload(0)) + "mg" }

// settle sends a write until it has one more answer. An update has the resource's id.
func (p *prescriber) settle(w *fhirWrite, id string) {
	type object = map[string]any
	method, path, header := http.MethodPost, "", http.Header{"Content-Type": {"application/fhir+json"}}
	order := object{
		"resourceType": "MedicationRequest", "status": "active", "intent": "order", "medicationCodeableConcept": object{"text": w.text()},
		"identifier": []object{{"system": "https://meridian.example/orders", "value": w.Order}},
		"subject":    object{"identifier": object{"system": fhirSystem, "value": keyOf(w.Item.Patient)}},
	}
	if id != "" {
		method, path, order["id"] = http.MethodPut, "/"+id, id
		header.Set("Kestrel-User", fhirWriter) // the order may be another hospital's
		header.Set("If-Match", fmt.Sprintf(`W/"%d"`, w.Version))
	} else if w.Chart != nil {
		header.Set("If-Match", fmt.Sprintf(`W/"chart-%d"`, *w.Chart))
	}
	if header.Get("If-Match") != "" { // only a key tells its resend from a racer
		header.Set("Idempotency-Key", fmt.Sprint(w.Item.Writer, "-", w.Item.Number))
	}
	e := w.Item.entry("", 0)
	e.Payload = get(json.Marshal(order))
	for w.Item.Digest = e.digest(); p.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if header.Get("Idempotency-Key") != "" {
			p.keep(func(r *report) { r.KeyedTries++ })
		}
		status, answer, err := p.call(method, path, header, e.Payload)
		if err == nil && id == "" && answer.Meta.VersionID != "1" { // a create's resend gets the current version
			status, answer, err = p.call(http.MethodGet, "/"+answer.ID+"/_history/1", http.Header{"Kestrel-User": {fhirWriter}}, nil)
		}
		v := verdict{At: now(), Refused: status == http.StatusPreconditionFailed, Position: answer.position()}
		if err == nil || v.Refused {
			if w.Answers = append(w.Answers, v); len(w.Answers) == 1 && !v.Refused {
				w.Item.Acked, w.Item.Position = v.At, v.Position
			}
			return
		}
		if p.note("a FHIR write", err); status/100 == 4 {
			p.breach(72, "a valid write got %v", err)
			return
		}
	}
}

// judgeFHIR is about conditions, resends and searches. The other rules apply to the writes too.
func (j *judgement) judgeFHIR() {
	versions, writeAt := map[string][]int64{}, map[int64]*fhirWrite{}
	for i, w := range j.FHIRWrites {
		if p, placed := j.at[w.Item.Digest]; placed && j.owner[p] != 0 {
			versions[w.Order], writeAt[p] = append(versions[w.Order], p), &j.FHIRWrites[i]
			slices.Sort(versions[w.Order])
		}
	}
	for _, w := range j.FHIRWrites {
		j.judgeFHIRWrite(&w, versions[w.Order])
	}
	for _, l := range j.Searches {
		if !l.OK {
			continue
		} else if hasLetters(l.Patient) {
			j.judgeChart(&l)
			continue
		}
		name := fmt.Sprintf("the search for %s by %s, begun at %.3f s,", keyOf(l.Patient), hospitalName(l.Hospital), seconds(l.Began))
		current := map[string]int64{}
		for _, p := range j.byPatient[l.Patient] {
			if w := writeAt[p]; w != nil && p < l.AsOf {
				current[w.Order] = p
			} else if w != nil && j.earliest[p] < l.Began {
				j.breach(78, "%s is as of %d, and so lacks position %d, which was there before", name, l.AsOf, p)
			}
		}
		due := slices.SortedFunc(maps.Values(current), func(a, b int64) int { return cmp.Compare(b, a) })
		if j.tried[78]++; !slices.Equal(due, l.Positions) || !slices.EqualFunc(due, l.Texts, func(p int64, text string) bool { return writeAt[p].text() == text }) {
			j.breach(78, "%s has %v, which are not the latest versions, %v, as they were sent", name, l.Positions, due)
		}
	}
}

// judgeFHIRWrite is given the positions of the resource's versions.
func (j *judgement) judgeFHIRWrite(w *fhirWrite, versions []int64) {
	name := fmt.Sprintf("FHIR write %d of %s, sent at %.3f s,", w.Item.Number, hospitalName(int(w.Item.Hospital)), seconds(w.Item.Sent))
	p, placed := j.at[w.Item.Digest]
	var since []int64 // the entries that its ETag covers, and that came after it
	if w.Version > 0 {
		since = versions[min(w.Version, len(versions)):]
	} else if w.Chart != nil {
		first, _ := slices.BinarySearch(j.byPatient[w.Item.Patient], *w.Chart)
		since = j.byPatient[w.Item.Patient][first:]
	}
	if j.tried[72]++; placed && (w.Version > 0 || w.Chart != nil) && slices.Index(since, p) != 0 {
		j.breach(72, "%s took position %d, and is not the first of %v after its ETag", name, p, since)
	}
	answered := j.Ended
	for _, v := range w.Answers {
		switch answered = min(answered, v.At); {
		case v.Refused && placed:
			j.breach(72, "%s was refused, and is at %d", name, p)
		case v.Refused && (len(since) == 0 || j.items[j.owner[since[0]]-1].Sent > v.At):
			j.breach(72, "%s was refused, and nothing stood in its way", name)
		case !v.Refused && (!placed || v.Position != p || slices.Index(j.Log, w.Item.Digest) != int(p)):
			j.breach(72, "%s was accepted at %d, and is not there, or not only there", name, v.Position)
		}
	}
	if j.due(w.Item.Sent, answered) > patience {
		j.breach(72, "%s had no answer in time", name)
	}
}
