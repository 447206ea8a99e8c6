package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
)

// A Size is a number of bytes, written like 256MiB or 1.5GB. It serves as a
// setting and as a command's flag.
type Size int64

// Largest first, so that String picks the shortest form.
var units = []struct {
	name  string
	bytes Size
}{
	{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
	{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"KB", 1e3},
	{"T", 1 << 40}, {"G", 1 << 30}, {"M", 1 << 20}, {"K", 1 << 10}, {"B", 1}, {"", 1},
}

// Set parses a size.
func (s *Size) Set(text string) error {
	digits := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	if unit := text[len(digits):]; err == nil && strings.HasSuffix(unit, "b") && unit != strings.ToLower(unit) {
		return fmt.Errorf("%q is in bits: give it in bytes, with a capital B, as in 256MiB or 1GB", text)
	}
	for _, unit := range units {
		bytes := math.Round(number * float64(unit.bytes))
		if err == nil && strings.EqualFold(text[len(digits):], unit.name) && bytes >= 0 && bytes < math.MaxInt64 {
			*s = Size(bytes)
			return nil
		}
	}
	return fmt.Errorf("%q is not a size, such as 256MiB or 1GB", text)
}

func (s Size) String() string {
	for _, unit := range units {
		if s != 0 && s%unit.bytes == 0 {
			return fmt.Sprintf("%d%s", s/unit.bytes, unit.name)
		}
	}
	return "0"
}

// Type names the value in a command's help.
func (*Size) Type() string { return "size" }

// UnmarshalText parses a size in a file.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// A Rate is a link's bytes a second. Links are sold in bits, so its unit must leave no doubt.
type Rate Size

func (r Rate) String() string { return Size(r).String() }

// UnmarshalText parses a rate in a file.
func (r *Rate) UnmarshalText(text []byte) error {
	if unit := strings.TrimLeftFunc(string(text), func(c rune) bool { return !unicode.IsLetter(c) }); unit != "" && !strings.HasSuffix(unit, "B") {
		return fmt.Errorf(`%q may be in bits: give bytes a second, with a capital B, as in "280MiB" for 2.5 Gbit/s`, text)
	}
	return (*Size)(r).Set(string(text))
}
