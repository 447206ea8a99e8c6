package disclosure

import (
	"encoding/hex"
	"time"
)

// A Line is like events of one second, as the export has them in JSON. docs/operate/monitoring.md has the fields.
type Line struct {
	Time time.Time `json:"time"` // of the first
	Node string    `json:"node"`
	subject
	Next  uint64 `json:"next"`
	Count uint64 `json:"count"`
}

// A subject is what like events share.
type subject struct {
	Hospital string `json:"hospital"`
	Name     string `json:"name"`
	Via      string `json:"via,omitempty"`
	Action   Action `json:"action"`
	Call     string `json:"call,omitempty"`
	Address  string `json:"address,omitempty"`
	Key      string `json:"key,omitempty"`
	KeyHash  string `json:"key_hash,omitempty"` // in place of the key, in a line that is made from a batch alone
	Origin   string `json:"origin,omitempty"`
	From     uint64 `json:"from"`
	Summed   bool   `json:"summed,omitempty"` // there were too many to keep apart, so the call and the address are left out
	User     string `json:"user,omitempty"`
	Purpose  string `json:"purpose,omitempty"`
}

// A Source is what a node knows of an answer beyond its signed event.
type Source struct {
	Payer Payer
	// The rest is for the export. An event with no Call has no line: another event of the same answer has.
	Call, Address, Key string
	From, Next         uint64 // as the caller asked, and was told
}

// payerOnly returns the source for a further event of the same answer.
func (s *Source) payerOnly() *Source {
	if s == nil {
		return nil
	}
	return &Source{Payer: s.Payer}
}

// line returns the event's line, if it has one, without its node.
func (e *Event) line() (l Line, has bool) {
	switch s := e.Source; {
	case e.isCall():
		return e.signedLine(), true
	case s == nil || s.Call == "":
		return l, false
	default:
		l = e.signedLine()
		l.Call, l.Address, l.Key, l.From, l.Next = s.Call, s.Address, s.Key, s.From, s.Next
		return l, true
	}
}

// signedLine has only what is signed, and no key.
func (e *Event) signedLine() Line {
	l := Line{Time: timeOf(e.Time), Count: 1, subject: subject{Hospital: e.Hospital, Name: e.System, Via: e.Via, Action: gave}}
	switch {
	case e.isCall():
		l.Action, l.Call, l.Address, l.Count, l.Summed = Action(e.Origin), e.Purpose, e.User, uint64(e.From), e.User == ""
	case e.isRefusal():
		l.Action, l.User, l.Purpose, l.Origin = Denied, e.User, e.Purpose, e.Origin
	default:
		l.User, l.Purpose, l.Origin, l.From, l.Next = e.User, e.Purpose, e.Origin, uint64(e.From), uint64(e.Next)
	}
	return l
}

// lines returns a line for each event of a batch, and for each of its keys.
func (b *batch) lines() (lines []Line) {
	for i := range b.Events {
		e := &b.Events[i]
		l := e.signedLine()
		l.Node = b.Node.Name
		if len(e.Keys) == 0 && !e.isPreamble() {
			lines = append(lines, l)
		}
		for _, key := range e.Keys {
			l.KeyHash = hex.EncodeToString(key[:])
			lines = append(lines, l)
		}
	}
	return lines
}

// timeOf caps the time at one that JSON can hold, since any node may have chosen it.
func timeOf(unixMillis uint64) time.Time {
	const lastOfYear9999 = 253402300799000
	return time.UnixMilli(int64(min(unixMillis, lastOfYear9999))).UTC()
}

// addUp joins the lines of one second that have the same subject.
func addUp(lines []Line) (sums []Line) {
	type like struct {
		subject
		second int64
	}
	index := map[like]int{}
	for _, l := range lines {
		key := like{l.subject, l.Time.Unix()}
		if i, known := index[key]; known {
			sums[i].Count += l.Count
			sums[i].Next = max(sums[i].Next, l.Next)
		} else {
			index[key] = len(sums)
			sums = append(sums, l)
		}
	}
	return sums
}

// missingLine says that the export lacks lines from a time until that of its next line.
func missingLine(from time.Time) Line { return Line{Time: from, subject: subject{Action: missing}} }
