package hl7

import (
	"bytes"
	"regexp"
	"strings"
)

// Text returns a message in UTF-8, with its own delimiters and escapes.
func Text(payload []byte) string {
	header := payload
	if end := bytes.IndexAny(payload, "\r\n"); end > 0 {
		header = payload[:end]
	}
	return split(string(header)).textReader().decode(string(payload))
}

// A textReader makes UTF-8 of a message's values, by MSH-18.
type textReader struct{ decode func(string) string }

func (m message) textReader() textReader {
	name := strings.ToUpper(strings.TrimSpace(piece(m.header(mshCharset), "~", 0)))
	charset := overlappingCharset(unmask(m[0]))
	if part, isLatin := strings.CutPrefix(name, "8859/"); isLatin {
		name = "iso-8859-" + part
	}
	if charset == nil && name != "ASCII" { // which the web takes for Windows-1252
		charset = charsetNamed(name)
	}
	return textReader{func(text string) string {
		if charset != nil && !isASCII(text) {
			text, _ = charset.NewDecoder().String(text) // it replaces what it cannot decode
		}
		return strings.ToValidUTF8(strings.Clone(text), "\ufffd")
	}}
}

func (r textReader) component(field string, i int) string {
	if value := component(field, i); value != "" {
		return r.decode(unmask(value))
	}
	return ""
}

// concept returns the words of a coded field, or else its code.
func (r textReader) concept(field string) string {
	const code, text, otherCode, otherText, original = 0, 1, 3, 4, 8
	if field == "" { // as most are
		return ""
	}
	for _, i := range []int{text, original, otherText, code, otherCode} {
		if words := r.component(field, i); words != "" {
			return words
		}
	}
	return ""
}

var uriForm = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:[[:graph:]]+$`)

// assigner returns the URI of an order number's assigner, if that has a universal id.
func (r textReader) assigner(number string) string {
	id, kind := r.component(number, 2), r.component(number, 3)
	switch {
	case oidForm.MatchString(id):
		return "urn:oid:" + id
	case (kind == "UUID" || kind == "GUID") && uriForm.MatchString("urn:"+id):
		return "urn:uuid:" + strings.ToLower(id)
	case uriForm.MatchString(id):
		return id
	}
	return ""
}
