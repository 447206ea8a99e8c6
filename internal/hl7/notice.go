package hl7

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"example.com/kestrel/client"
)

// A FHIR resource may order or cancel a drug, and a listener must not miss that. It is not translated, since a dose that is mapped
// wrongly does more harm than one that a pharmacist must read. It is delivered as a document for the patient's chart (MDM^T02).

// maxQuotedBytes keeps a notice within a frame, though escapes can triple the resource.
const maxQuotedBytes = maxMessageBytes / 4

var (
	resourceTypeForm = regexp.MustCompile(`^[A-Z][A-Za-z]{1,63}$`)
	oidForm          = regexp.MustCompile(`^[0-2](\.\d+)+$`)
)

// noticeHeader is what a filter sees of every notice.
var noticeHeader = message{"MSH" + delimiters + "|||||||MDM^T02"}

func isNotice(m message) bool {
	return m.header(mshSendingApplication) == "KESTREL" && m.isOfType("MDM^T02")
}

// notice returns the message that stands for an entry, or nil unless that is a FHIR resource under a patient's key.
func (out Outbound) notice(e *client.Entry) []byte {
	payload := bytes.TrimPrefix(e.Payload, []byte(byteOrderMark))
	var resource struct{ ResourceType, ID, Status string }
	if !bytes.Contains(payload, []byte(`"resourceType"`)) || !isPatientKey(e.Key) || json.Unmarshal(payload, &resource) != nil {
		return nil
	}
	kind := resource.ResourceType
	if !resourceTypeForm.MatchString(kind) {
		return nil
	}
	quoted := bytes.NewBufferString("It is too large to quote: read it with kestrel lookup.")
	if len(payload) <= maxQuotedBytes {
		quoted.Reset()
		_ = json.Compact(quoted, payload) // it is valid, and so has no framing byte
	}
	summary := fmt.Sprintf("%+q has written the FHIR %s %+.64q, with the status %+.64q. It may order, change or cancel a drug: have a pharmacist read it.",
		e.Origin, kind, resource.ID, cmp.Or(resource.Status, "unknown"))
	at := e.Time.UTC().Format(timeLayout)
	return []byte(strings.Join([]string{
		"MSH" + delimiters + "|KESTREL|" + escape(e.Origin) + "|||" + at + "||MDM^T02^MDM_T02||P|2.5||||||UNICODE UTF-8",
		"EVN|T02|" + at,
		"PID|1||" + out.identifier(e.Key),
		"PV1|1|U",
		"TXA|1|FHIR|TEXT|||||||||" + deliveryID(e) + "|||||DO",
		"OBX|1|TX|SUMMARY^Summary^L||" + escape(summary) + "||||||F",
		"OBX|2|TX|" + kind + "^FHIR resource^L||" + escape(strings.ToValidUTF8(quoted.String(), "\ufffd")) + "||||||F",
		"",
	}, "\r"))
}

// identifier spells a patient's key as PID-3 has it.
func (out Outbound) identifier(key string) string {
	assigner := out.Authority
	if oidForm.MatchString(assigner) {
		assigner = "&" + assigner + "&ISO"
	}
	return strings.TrimRight(key+"^^^"+assigner+"^"+out.IdentifierType, "^")
}
