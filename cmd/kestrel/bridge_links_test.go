package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/sink"
	"example.com/kestrel/internal/tools/cli"
)

// startLinkingCluster starts three acceptors, and lets the cluster's own profile link.
func startLinkingCluster(t *testing.T, spares int) cluster {
	c := startCluster(t, 3, spares)
	check(t, c.AllowOwnLinks(deadline(t)))
	return c
}

// hl7Merge returns an A40 or an A47 with the given olds, or an A24 or an A37.
func hl7Merge(trigger, id, survivor string, olds ...string) string {
	var segments []string
	for _, old := range olds {
		if trigger == "A24" || trigger == "A37" {
			segments = append(segments, "PID|2||SECRET-"+old+"^^^NHS")
		} else {
			segments = append(segments, "MRG|SECRET-"+old+"^^^NHS")
		}
	}
	return hl7Message("ADT^"+trigger, id, survivor, segments...)
}

func (c cluster) annsMark() string {
	c.t.Helper()
	h, err := c.dialAs("south").Lookup(deadline(c.t), "SECRET-ann", client.LookupOptions{Fresh: true})
	check(c.t, err)
	return h.AsOf.String()
}

func TestAnHL7MergeMakesOneChartUntilItIsUndone(t *testing.T) {
	t.Parallel()
	c := startLinkingCluster(t, 0)
	b, other := c.inbound(c.ProfilePath()), c.inbound(c.ProfilePath())
	warfarin := hl7Message("RDE", "m1", "bob", "ORC|NW|1")
	b.answers(warfarin, "|AA|")
	b.answers(hl7Message("RDE", "m2", "bob", "ORC|CA|2"), "|AA|")
	b.answers(hl7Message("RDE", "m3", "ann", "ORC|NW|3"), "|AA|") // so the bridge has her chart in its cache
	before := c.annsMark()

	merge := hl7Merge("A40", "m4", "ann", "bob")
	other.answers(merge, "|AA|m4|linked at position 3", "review")
	b.answers(merge, "|AA|m4|already linked at position 3", "review")
	b.answers(hl7Merge("A24", "m5", "bob", "ann"), "|AA|m5|already linked")
	b.answers(warfarin, "already appended at position 0")
	b.answers(hl7Message("RDE", "m1", "ann", "ORC|NW|1"), "|AE|", "control id") // its resend, under the survivor
	overtaken := hl7Message("RDE", "m6", "ann", "ORC|NW|2")
	b.answers(overtaken, "|AE|", "cancellation came first, at position 1")

	linked := c.annsMark()
	for _, mark := range []string{"0", before, strings.TrimPrefix(linked, "L"), "H" + strings.TrimPrefix(linked, "L")} {
		b.answers(hl7Message("RDE", "m7", "ann", "ZKC|"+mark), "|AE|", "the condition failed")
	}
	b.answers(hl7Message("RDE", "m7", "ann", "ZKC|H"+linked), "|AE|", "ZKC-1 must be")
	won := b.send(hl7Message("RDE", "m7", "ann", "ZKC|"+linked))
	wantAck(t, won, "|AA|", "\rZKR|7|L8|")
	other.answers(hl7Message("RDE", "m8", "bob", "ZKC|"+linked), "|AE|", "came first")
	other.answers(hl7Message("RDE", "m8", "bob", "ZKC|"+regexp.MustCompile(`\|(L\d+)\|`).FindStringSubmatch(won)[1]), "|AA|")

	undo := hl7Merge("A37", "m9", "ann", "bob")
	b.answers(undo, "|AA|m9|unlinked at", "review both")
	other.answers(undo, "|AA|m9|already unlinked")
	other.answers(merge, "|AE|m4|", "has been undone", "--again")
	other.answers(overtaken, "|AR|", "refused while its patient was linked") // or a copy would land after its AE
	b.answers(hl7Message("RDE", "m10", "ann", "ORC|NW|2"), "|AA|")
	b.answers(hl7Message("RDE", "m11", "bob", "ORC|NW|2"), "|AE|", "cancellation came first")
	c.awaitDigests("SECRET-ann", 5)
	b.answers(hl7Message("RDE", "m12", "ann", "ZKC|H"+c.annsMark()), "|AA|")

	c.run("", "link SECRET-bob SECRET-ann --again"+byClerk).exits(cli.ExitDone)
	other.answers(undo, "|AE|m9|", "have been linked since")
	if !strings.HasPrefix(c.annsMark(), "L") {
		t.Error("the resend of an undo has undone a later link")
	}
	b.answers(hl7Merge("A37", "m13", "bob", "ann"), "|AA|m13|unlinked at")
}

