package check

import (
	"fmt"
	"strings"
)

// A Rule is one way in which a promise can be broken. docs/reference/promises.md maps promises to rules.
type Rule string

// The rules that a record shows by itself.
const (
	OnePosition  Rule = "one-position" // two entries were seen at one position
	Once         Rule = "once"         // a writer's sequence number was seen at two positions
	Kept         Rule = "kept"         // something acknowledged could not be read afterwards
	WriterOrder  Rule = "writer-order" // a writer's entries are out of order, or one is skipped
	Predecessor  Rule = "predecessor"  // an entry is behind another than the one that its writer sent before it
	Sent         Rule = "sent"         // the log holds what was never sent, or was refused
	RealTime     Rule = "real-time"    // an append lies below what was in the log before it began
	Prefix       Rule = "prefix"       // a read is not an unbroken piece of the one log
	Fresh        Rule = "fresh"        // a fresh read lacks what was in the log before it began
	Linearizable Rule = "linearizable" // no serial order explains the appends and fresh reads
	OneWinner    Rule = "one-winner"   // a conditional entry has a position, though its key was written after its mark
	Refusal      Rule = "refusal"      // a condition was refused with no cause, or not in the same way each time
	Lookup       Rule = "lookup"       // a lookup is not all of its key's entries in the range that it states
	Errors       Rule = "errors"       // a final error had no cause
	Progress     Rule = "progress"     // the log did not go on although it had a quorum
	Standstill   Rule = "standstill"   // the log went on without a quorum
)

// The rules whose breach the lab sees, and writes into the history.
const (
	Heals    Rule = "heals"    // the cluster did not get healthy, or a replacement did not end
	Survives Rule = "survives" // a node ended without being told to
	Blame    Rule = "blame"    // an audit of honest nodes found a fork or named someone
)

// maxFindings bounds the findings that are put into words for each rule.
const maxFindings = 5

// A Report is the verdict on a record, with how much there was to judge.
type Report struct {
	Violations int          `json:"violations"`
	Broken     map[Rule]int `json:"broken,omitempty"`
	Findings   []string     `json:"findings,omitempty"`

	Appends    int            `json:"appends"`             // attempts, resends included
	Acked      int            `json:"acked"`               // distinct entries with a receipt
	Resends    int            `json:"resends"`             // further receipts for those
	Unchecked  int            `json:"unchecked"`           // acknowledged, but seen by no reader
	Discarded  int            `json:"discarded,omitempty"` // positions that a read-back found to be no longer retained
	Errors     map[string]int `json:"errors,omitempty"`
	Entries    int            `json:"entries"` // positions whose entry is known
	FreshReads int            `json:"fresh_reads"`
	Ranges     int            `json:"ranges"`
	Races      int            `json:"races"`   // keys and marks from which two or more entries were sent
	Refused    int            `json:"refused"` // conditional entries
	Lookups    int            `json:"lookups"`
	Linearized int            `json:"linearized"` // operations that Porcupine put in order
	Spells     int            `json:"spells"`     // in which progress was demanded or forbidden
}

func (r *Report) add(rule Rule, format string, args ...any) {
	if r.Broken == nil {
		r.Broken = map[Rule]int{}
	}
	r.Violations++
	if r.Broken[rule]++; r.Broken[rule] <= maxFindings {
		r.Findings = append(r.Findings, string(rule)+": "+fmt.Sprintf(format, args...))
	}
}

// Err is nil only if no rule was broken and every receipt was checked against a read.
func (r *Report) Err() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("%d violations:\n  %s", r.Violations, strings.Join(r.Findings, "\n  "))
	case r.Unchecked > 0:
		return fmt.Errorf("no reader reached %d acknowledged appends: add a history that reads the log back", r.Unchecked)
	}
	return nil
}
