package node

import (
	"context"

	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/ledger"
)

const (
	// copiesPercent is the part of the link that the hospital's packs may take. The rest is for outlines, readers, the archive and slack.
	copiesPercent = 60
	// The window of packs is a twelfth of a second of the link. One hospital can then send the whole peak, while an answer takes 150 ms.
	windowsPerSecond = 12
	maxWindowBytes   = 32 << 20
	// A backlog makes full packs. With room for only two of those, a narrow link would stand idle between answers, and never catch up.
	leastWindowBytes = 4 << 20
)

// packerConfig is the node's part of its packer's configuration. The server sets the rest.
func (n *node) packerConfig() packer.Config {
	link := int(n.config.LinkBytes)
	config := packer.Config{
		Uplink:      route.Uplink{OneCopy: n.config.OneCopy, BytesPerSecond: link / 100 * copiesPercent, LinkBytesPerSecond: link},
		WindowBytes: min(max(link/windowsPerSecond, leastWindowBytes), maxWindowBytes),
		ShortTimers: n.config.ShortTimers,
		Meter:       &n.waits,
		Stages:      &n.stages,
		Advance:     n.advance,
		Milestone:   n.index.Milestone,
	}
	if n.config.Replica { // it would otherwise fetch its own packs back
		config.Made = func(p *ledger.Pack) {
			if n.gauge.TakeNew(len(p.Body)) { // otherwise it is fetched like any other, once there is room
				n.packs.Put(p, nil)
			}
		}
	}
	return config
}

// advance judges an old condition by the index, for every key of its chart.
func (n *node) advance(key pack.KeyHash, since ledger.Mark) (_ ledger.Position, lost bool) {
	status := n.Status()
	end := ledger.Mark{Era: status.Committed.Round.Generation.Era(), Position: status.Committed.End()}
	return chart.Advance(status.Links, end, n.index.Advance, key, since)
}

// Learn adds to the lineage the charters that the proposals name.
func (n *node) Learn(ctx context.Context, charters []*ledger.Charter, proposals []ledger.Proposal) error {
	return n.teach(ctx, charters, proposals)
}
