package auditpage

import (
	"fmt"
	"html/template"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// Of a long text, the page shows up to shownBytes, from leadBytes before the first difference.
	shownBytes = 2000
	leadBytes  = 400
	// wordBytes is how far a mark is widened, to take in the whole of a word or a number.
	wordBytes = 16
)

// visible returns users' text as HTML. Whatever is not UTF-8, draws nothing, or could reorder the text around it is shown by its code.
func visible(text string) template.HTML {
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case r == utf8.RuneError && size == 1:
			fmt.Fprintf(&out, `<span class="code">%02X</span>`, text[0])
		case r == '\n':
			out.WriteString(`<span class="code">LF</span><br>`)
		case r == '\r' && strings.HasPrefix(text, "\r\n"):
			out.WriteString(`<span class="code">CR</span>`)
		case r == '\r': // which ends a segment of HL7
			out.WriteString(`<span class="code">CR</span><br>`)
		case !unicode.IsPrint(r), unicode.In(r, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			fmt.Fprintf(&out, `<span class="code">%U</span>`, r)
		default:
			out.WriteString(template.HTMLEscapeString(text[:size]))
		}
		text = text[size:]
	}
	return template.HTML(out.String()) //nolint:gosec // all of the text has been escaped
}

// contrast returns a text as HTML, with a mark from where it first differs from another to where it last does.
func contrast(text, other string) template.HTML {
	from, to := differing(text, other)
	low, high := 0, len(text)
	if high > shownBytes {
		low = runeStart(text, max(0, from-leadBytes))
		high = runeStart(text, min(high, low+shownBytes))
	}
	to = min(to, high)
	out := leftOut(low) + visible(text[low:from])
	if from < to {
		out += "<mark>" + visible(text[from:to]) + "</mark>"
	}
	return out + visible(text[to:high]) + leftOut(len(text)-high)
}

// differing returns the part of a text that lies between the start and the end that it shares with another.
func differing(text, other string) (from, to int) {
	if text == other {
		return 0, 0
	}
	shorter := min(len(text), len(other))
	for from < shorter && text[from] == other[from] {
		from++
	}
	shared := 0
	for shared < shorter-from && text[len(text)-1-shared] == other[len(other)-1-shared] {
		shared++
	}
	to = len(text) - shared
	for limit := max(0, from-wordBytes); from > limit && inWord(text[from-1]); {
		from--
	}
	for limit := min(len(text), to+wordBytes); to < limit && inWord(text[to]); {
		to++
	}
	return runeStart(text, from), runeStart(text, to)
}

func inWord(b byte) bool {
	return b >= utf8.RuneSelf || b == '.' || unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b))
}

// runeStart moves an offset back to the start of its character.
func runeStart(text string, at int) int {
	for i := at; i < len(text) && i >= max(0, at-utf8.UTFMax+1); i-- {
		if utf8.RuneStart(text[i]) {
			return i
		}
	}
	return at
}

func leftOut(bytes int) template.HTML {
	if bytes == 0 {
		return ""
	}
	return template.HTML(fmt.Sprintf(`<span class="code">%d bytes not shown</span>`, bytes)) //nolint:gosec // a number
}
