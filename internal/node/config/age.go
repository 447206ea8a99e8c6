package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// An Age is a duration that may also be written in whole days, like 30d. It serves as a setting and as a command's flag.
type Age time.Duration

// Set parses an age.
func (a *Age) Set(text string) error {
	d, err := time.ParseDuration(text)
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		d = time.Duration(days) * 24 * time.Hour
	}
	if err != nil {
		return fmt.Errorf("%q is not an age: give a unit, as in 30d or 12h", text)
	}
	*a = Age(d)
	return nil
}

// String gives no age as "0", which a command's help knows not to show as a default.
func (a Age) String() string {
	if a == 0 {
		return "0"
	}
	return time.Duration(a).String()
}

// Type names the value in a command's help.
func (*Age) Type() string { return "age" }

// UnmarshalText parses an age in a file.
func (a *Age) UnmarshalText(text []byte) error { return a.Set(string(text)) }

// MarshalText writes an age in a file.
func (a Age) MarshalText() ([]byte, error) { return []byte(time.Duration(a).String()), nil }
