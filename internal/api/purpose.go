package api

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/kestrel/ledger"
)

// CheckPurpose requires that a lookup names both a user and a purpose, as one line each, or neither.
func CheckPurpose(user, purpose string) error {
	line := func(s string) bool {
		return strings.TrimSpace(s) != "" && len(s) <= ledger.MaxStringBytes && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
	}
	if user+purpose == "" || line(user) && line(purpose) {
		return nil
	}
	return fmt.Errorf("give both a user and a purpose, each 1 to %d bytes of UTF-8 with no control character", ledger.MaxStringBytes)
}

// MarkPurpose is the purpose of the lookups by which a light node judges an old mark. Their user is the system that appends.
const MarkPurpose = "to judge the mark of a conditional append"
