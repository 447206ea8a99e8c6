package hl7

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/ledger"
)

// Fields of the MSH segment.
const (
	mshSendingApplication, mshSendingFacility     = 3, 4
	mshReceivingApplication, mshReceivingFacility = 5, 6
	mshTime, mshType, mshControlID                = 7, 9, 10
	mshProcessingID, mshVersion                   = 11, 12
	mshSequence, mshContinuation                  = 13, 14
	mshAcceptAck, mshApplicationAck               = 15, 16
	mshCharset, mshCharsetSwitching               = 18, 20
)

// delimiters follow the name of a header segment. Only the standard ones are taken.
const delimiters = `|^~\&`

const timeLayout = "20060102150405-0700"

// A message is the segments of an HL7v2 message, with its MSH first. Nothing in it is unescaped.
// It may hold masks, so text that is taken from it goes through unmask.
type message []string

// parse returns, with an error, as much of the message as an acknowledgement may safely quote.
func parse(data []byte) (message, error) {
	if header := wideHeader(data); header != nil {
		return header, errWide
	}
	text := string(data)
	if !strings.HasPrefix(text, "MSH"+delimiters) {
		return nil, errors.New("the message must begin with an MSH segment that has the standard delimiters")
	}
	stray := strings.IndexAny(text, "\x0b\x1c")
	if stray >= 0 {
		return split(text[:stray]), fmt.Errorf("the message holds an MLLP framing byte (0x0B or 0x1C) at offset %d: remove or escape it", stray)
	}
	m := split(text)
	if m[1:].has("MSH", data) {
		return m, errors.New("a frame must hold one message, and this has a second MSH segment")
	}
	return m, nil
}

var errHiddenHeader = errors.New("it has the encoding characters elsewhere than in a header at the start of a line: escape them, or move the header")

// hidesHeader reports whether a part has the encoding characters after its own header's. No well-formed field has them.
// It is no rule of parse, since the log may hold such messages from earlier releases, and they must still be delivered.
func hidesHeader(part []byte) bool {
	return bytes.Contains(part[min(len(part), len("MSH|^")):], []byte(delimiters[len("|"):]))
}

var (
	headerLike = regexp.MustCompile(`MSH([[:punct:]]{4})`)
	// indentedStart matches a segment that begins a message or names a patient, and that only some listeners would take for one.
	indentedStart = regexp.MustCompile(`[\r\n](?:[ \t\x00]|\x{feff})+(?:MSH|PID)\|`)
)

// hidesMessage reports whether a message may hold another that parse does not see.
// A header's delimiters all differ, which tells it from a facility that is called MSH.
func hidesMessage(payload []byte) bool {
	rest := payload[len("MSH"):]
	isHeader := func(found [][]byte) bool {
		return len(slices.Compact(slices.Sorted(slices.Values(found[1])))) == len(found[1])
	}
	if !bytes.Contains(rest, []byte("MSH")) && bytes.Count(rest, []byte("PID|")) < 2 { // which spares most messages the patterns
		return false
	}
	return indentedStart.Match(rest) || slices.ContainsFunc(headerLike.FindAllSubmatch(rest, -1), isHeader)
}

func split(text string) message {
	m := message(strings.FieldsFunc(text, func(r rune) bool { return r == '\r' || r == '\n' }))
	if len(m) > 0 {
		m.maskFor(m[0])
	}
	return m
}

// maskFor masks segments for the character set that an unmasked MSH segment names.
func (m message) maskFor(header string) {
	charset := overlappingCharset(header)
	for i := range m {
		m[i] = masked(m[i], charset)
	}
}

// piece returns the part of text with the given index, or "".
func piece(text, separator string, index int) string {
	for part := range strings.SplitSeq(text, separator) {
		index--
		if index < 0 {
			return part
		}
	}
	return ""
}

// header returns a field of the MSH segment, whose first field is the separator itself.
func (m message) header(field int) string {
	if len(m) == 0 {
		return ""
	}
	return piece(m[0], "|", field-1)
}

