package hl7

import (
	"bytes"
	"regexp"
	"strings"
)

// The standard ends a segment with a carriage return, and a line feed is then a field's text. Some senders end
// segments with line feeds, or with both. The header's own line end shows which a message does.

// orderSegments are the standard segments of the messages that the bridge takes.
const orderSegments = `(SFT|UAC|NTE|PID|PD1|PRT|ARV|PV[12]|IN[123]|GT1|AL1|ORC|TQ[12]|RX[ACDEGORV]|CDO|OBR|OBX|DG1|FT1|BLG|CTI)`

// otherSegments are the local segments, and the standard ones that senders add to an order.
const otherSegments = `(Z[A-Z0-9]{2}|EVN|ROL|NK1|CTD|IAM|ACC|DB1|DRG|PR1|PDA|UB[12]|SPM|RQ[D1]|OD[ST]|SG[HT]|GS[CPR]|OH[1-4]|ADD|MSA|ERR)`

var (
	// knownLine matches a line that is surely a segment, and doubtfulLine one that is not surely text.
	knownLine    = regexp.MustCompile(`^[ \t]*(` + orderSegments + `(\||$)|` + otherSegments + `\|)`)
	doubtfulLine = regexp.MustCompile(`^[ \t]*([A-Z][A-Z0-9]{2}[ \t]*(\||$)|$)`)
	// segmentLine matches a line that has the form of a segment.
	segmentLine = regexp.MustCompile(`^[ \t]*([A-Z][A-Z0-9]{2}\||` + orderSegments + `([\r\n]|$))`)
	// orderSegmentLine matches only a line that is most unlikely to be the end of a note, as "BID|" could be.
	orderSegmentLine = regexp.MustCompile(`^` + orderSegments + `\|`)
	// feedBeforeSegment matches a line feed that may be text, or may end a segment.
	feedBeforeSegment = regexp.MustCompile(`[^\r\n]\n+[ \t]*[A-Z][A-Z0-9]{2}\|`)
)

// endsLinesWithFeeds reports whether a line feed ends the first line.
func endsLinesWithFeeds(payload []byte) bool {
	end := bytes.IndexAny(payload, "\r\n")
	return end >= 0 && payload[end] == '\n'
}

// terminated reports whether a message's last segment has its line end.
func terminated(payload []byte) bool {
	text := bytes.TrimRight(payload, "\n")
	return bytes.HasSuffix(text, []byte("\r")) || len(text) < len(payload) && endsLinesWithFeeds(payload)
}

// mixesLineEnds reports whether a message whose segments end in carriage returns seems to have one that does not.
func mixesLineEnds(payload []byte) bool {
	return bytes.IndexByte(payload, '\n') >= 0 && !endsLinesWithFeeds(payload) && feedBeforeSegment.Match(payload)
}

// hasDoubtfulLine reports whether a message whose segments end in line feeds has a line that may be
// either a segment or the rest of a field, such as "ZPI", "BID|" or only blanks.
func hasDoubtfulLine(payload []byte) bool {
	if !endsLinesWithFeeds(payload) {
		return false
	}
	for part := range bytes.SplitSeq(payload, []byte("\r")) {
		_, rest, _ := bytes.Cut(bytes.TrimLeft(part, "\n"), []byte("\n")) // a carriage return surely ends a segment
		for line := range bytes.SplitSeq(rest, []byte("\n")) {
			if len(line) > 0 && doubtfulLine.Match(line) && !knownLine.Match(line) {
				return true
			}
		}
	}
	return false
}

// withCarriageReturns makes each segment's line end one carriage return, and keeps the line feeds that are text.
// The bridge takes no message that mixes line ends, but the log may hold one, and a listener must see its order.
func withCarriageReturns(message string) string {
	feeds := endsLinesWithFeeds([]byte(message))
	nextSegment := orderSegmentLine
	if feeds {
		nextSegment = segmentLine
	}
	var text strings.Builder
	text.Grow(len(message))
	for {
		at := strings.IndexAny(message, "\r\n")
		if at < 0 {
			return text.String() + message
		}
		rest := strings.TrimLeft(message[at:], "\r\n")
		lineEnd := message[at : len(message)-len(rest)]
		lastFeeds, _, hasReturn := strings.Cut(lineEnd, "\r")
		switch {
		case hasReturn && !feeds:
			lineEnd = lastFeeds + "\r" // a field may end in line feeds
		case hasReturn, rest == "", nextSegment.MatchString(rest):
			lineEnd = "\r"
		}
		text.WriteString(message[:at])
		text.WriteString(lineEnd)
		message = rest
	}
}
