// Package bridge has what the HL7 and FHIR bridges must do alike: spell a patient's key, append on a condition, and keep notes.
package bridge

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"example.com/kestrel/ledger"
)

// A patient's key is the identifier as HL7v2 writes it, with escapes for the five delimiters.
var escapeDelimiters = strings.NewReplacer(`\`, `\E\`, "|", `\F\`, "^", `\S\`, "~", `\R\`, "&", `\T\`)

var unescapeDelimiters = strings.NewReplacer(`\E\`, `\`, `\F\`, "|", `\S\`, "^", `\R\`, "~", `\T\`, "&")

// Identifier undoes [Key].
func Identifier(key string) string { return unescapeDelimiters.Replace(key) }

// oneSpelling matches a value that HL7 has no other way to write. A key is compared by its bytes, so padding or \X39\ would make a second patient.
// Beyond ASCII there are characters that do not show, and several ways to write a letter.
var oneSpelling = regexp.MustCompile(`^([^[:^graph:]\\&]|\\[FSTRE]\\)+$`)

// Key returns the key of the patient with the given identifier, which has no escapes.
func Key(identifier string) (string, error) {
	key := escapeDelimiters.Replace(identifier)
	return key, CheckKey(key)
}

// CheckKey says what an identifier must be, if it cannot be a patient's key. The error reads on from the identifier's name.
func CheckKey(key string) error {
	switch {
	case len(key) > ledger.MaxStringBytes || !utf8.ValidString(key):
		return fmt.Errorf("must be at most %d bytes of UTF-8", ledger.MaxStringBytes)
	case !oneSpelling.MatchString(key):
		return errors.New("must be of ASCII, with no blank or subcomponent, and no escape but a delimiter's: it would not match the patient's other entries")
	}
	return nil
}