func TestARefusedUndoSparesALaterLinkWhenItIsSentAgain(t *testing.T) {
	t.Parallel()
	c := startLinkingCluster(t, 0)
	mllp, web := c.inbound(c.ProfilePath()), c.fhirBridge(c.ProfilePath())
	early := hl7Merge("A37", "m1", "ann", "bob")
	mllp.answers(early, "|AE|m1|", "no link joins")
	web.operate("unlink", "bob", "ann", "Idempotency-Key: early").is(422, "no link joins")
	mllp.answers(early, "|AE|m1|", "no link joins")
	mllp.answers(hl7Merge("A40", "m2", "ann", "bob"), "|AA|m2|linked")

	mllp.answers(early, "|AE|m1|", "new control id")
	web.operate("unlink", "bob", "ann", "Idempotency-Key: early").is(409, "new Idempotency-Key")
	mllp.answers(hl7Merge("A37", "m3", "ann", "bob"), "|AA|m3|unlinked")
	mllp.answers(early, "|AA|m1|already unlinked")
}

func TestAnHL7MergeSaysWhatBecameOfEachPair(t *testing.T) {
	t.Parallel()
	c := startLinkingCluster(t, 0)
	b := c.inbound(c.ProfilePath())
	b.answers(hl7Merge("A24", "m0", "cy", "di"), "|AA|") // though neither has an entry
	b.answers(hl7Merge("A37", "m1", "cy", "di"), "|AA|")
	several := hl7Merge("A40", "m2", "ann", "bob", "ann") + "PID|2||SECRET-cy^^^NHS\rMRG|SECRET-di^^^NHS\rPID|3||SECRET-bob^^^NHS\rMRG|SECRET-ed^^^NHS\r"
	b.answers(several, "|AE|m2|pair 1: linked at", "pair 2: both have one", "pair 3: not linked", "pair 4: linked at", "review")
	c.run("", "link SECRET-di SECRET-cy --again"+byClerk).exits(cli.ExitDone)
	b.answers(several, "|AA|m2|pair 1: already linked", "pair 3: already linked", "pair 4: already linked")
	b.answers(hl7Merge("A37", "m4", "ann", "ed"), "|AE|", "through other keys")
	b.answers(hl7Merge("A37", "m5", "ann", "cy"), "|AE|", "no link joins")

	// A batch takes the keys of a chart for one patient, and so holds her later order behind the refused one.
	batch := "BHS|^~\\&\r" + hl7Message("RDE", "m6", "bob", "ZKC|0") + hl7Message("RDE", "m7", "ed") +
		hl7Message("RDE", "m8", "fay") + hl7Merge("A47", "m9", "gus", "fay") + hl7Message("RDE", "m10", "gus", "ZKC|0") + "BTS|5\r"
	b.answers(batch, "|AE|m6|", "|AR|m7|", "|AA|m8|", "|AA|m9|linked at", "|AE|m10|")

	south, err := c.ProfileFor("south")
	check(t, err)
	barred := c.inbound(south)
	barred.answers(hl7Message("RDE", "m11", "hal"), "|AA|")
	barred.answers(hl7Merge("A40", "m12", "hal", "ida"), "|AE|m12|", "kestrel link allow")
	barred.answers(hl7Message("RDE", "m13", "hal"), "|AA|") // the bridge has not stopped
}

