package packer

import (
	"fmt"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A link between two keys, or its undo, is a pair of entries that the log takes only as one run. So a pair that has come in one
// request is admitted together and signed in one pack. Half a pair is signed too: it may be a resend, and otherwise the log refuses it.

// OpensPair reports whether an entry asks to be the first of a link's or an undo's two.
func OpensPair(e *ledger.Entry) bool {
	return e.Condition != nil && e.Condition.Flags().OfLink() && e.Sequence%2 == 1
}

// endsInsidePair reports whether the last of some encoded entries opens a pair, and the one before it does not.
// The second test keeps a caller from stretching a step or a pack with halves.
func endsInsidePair(entries [][]byte) bool {
	opens := func(i int) bool {
		var e ledger.Entry
		return i >= 0 && e.Decode(entries[i]) == nil && OpensPair(&e)
	}
	return opens(len(entries)-1) && !opens(len(entries)-2)
}

// maxHalfBytes bounds how far a pair takes a pack past its usual size.
const maxHalfBytes = 16 << 10

// checkHalf keeps a link small, and off the keys of consumers' and bridges' records, which are no patients.
func checkHalf(e *ledger.Entry) error {
	switch {
	case e.Condition == nil || !e.Condition.Flags().OfLink():
	case strings.HasPrefix(e.Key, api.RecordKeyPrefix):
		return fmt.Errorf("%w: a key that begins with %q cannot be linked", ledger.ErrEntry, api.RecordKeyPrefix)
	case len(e.Payload) > maxHalfBytes:
		return fmt.Errorf("%w: the payload of a link's entry has at most %d bytes", ledger.ErrEntry, maxHalfBytes)
	}
	return nil
}

var markFaults = map[ledger.MarkFault]string{
	ledger.HalfAChart:    "the key is linked to others, and the mark does not cover them: look the key up with a program that follows links",
	ledger.NoPair:        "a link is two entries that a writer of their own sends together, the first under an odd sequence number",
	ledger.NoLinker:      "this system may not link keys: operators of two hospitals must run kestrel link allow",
	ledger.LinksUsedUp:   "this system has made all the links that it may today (UTC): wait, or raise that with kestrel link allow",
	ledger.OneChart:      "the keys are in one chart already",
	ledger.ChartTooLarge: fmt.Sprintf("a chart has at most %d keys", ledger.MaxChartKeys),
	ledger.NoSuchLink:    "no link joins just those two keys",
	ledger.LinksFull:     "the log has as many links as it can hold",
}
