// Package auditpage puts an audit into one self-contained web page, for a reader who knows nothing of the protocol.
package auditpage

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"html/template"
	"io"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

//go:embed page.html
var pageHTML string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"visible":  visible,
	"fields":   fields,
	"proposed": timeOf,
	"time":     func(t time.Time) string { return t.UTC().Format("2 January 2006, 15:04:05 UTC") },
	"hash":     func(h ledger.Hash) string { return hex.EncodeToString(h[:]) },
	"key":      func(k ledger.Key) string { return hex.EncodeToString(k[:]) },
	"digest":   func(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) },
	"base64":   base64.StdEncoding.EncodeToString,
	"explain":  func(o ledger.Offence) string { return explanations[o] },
}).Parse(pageHTML))

var explanations = map[ledger.Offence]string{
	ledger.DoubleProposal:   "While it was the computer in charge of ordering entries, it signed two versions of the log that cannot both be true.",
	ledger.DoubleVote:       "It signed its approval of two different blocks for the same place in the log.",
	ledger.HiddenVote:       "It signed its approval of a block. When another computer took charge, it signed an account of its approvals that left that block out.",
	ledger.BrokenYield:      "It handed over the charge of ordering entries, and signed that it had ordered nothing past a certain block. It also signed a later block.",
	ledger.HiddenRound:      "It kept the register of who may take charge of the log. It signed an item of that register, and also a complete list that lacked the item.",
	ledger.DoubleSuccession: "It kept the register of who may take charge of the log, and signed that register over to two different groups of successors.",
	ledger.WrongVouch:       "An operator signed that a restarted computer's disk was sound. That computer then signed an account of its past that its own earlier signature contradicts.",
	ledger.LostState:        "After a restart, it signed an account of its past that its own earlier signature contradicts.",
}

// A Page is one audit's findings.
type Page struct {
	*audit.Report
	Log ledger.Hash
	// Clean says that the evidence was all read and judged, and shows no fork.
	Clean bool
	// Part says in words which part of the sources was examined, or is empty if they were read whole.
	Part     string
	Sources  []string
	Problems []string // with reading them

	Parting []ledger.Header // the committed blocks at the fork's height
	Orders  *Comparison     // nil unless there is a fork
	Proof   []byte          // the proof's file, if anyone is named

	Made    time.Time
	Version string // of the program
	Command string // that repeats the audit
}

// Write writes the page. It has no script, and loads nothing.
func (p *Page) Write(w io.Writer) error { return page.Execute(w, p) }

// A Culprit is a key, and all that is proved against it.
type Culprit struct {
	audit.Finding // the first
	Findings      []audit.Finding
	Lied          bool // not every finding can come of a mistake with a disk
}

// Culprits groups the findings by key.
func (p *Page) Culprits() []Culprit { return culpritsOf(p.Verdict) }

// CulpritsOfFork is Culprits for the offences of the fork's own era.
func (p *Page) CulpritsOfFork() []Culprit { return culpritsOf(p.VerdictOn(p.Fork.Era)) }

func culpritsOf(v ledger.Verdict) (culprits []Culprit) {
	for _, f := range audit.Findings(v) {
		i := slices.IndexFunc(culprits, func(c Culprit) bool { return c.Key == f.Key })
		if i < 0 {
			i, culprits = len(culprits), append(culprits, Culprit{Finding: f})
		}
		culprits[i].Findings = append(culprits[i].Findings, f)
		culprits[i].Lied = culprits[i].Lied || f.Offence.Lie()
	}
	return culprits
}

// Differences returns the orders that the page shows.
func (p *Page) Differences() [][2]*Order {
	if p.Orders == nil {
		return nil
	}
	return p.Orders.Differences
}

// A field is one row of a table that sets two orders side by side.
type field struct {
	Name  string
	Sides [2]template.HTML
}

func fields(pair [2]*Order) (rows []field) {
	add := func(name string, of func(*Order) string) {
		if a, b := of(pair[0]), of(pair[1]); a != "" || b != "" {
			rows = append(rows, field{name, [2]template.HTML{contrast(a, b), contrast(b, a)}})
		}
	}
	add("Order", func(o *Order) string { return string(o.Payload) })
	add("Patient key", func(o *Order) string { return o.Key })
	add("Hospital", func(o *Order) string { return o.Origin })
	add("Sent by", func(o *Order) string { return fmt.Sprintf("%s, writer %s, number %d", o.System, o.Writer, o.Sequence) })
	add("Condition", func(o *Order) string {
		if o.Condition == nil {
			return ""
		}
		return "the key is unchanged since " + o.Condition.String()
	})
	return rows
}