// The clinic has never had Bob, whom another hospital treats.
func TestAScopedHospitalMergesAndIsShownNoEarlierEntryWithoutAUser(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	clinic := c.Scoped()[0]
	c.fhirBridge(c.ProfilePath()).order(fhirOrder("bob", "1", "")).is(201)
	mllp, web := c.inbound(clinic.Profile), c.fhirBridge(clinic.Profile)
	wantAck(t, mllp.insist(hl7Message("RDE", "m1", "ann", "ORC|NW|1")), "|AA|")
	check(t, c.AllowLinks(deadline(t), clinic.Hospital, clinic.Hospital+".scoped"))
	address, messages := listenForAll(t)
	c.bridge(clinic.Profile, "--deliver", address, "--consumer", "pharmacy", "--order", "patient")

	mllp.answers("BHS|^~\\&\r"+hl7Merge("A40", "m2", "ann", "bob")+hl7Message("RDS", "m3", "cy")+"BTS|2\r", "|AA|m2|linked", "|AA|m3|")
	web.search("ann", "&partial=true").is(403)
	found := web.call(http.MethodGet, "MedicationRequest?partial=true&patient.identifier=urn:nhs|SECRET-ann", "", "Kestrel-User: dr-a").is(200, `"total":2`, "SECRET-bob", "ORC|NW|1")
	mark := regexp.MustCompile(`L\d+`).FindString(found.etag)
	mllp.answers(hl7Message("RDE", "m4", "ann", "ORC|CA|1", "ZKC|"+mark), "|AA|")
	mllp.answers(hl7Message("RDE", "m5", "bob", "ZKC|"+mark), "|AE|", "came first")
	mllp.answers(hl7Merge("A37", "m6", "ann", "bob"), "|AA|m6|unlinked")
	web.search("ann", "").is(200, `"total":1`, `"status":"cancelled"`, "ORC|CA|1")
	var kinds []string
	for !slices.Contains(kinds, "ADT^A37^ADT_A37") {
		if kind := msh(nextOf(t, messages), 9); kind != "RDS" {
			kinds = append(kinds, kind)
		}
	}
	if got := strings.Join(kinds, " "); got != "RDE ADT^A24^ADT_A24 RDE ADT^A37^ADT_A37" {
		t.Errorf("the clinic's listener got %s", got)
	}
}

// listenForAll returns the address of an MLLP listener that accepts every message, and passes on each new one.
func listenForAll(t *testing.T) (address string, messages <-chan string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", anyLoopbackPort)
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	got := make(chan string, 64)
	var had sync.Map
	serve := func(conn net.Conn) {
		defer func() { _ = conn.Close() }()
		for r := bufio.NewReader(conn); ; {
			text, err := r.ReadString(0x1c)
			if err != nil {
				return
			}
			text = strings.Trim(strings.TrimPrefix(text, "\r"), "\x0b\x1c")
			if _, isRepeat := had.LoadOrStore(msh(text, 10), true); !isRepeat {
				got <- text
			}
			_, _ = fmt.Fprintf(conn, "\x0bMSH|^~\\&\rMSA|AA|%s\r\x1c\r", msh(text, 10))
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String(), got
}

func nextOf[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-deadline(t).Done():
		t.Fatal("nothing more was delivered")
	}
	return value
}

func TestLinksAreDeliveredInTheirPlaceByEveryFeed(t *testing.T) {
	t.Parallel()
	c := startLinkingCluster(t, 0)
	b := c.inbound(c.ProfilePath())
	b.answers(hl7Message("RDE", "m1", "ann"), "|AA|")
	b.answers(hl7Merge("A40", "m2", "ann", "bob"), "|AA|")
	b.answers(hl7Message("RDS", "m3", "bob"), "|AA|")
	b.answers(hl7Merge("A37", "m4", "ann", "bob"), "|AA|")
	b.answers(hl7Message("RAS", "m5", "ann"), "|AA|")
	c.run("", "link SECRET-bob SECRET-ann --again"+byClerk).exits(cli.ExitDone)
	const whole = "RDE ADT^A24^ADT_A24 RDS ADT^A37^ADT_A37 RAS ADT^A24^ADT_A24"
	for flags, want := range map[string]string{
		"--cursor " + filepath.Join(t.TempDir(), "cursor"):                 whole,
		"--connections 4 --cursor " + filepath.Join(t.TempDir(), "cursor"): whole,
		"--consumer log": whole,
		"--consumer patient --connections 4 --annotate":                          whole,
		"--consumer ann --key SECRET-ann":                                        strings.Replace(whole, " RDS", "", 1),
		"--key SECRET-ann --cursor " + filepath.Join(t.TempDir(), "cursor"):      strings.Replace(whole, " RDS", "", 1),
		"--type RDE,RAS,ADT^A37 --cursor " + filepath.Join(t.TempDir(), "typed"): "RDE ADT^A37^ADT_A37 RAS",
	} {
		address, messages := listenForAll(t)
		feed := c.bridge(c.ProfilePath(), append(strings.Fields(flags), "--deliver", address, "--authority", "NHS")...)
		for kind := range strings.FieldsSeq(want) {
			text := nextOf(t, messages)
			if msh(text, 9) != kind || strings.HasPrefix(kind, "ADT") && !strings.Contains(text, "PID|1||SECRET-ann^^^NHS\rPID|2||SECRET-bob^^^NHS\rZKL|REVIEW|") {
				t.Fatalf("with %s the listener got %q, want %s", flags, text, kind)
			} else if strings.HasPrefix(kind, "ADT") { // an engine passes it on
				b.answers(text, "|AA|", "delivered from the log")
			}
		}
		feed.kill()
	}
	if !strings.HasPrefix(c.annsMark(), "L") {
		t.Error("an A37 that came back has undone a later link")
	}

	posts := make(chan sink.Post, 64)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var post sink.Post
		_ = json.NewDecoder(r.Body).Decode(&post)
		posts <- post
	}))
	t.Cleanup(hook.Close)
	c.instance("consume hook --shards 1 --webhook " + hook.URL)
	if order, half := nextOf(t, posts), nextOf(t, posts); order.Link != nil || half.Link == nil || half.Link.Survivor != "SECRET-ann" || half.Link.Reason != "HL7 A40 m2" {
		t.Errorf("the webhook got %+v, and then %+v", order, half)
	}
}

