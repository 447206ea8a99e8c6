package sim

import (
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/ledger"
)

// Anchor has the registrar anchor the certified round. Each running machine that has its charter takes the anchor.
func (w *World) Anchor() {
	if w.charter.Round == (ledger.Round{}) {
		return
	}
	anchored := w.lineage.SignAnchor(*w.charter, w.root)
	for _, m := range w.machines {
		m.takeAnchor(anchored)
	}
}

// takeAnchor stands in for package replicate, which adds an anchor to the lineage and the disk behind the core's back.
func (m *Machine) takeAnchor(anchored *ledger.Charter) {
	link := anchored.Link()
	if m.core == nil || m.booting || m.lineage.Has(link) || !m.lineage.Has(ledger.Link{Hash: link.Hash}) {
		return
	}
	if err := m.lineage.Add(anchored); err != nil {
		m.w.fail("%s refused an anchor: %v", m.Name, err)
	}
	m.w.note("anchor", m)
	m.write([]chain.Write{{Charter: anchored}}, func() {})
}

// ExploreAnchoring is Explore with a registrar who signs an anchor about twice a second.
func ExploreAnchoring(o Options) (counts map[string]int, err error) {
	e := newExplorer(o)
	times := rand.New(rand.NewPCG(o.Seed, 2))
	var anchor func()
	anchor = func() {
		e.Anchor()
		e.after(time.Duration(times.Int64N(int64(time.Second))), anchor)
	}
	anchor()
	return e.play()
}