func (m message) segments(name string) (found []string) {
	for _, segment := range m {
		if piece(segment, "|", 0) == name {
			found = append(found, segment)
		}
	}
	return found
}

// has reports whether a segment after the header has the name. A note's line that is only the name is none, though split cuts there.
func (m message) has(name string, payload []byte) bool {
	found := m.segments(name)
	if len(found) == 0 {
		return false
	}
	return slices.ContainsFunc(found, func(segment string) bool { return segment != name }) ||
		slices.Contains(strings.Split(withCarriageReturns(string(payload)), "\r"), name)
}

func (m message) code() string    { return piece(m.header(mshType), "^", 0) }
func (m message) trigger() string { return piece(m.header(mshType), "^", 1) }

var typeForm = regexp.MustCompile(`^[A-Z][A-Z0-9]{2}(\^[A-Z0-9]{3}(\^[A-Z0-9_]+)?)?$`)

// ValidType reports whether text has the form of MSH-9: "RDE", "RDE^O11" or "RDE^O11^RDE_O11".
func ValidType(text string) bool { return typeForm.MatchString(text) }

var segmentNameForm = regexp.MustCompile(`^[A-Z][A-Z0-9]{2}$`)

// ValidSegmentName reports whether text has the form of a segment's name, such as "RXR".
func ValidSegmentName(text string) bool { return segmentNameForm.MatchString(text) }

// isOfType ignores the third component, the structure, which follows from the other two and which older senders leave out.
func (m message) isOfType(want string) bool {
	trigger := piece(want, "^", 1)
	return m.code() == piece(want, "^", 0) && (trigger == "" || trigger == m.trigger())
}

func (m message) processing() string { return piece(m.header(mshProcessingID), "^", 0) }

// training reports whether the message is for training or debugging, and so is about no real order.
func (m message) training() bool { return m.processing() == "T" || m.processing() == "D" }

// fragment reports whether the message is one part of a longer one.
func (m message) fragment(payload []byte) bool {
	return m.header(mshContinuation) != "" || m.has("DSC", payload)
}

func (m message) id() [3]string {
	return [3]string{m.header(mshSendingApplication), m.header(mshSendingFacility), m.header(mshControlID)}
}

func (m message) same(other message) bool { return slices.Equal(m.unstamped(), other.unstamped()) }

// unstamped empties MSH-7, because some engines stamp a message again when they resend it.
func (m message) unstamped() message {
	if len(m) == 0 {
		return m
	}
	fields := strings.Split(m[0], "|")
	if len(fields) >= mshTime {
		fields[mshTime-1] = ""
	}
	return append(message{strings.Join(fields, "|")}, m[1:]...)
}

// patient returns the identifier in PID-3 that the authority assigned, or with no authority the first.
// If a type is given, it passes over identifiers of any other.
// An expired identifier counts: it may have open orders, and an append cannot be conditional on a second key.
func (m message) patient(authority, identifierType string) (string, error) {
	var ids []string
	unnamed := false // a PID has none of the wanted identifiers
	for _, pid := range m.segments("PID") {
		if pid == "PID" { // it names nobody, and may be a note's line
			continue
		}
		var chosen []string
		for identifier := range strings.SplitSeq(piece(pid, "|", 3), "~") {
			if identifierType != "" && identifierType != piece(identifier, "^", 4) {
				continue
			}
			assigner := piece(identifier, "^", 3)
			if authority == "" {
				chosen = append(chosen, identifier)
				break
			} else if authority == unmask(piece(assigner, "&", 0)) || authority == piece(assigner, "&", 1) {
				chosen = append(chosen, identifier)
			}
		}
		unnamed = unnamed || len(chosen) == 0
		for _, identifier := range unlessAll(chosen, isBlank) {
			ids = append(ids, piece(identifier, "^", 0))
		}
	}
	ids = slices.Compact(ids)
	switch {
	case len(ids) > 1 && identifierType == "":
		return "", errors.New("PID-3 names more than one patient: if they are one patient's numbers of several types, start the bridge with --identifier-type. " +
			"If one has expired, cancel any open orders under it alone, and then leave it out")
	case len(ids) > 1, len(ids) == 1 && unnamed:
		return "", errors.New("PID-3 names more than one patient")
	case len(ids) == 0 && identifierType != "":
		return "", fmt.Errorf("PID-3 has no patient identifier whose type is %s and whose assigning authority is %s", identifierType, cmp.Or(authority, "any"))
	case len(ids) == 0 && authority != "":
		return "", fmt.Errorf("PID-3 has no patient identifier whose assigning authority is %s", authority)
	case len(ids) == 0 || ids[0] == "" || ids[0] == `""`:
		return "", errors.New("PID-3 has no patient identifier")
	}
	if err := bridge.CheckKey(ids[0]); err != nil {
		return "", fmt.Errorf("the identifier in PID-3 %w", err)
	}
	return ids[0], nil
}