// A fhirReply is an answer that a test goes on from.
type fhirReply struct {
	fhirAnswer
	t    *testing.T
	etag string
}

// call takes headers as "Name: value". The reply's status is 0 if none came.
func (b *bridge) call(method, path, body string, headers ...string) fhirReply {
	reply := fhirReply{t: b.t}
	request, err := http.NewRequestWithContext(b.t.Context(), method, b.address+"/"+path, strings.NewReader(body))
	if err != nil {
		return reply
	}
	request.Header.Set("Content-Type", "application/fhir+json")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reply
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err == nil {
		reply.status, reply.body, reply.etag = response.StatusCode, string(text), response.Header.Get("ETag")
	}
	return reply
}

func (r fhirReply) is(status int, words ...string) fhirReply {
	r.t.Helper()
	for _, word := range append(words, "") {
		if r.status != status || !strings.Contains(r.body, word) {
			r.t.Fatalf("the answer is %d %s; want %d and %q", r.status, r.body, status, word)
		}
	}
	return r
}

func (r fhirReply) id() string {
	var resource struct{ ID string }
	check(r.t, json.Unmarshal([]byte(r.body), &resource))
	return resource.ID
}

func (b *bridge) search(patient, more string) fhirReply {
	return b.call(http.MethodGet, "MedicationRequest?patient.identifier=urn:nhs|SECRET-"+patient+more, "")
}

func (b *bridge) order(body string, headers ...string) fhirReply {
	return b.call(http.MethodPost, "MedicationRequest", body, headers...)
}

func fhirPair(old, survivor string) string {
	return `{"resourceType":"Parameters","parameter":[{"name":"reason","valueString":"same person"},` +
		`{"name":"source-patient-identifier","valueIdentifier":{"system":"urn:nhs","value":"SECRET-` + old + `"}},` +
		`{"name":"target-patient","valueReference":{"identifier":{"system":"urn:nhs","value":"SECRET-` + survivor + `"}}}]}`
}

func (b *bridge) operate(name, old, survivor string, headers ...string) fhirReply {
	return b.call(http.MethodPost, "Patient/$"+name, fhirPair(old, survivor), append(headers, "Kestrel-User: clerk-7")...)
}

