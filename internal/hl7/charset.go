package hl7

import (
	"bytes"
	"errors"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

// In some character sets, a byte of a longer character can be a delimiter's: Big5's word for "hospital" ends in the byte of "|".
// A parsed message has each such byte masked, so that its fields can be cut as in ASCII. The text is never converted,
// since that would lose the characters that a hospital has defined for its patients' names.

// byteOrderMark is what Windows programs put before UTF-8. It is no part of the text.
const byteOrderMark = "\ufeff"

// overlapping lists the character sets that need masks.
var overlapping = []encoding.Encoding{traditionalchinese.Big5, simplifiedchinese.GB18030, japanese.ShiftJIS, japanese.ISO2022JP}

// A mask begins with 0x1C, which no message may hold.
var (
	mask   = strings.NewReplacer("|", "\x1cF", "^", "\x1cS", "~", "\x1cR", `\`, "\x1cE", "&", "\x1cT").Replace
	unmask = strings.NewReplacer("\x1cF", "|", "\x1cS", "^", "\x1cR", "~", "\x1cE", `\`, "\x1cT", "&").Replace
)

// charsetNamed takes a name from HL7's table 0211, or a usual one such as Shift_JIS, which that table lacks.
func charsetNamed(name string) encoding.Encoding {
	switch strings.ToUpper(strings.TrimSpace(name)) {
	case "BIG-5", "CP950":
		return traditionalchinese.Big5
	case "GB 18030-2000", "GB 18030", "CP936":
		return simplifiedchinese.GB18030
	case "CP932", "SHIFT JIS":
		return japanese.ShiftJIS
	case "ISO IR87", "ISO IR159", "JAS2020", "JIS X 0202":
		return japanese.ISO2022JP
	}
	charset, _ := htmlindex.Get(name) // any other name needs no mask
	if charset == simplifiedchinese.GBK {
		return simplifiedchinese.GB18030
	}
	return charset
}

// overlappingCharset returns the character set that an MSH segment names, if it is one that needs masks.
// The fields before MSH-18 are in that character set too, so each candidate must find its own name.
func overlappingCharset(header string) encoding.Encoding {
	if !strings.HasPrefix(header, "MSH") || strings.Count(header, "|") < mshCharset-1 {
		return nil
	}
	for _, charset := range overlapping {
		for name := range strings.SplitSeq(message{masked(header, charset)}.header(mshCharset), "~") {
			if charsetNamed(name) == charset {
				return charset
			}
		}
	}
	return nil
}

// masked gives the decoder one more byte at a time, and masks the bytes that it does not turn into delimiters.
func masked(segment string, charset encoding.Encoding) string {
	if charset == nil || isASCII(segment) {
		return segment
	}
	var text strings.Builder
	var decoded [8 * utf8.UTFMax]byte
	decoder, source := charset.NewDecoder(), []byte(segment)
	for start, end := 0, 1; end <= len(source); end++ {
		written, read, _ := decoder.Transform(decoded[:], source[start:end], end == len(source)) // it fails only for want of the next byte
		character := segment[start : start+read]
		if !bytes.ContainsAny(decoded[:written], delimiters) {
			character = mask(character)
		}
		text.WriteString(character)
		start += read
	}
	return text.String()
}

// isASCII is false of ISO 2022 text too, whose characters are ASCII bytes after an escape.
func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf || r == '\x1b' })
}

// shiftsOut reports whether a message is in ISO 2022's Korean or Chinese form, for which there is no decoder.
func shiftsOut(payload []byte) bool {
	return bytes.Contains(payload, []byte("\x1b$")) && bytes.Contains(payload, []byte("\x0e"))
}

var errWide = errors.New("the message is in UTF-16 or UTF-32, whose characters can hold MLLP's framing bytes: send UTF-8, with UNICODE UTF-8 in MSH-18")

var wideCharsets = []encoding.Encoding{
	unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	utf32.UTF32(utf32.LittleEndian, utf32.UseBOM), utf32.UTF32(utf32.BigEndian, utf32.UseBOM),
}

// wideHeader returns what an acknowledgement quotes of a message in UTF-16 or UTF-32, in UTF-8. For any other it returns nil.
func wideHeader(data []byte) message {
	const firstCharacters, headerBytes = 8, 4096
	if bytes.IndexByte(data[:min(len(data), firstCharacters)], 0) < 0 {
		return nil
	}
	for _, charset := range wideCharsets {
		text, _ := charset.NewDecoder().String(string(data[:min(len(data), headerBytes)])) // it replaces what it cannot decode
		if strings.HasPrefix(text, "MSH|") {
			header := piece(strings.Map(endAtControl, text), "\r", 0)
			fields := make([]string, mshCharset)
			copy(fields, strings.Split(header, "|"))
			fields[mshCharset-1] = "UNICODE UTF-8"
			return message{strings.Join(fields, "|")}
		}
	}
	return nil
}

func endAtControl(r rune) rune {
	if r < ' ' {
		return '\r'
	}
	return r
}