// unlessAll leaves out the identifiers of some kind, if there are others.
func unlessAll(identifiers []string, unwanted func(string) bool) []string {
	if others := slices.DeleteFunc(slices.Clone(identifiers), unwanted); len(others) > 0 {
		return others
	}
	return identifiers
}

func isBlank(identifier string) bool { return component(identifier, 0) == "" }

// Error codes, from HL7's table 0357.
const (
	codeSegment    = "100^Segment sequence error"
	codeMissing    = "101^Required field missing"
	codeDataType   = "102^Data type error"
	codeType       = "200^Unsupported message type"
	codeProcessing = "202^Unsupported processing id"
	codeDuplicate  = "205^Duplicate key identifier"
	codeLocked     = "206^Application record locked"
	codeInternal   = "207^Application internal error"
)

// An answer is what an acknowledgement says.
type answer struct {
	status  string // AA, AE or AR
	code    string
	text    string // never quotes the message
	segment string // a last segment, if any
}

func (a answer) unsettled() bool { return a.status == "AR" }

func refuse(code, format string, args ...any) answer {
	return answer{status: "AE", code: code, text: fmt.Sprintf(format, args...)}
}

func sendAgain(why string) answer {
	return answer{status: "AR", code: codeInternal, text: "send the same message again: " + why}
}

var escape = strings.NewReplacer(`\`, `\E\`, "|", `\F\`, "^", `\S\`, "~", `\R\`, "&", `\T\`, "\r", " ", "\n", " ", "\x0b", " ", "\x1c", " ").Replace

// placeSegment says where an entry is: its position, the mark just after it, and its hospital.
func placeSegment(name string, era uint64, position ledger.Position, origin string) string {
	return fmt.Sprintf("%s|%d|%v|%s", name, position, ledger.Mark{Era: era, Position: position + 1}, escape(origin))
}

// ack returns the acknowledgement of m, which may be nil.
func (m message) ack(a answer) string {
	processing := m.header(mshProcessingID)
	version := m.header(mshVersion)
	if version == "" {
		processing = "P"
		version = "2.5"
	}
	text := strings.Join([]string{
		m.replyHeader("MSH"), "", "ACK^" + m.trigger() + "^ACK", newControlID(), processing, version,
	}, "|")
	if charset := m.header(mshCharset); charset != "" { // it quotes the sender's bytes
		text += strings.Repeat("|", mshCharset-mshVersion) + charset + strings.TrimRight("||"+m.header(mshCharsetSwitching), "|")
	}
	text += fmt.Sprintf("\rMSA|%s|%s|%s\r", a.status, m.header(mshControlID), escape(a.text))
	if a.code != "" {
		text += fmt.Sprintf("ERR|||%s^HL70357|E||||%s\r", a.code, escape(a.text))
	}
	if a.segment != "" {
		text += a.segment + "\r"
	}
	return unmask(text)
}

// replyHeader returns the first seven fields of the header that answers m's. MSH, BHS and FHS all begin alike.
func (m message) replyHeader(name string) string {
	return strings.Join([]string{
		name + delimiters,
		m.header(mshReceivingApplication), m.header(mshReceivingFacility),
		m.header(mshSendingApplication), m.header(mshSendingFacility),
		time.Now().Format(timeLayout),
	}, "|")
}

func newControlID() string { return rand.Text()[:controlIDLetters] }