func TestAFHIRLinkMakesOneChartUntilItIsUndone(t *testing.T) {
	t.Parallel()
	c := startLinkingCluster(t, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	b, other := c.fhirBridge(c.ProfilePath()), c.fhirBridge(south)
	anns := other.order(fhirOrder("ann", "1", "")).is(201)
	bobs := b.order(fhirOrder("bob", "2", "")).is(201)
	before := other.search("ann", "").is(200, `"total":1`) // so the bridge has her chart in its cache
	dispense := func(note string) string {
		return `{"resourceType":"MedicationDispense","status":"completed","medicationCodeableConcept":{"text":"` + note + `"},` +
			`"subject":{"identifier":{"system":"urn:nhs","value":"SECRET-ann"}},"authorizingPrescription":[{"reference":"MedicationRequest/` + bobs.id() + `"}]}`
	}
	other.call(http.MethodPost, "MedicationDispense", dispense("first"), "Idempotency-Key: d1").is(422, "another patient's")
	b.call(http.MethodGet, "Patient/SECRET-cy", "").is(404)

	b.call(http.MethodPost, "Patient/$link", fhirPair("bob", "ann")).is(400, "Kestrel-User")
	b.call(http.MethodPost, "Patient/$link", strings.Replace(fhirPair("bob", "ann"), "reason", "preview", 1), "Kestrel-User: u").is(400, "give each once")
	b.call(http.MethodPost, "Patient/$link", strings.Replace(fhirPair("bob", "ann"), "urn:nhs", "urn:north", 1), "Kestrel-User: u").is(422, "urn:nhs")
	other.operate("link", "bob", "ann").is(403, "kestrel link allow")
	b.operate("unlink", "bob", "ann").is(422, "no link joins")
	b.operate("link", "bob", "ann").is(200, "review", `"linked at position 3"`) // after the refused undo's note
	b.operate("link", "bob", "ann").is(200, "review", "already linked")

	linked := other.search("ann", "").is(200, `"total":2`, bobs.id(), anns.id())
	other.call(http.MethodGet, "Patient/SECRET-ann", "").is(200, `"reference":"Patient/SECRET-bob"`, `"type":"seealso"`)
	other.call(http.MethodGet, "Patient?identifier=urn:nhs|SECRET-bob", "").is(200, `"total":1`, `"reference":"Patient/SECRET-ann"`)
	for _, stale := range []string{before.etag, strings.Replace(linked.etag, "L", "", 1)} {
		other.order(fhirOrder("ann", "3", ""), "If-Match: "+stale).is(412)
	}
	update := func(patient, number, id string, headers ...string) fhirReply {
		return b.call(http.MethodPut, "MedicationRequest/"+id, fhirOrder(patient, number, `,"note":[{"text":"n"}],"id":"`+id+`"`), headers...)
	}
	update("bob", "2", bobs.id(), "If-Match: "+bobs.etag).is(412, "a link or an undo")
	update("ann", "2", bobs.id()).is(422, "one patient for good")
	b.call(http.MethodPut, "MedicationRequest?identifier=urn:orders|2", fhirOrder("ann", "2", "")).is(422, "one patient for good")
	other.order(fhirOrder("ann", "3", ""), "If-Match: "+linked.etag).is(201)
	b.order(fhirOrder("bob", "4", ""), "If-Match: "+linked.etag).is(412, "came first")
	update("bob", "2", bobs.id(), "If-Match: "+b.call(http.MethodGet, "MedicationRequest/"+bobs.id(), "").etag).is(200)
	renamed := fhirOrder("ann", "2", "") // a resend, under the survivor
	b.order(renamed).is(409, "same identifiers")
	b.order(renamed, "If-None-Exist: identifier=urn:orders|2").is(200, bobs.id())
	filled := other.call(http.MethodPost, "MedicationDispense", dispense("first"), "Idempotency-Key: d1").is(201)
	b.call(http.MethodGet, "MedicationDispense?prescription="+bobs.id(), "").is(200, filled.id())
	page := regexp.MustCompile(`_page=([^&"\\]+)`).FindStringSubmatch(other.search("ann", "&_count=1").is(200).body)[1]
	other.search("ann", "&_count=1&_page="+page).is(200, `"total":3`)
	linked = other.search("ann", "")

	b.operate("unlink", "ann", "bob").is(200, "review both", `"unlinked at`)
	b.operate("unlink", "ann", "bob").is(200, "already unlinked")
	b.operate("link", "bob", "ann").is(409, "--again")
	other.search("ann", "&_count=1&_page="+page).is(410, "begin again")
	parted := other.search("ann", "").is(200, `"total":2`, anns.id())
	if alone := other.call(http.MethodGet, "Patient/SECRET-ann", "").is(200); strings.Contains(parted.body+alone.body, "SECRET-bob") {
		t.Errorf("after the undo, the search is %s, and the Patient %s", parted.body, alone.body)
	}
	b.search("bob", "").is(200, `"total":1`)
	other.order(fhirOrder("ann", "5", ""), "If-Match: "+linked.etag).is(412)
	other.order(fhirOrder("ann", "5", ""), "If-Match: "+parted.etag).is(201)
	b.order(renamed).is(503, "refused while its patient was linked") // or a copy would land after its 409
	b.order(renamed, "Idempotency-Key: new").is(201)
	other.call(http.MethodPost, "MedicationDispense", dispense("first"), "Idempotency-Key: d1").is(200, filled.id())
	other.call(http.MethodPost, "MedicationDispense", dispense("second")).is(422, "another patient's")
	withdrawn := strings.Replace(dispense("first"), `"completed"`, `"entered-in-error","id":"`+filled.id()+`"`, 1)
	other.call(http.MethodPut, "MedicationDispense/"+url.PathEscape(filled.id()), withdrawn).is(200)

	c.run("", "link SECRET-bob SECRET-ann --again"+byClerk).exits(cli.ExitDone)
	b.operate("unlink", "ann", "bob").is(409, "have been linked since")
	b.operate("unlink", "ann", "bob", "Idempotency-Key: second").is(200, `"unlinked at`)
}
