package state_test

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// BenchmarkAgedMembership times what the core does with the membership at every block, trim,
// replacement and checkpoint, when the log is new and after eleven years of replacements.
func BenchmarkAgedMembership(b *testing.B) {
	for _, released := range []int{0, 40_000} {
		l := ledgertest.New(1, 7, 1)
		l.Append("a")
		gone := make([]ledger.Key, released)
		for i := range gone {
			gone[i] = ledger.Key{byte(i), byte(i >> 8), 1}
		}
		r := l.State.Membership.WithRetired(gone)
		l.State.Membership = r
		trim, replace := l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 2}), l.Request(l.Operator, ledger.Replacing("n1=n8"))
		for _, c := range []struct {
			name string
			run  func()
		}{
			{"scan", func() { r.Keys(state.IsAcceptor) }},
			{"is-released", func() { r.Released(ledger.Key{}) }},
			{"trim", func() { _, _ = r.With(&trim, l.Place()) }},
			{"replace", func() { _, _ = r.With(&replace, l.Place()) }},
			{"checkpoint", func() { l.State.Snapshot(1).Hash() }},
		} {
			b.Run(fmt.Sprint(c.name, "/", released), func(b *testing.B) {
				for b.Loop() {
					c.run()
				}
			})
		}
	}
}
