package r4

import (
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

type primitive struct {
	valid func(any) bool
	looks string // ends the sentence "it must be"
}

const (
	clockForm = `([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?`
	zoneForm  = `(Z|[+-]((0\d|1[0-3]):[0-5]\d|14:00))`
)

var (
	anyText = &primitive{text(func(s string) bool { return strings.TrimSpace(s) != "" }), "a string that is not blank"}
	anyURI  = &primitive{text(func(s string) bool { return s != "" && !strings.ContainsAny(s, " \t\r\n") }), "a URI, with no blank"}
)

var primitives = map[string]*primitive{
	"string": anyText, "markdown": anyText, "uri": anyURI, "url": anyURI, "canonical": anyURI,

	"boolean":      {is[bool], "true or false, with no quotes"},
	"decimal":      {is[jsontext.Value], "a number, with no quotes"},
	"integer":      {wholeFrom(math.MinInt32), "a whole number of 32 bits, with no quotes"},
	"unsignedInt":  {wholeFrom(0), "a whole number from 0 to 2147483647, with no quotes"},
	"positiveInt":  {wholeFrom(1), "a whole number from 1 to 2147483647, with no quotes"},
	"code":         {text(func(s string) bool { return s != "" && s == strings.TrimSpace(s) }), "words with single blanks between"},
	"id":           {text(matches(`[A-Za-z0-9.-]{1,64}`)), "a string of 1 to 64 letters, digits, dots and hyphens"},
	"oid":          {text(matches(`urn:oid:[0-2](\.(0|[1-9]\d*))+`)), "like urn:oid:1.2.3"},
	"uuid":         {text(matches(`urn:uuid:[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)), "urn:uuid: and a UUID in lower case"},
	"time":         {text(matches(clockForm)), "like 12:00:00"},
	"date":         {dated(`\d{4}(-\d\d){0,2}`), "a date like 2027-01-04"},
	"dateTime":     {dated(`\d{4}(-\d\d(-\d\d(T` + clockForm + zoneForm + `)?)?)?`), "a date, or a time with seconds and a zone, like 2027-01-04T12:00:00Z"},
	"instant":      {dated(`\d{4}-\d\d-\d\dT` + clockForm + zoneForm), "a time with seconds and a zone, like 2027-01-04T12:00:00Z"},
	"base64Binary": {text(isBase64), "base64"},
	"xhtml":        {text(isNarrative), "one div in the XHTML namespace, with only basic formatting and no script"},
}

var (
	yearZero = regexp.MustCompile(`^0000`)
	// onlyStored matches the values of a type that [primitives] passes, and the standard does not.
	onlyStored = map[string]*regexp.Regexp{"date": yearZero, "dateTime": yearZero, "instant": yearZero, "code": regexp.MustCompile(`\s\s`)}
)

func isOnlyStored(typeName string, value any) bool {
	s, _ := value.(string)
	pattern := onlyStored[typeName]
	return pattern != nil && pattern.MatchString(s)
}

func is[T any](value any) bool {
	_, ok := value.(T)
	return ok
}

func text(valid func(string) bool) func(any) bool {
	return func(value any) bool {
		s, ok := value.(string)
		return ok && valid(s)
	}
}

func matches(pattern string) func(string) bool {
	return regexp.MustCompile("^" + pattern + "$").MatchString
}

func wholeFrom(least int64) func(any) bool {
	return func(value any) bool {
		digits, _ := value.(jsontext.Value)
		n, err := strconv.ParseInt(string(digits), 10, 32)
		return err == nil && n >= least
	}
}

// dated also requires a day that the calendar has.
func dated(pattern string) func(any) bool {
	hasForm := matches(pattern)
	return text(func(s string) bool {
		n := min(len(s), len(time.DateOnly))
		_, err := time.Parse(time.DateOnly[:n], s[:n])
		return err == nil && hasForm(s)
	})
}

func isBase64(s string) bool {
	data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(s), ""))
	return err == nil && len(data) > 0
}

// narrativeTags are those of the standard's rule txt-1.
var narrativeTags = strings.Fields(`a abbr acronym address area b bdo big blockquote br caption cite code col colgroup dd dfn div dl dt em
	h1 h2 h3 h4 h5 h6 hr i img kbd li map ol p pre q samp small span strong sub sup table tbody td tfoot th thead tr tt ul var`)

var (
	// hidingMarkup ends sooner for a browser than for an XML parser.
	hidingMarkup = regexp.MustCompile(`<\?|<![^-]|<!---?>`)
	scriptURL    = regexp.MustCompile(`(?i)^(java|vb)script:`)
)

func isNarrative(s string) bool {
	decoder := xml.NewDecoder(strings.NewReader(s))
	depth, roots := 0, 0
	for {
		token, err := decoder.Token()
		if err != nil {
			return errors.Is(err, io.EOF) && roots == 1 && !hidingMarkup.MatchString(s)
		}
		switch token := token.(type) {
		case xml.StartElement:
			if !isFormatting(token) || depth == 0 && token.Name.Local != "div" {
				return false
			}
			if depth == 0 {
				roots++
			}
			depth++
		case xml.EndElement:
			depth--
		}
	}
}

func isFormatting(tag xml.StartElement) bool {
	isScript := func(a xml.Attr) bool {
		return strings.HasPrefix(strings.ToLower(a.Name.Local), "on") || scriptURL.MatchString(strings.Join(strings.Fields(a.Value), ""))
	}
	return tag.Name.Space == "http://www.w3.org/1999/xhtml" &&
		slices.Contains(narrativeTags, tag.Name.Local) &&
		!slices.ContainsFunc(tag.Attr, isScript)
}
