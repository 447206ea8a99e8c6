package cli

import (
	"regexp"
	"strings"
)

var (
	// userAndPassword finds USER:PASSWORD@ in an argument. The password runs to the last @, since people leave its special characters unescaped.
	userAndPassword = regexp.MustCompile(`(?:^|//|=)[^/:=?]*:((?:[^/]|/[^/]).*)@`)
	// lostInEra is the one setting of an address that rightly has an @.
	lostInEra = regexp.MustCompile(`[?&]lost=\d+-\d+@\d+`)
)

// HidePasswords returns a message without the password of any address among some arguments. Messages end up in logs and reports.
func HidePasswords(message string, args ...string) string {
	for _, arg := range args {
		if found := userAndPassword.FindStringSubmatch(lostInEra.ReplaceAllString(arg, "")); found != nil {
			message = strings.ReplaceAll(message, ":"+found[1]+"@", ":***@")
		}
	}
	return message
}
