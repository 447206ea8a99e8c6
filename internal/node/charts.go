package node

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The store of charts takes at most this part of the disk.
const chartsPerDisk = 2

func (n *node) newKeeper() *scope.Keeper {
	config := scope.KeeperConfig{
		FS: vfs.Default, Dir: filepath.Join(n.config.DataDir, chartstore.Folder), Lineage: n.lineage, Chain: n.replicator.History, Bulk: &n.copying,
		Wanted: n.wantsCharts(), Arrived: n.bodiesArrived, Prove: n.proveFromLog, ReadsBack: n.index.WantsDigestsOf, Excess: n.chartsExcess(), Roomy: n.chartsRoomy(),
		Sources: func() (sources []scope.ChartSource) {
			for _, sibling := range n.siblings() {
				sources = append(sources, sibling)
			}
			return sources
		},
	}
	if n.scoped() {
		config.Arrived = func() (disk.Ranges, ledger.Height) {
			return n.excerpts.Whole().Common(n.replicator.History.Retained()), n.entries.Walked()
		}
		config.Prove = func(ctx context.Context, b *ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
			return n.entries.Read(ctx, []*ledger.Block{b}, positions)
		}
	}
	return scope.NewKeeper(n.patients, config)
}

// wantsCharts is true of a replica whose hospital has written to the log, and of any node that serves an HL7 bridge.
func (n *node) wantsCharts() func(context.Context) bool {
	var seen ledger.Position // the hospital had no entry before this
	return func(ctx context.Context) bool {
		head, _ := n.head()
		if n.index.WantsDigestsOf(head.End()) {
			return true
		} else if !n.config.Replica || head.End() == seen {
			return false
		}
		_, hospitals, err := n.origins(ctx)
		wrote := slices.Contains(hospitals, n.config.Credentials.Hospital)
		if err == nil && !wrote {
			seen = head.End()
		}
		return wrote
	}
}

func (n *node) bodiesArrived() (disk.Ranges, ledger.Height) {
	from, through := n.replicator.BodyFetcher.Whole()
	return disk.Ranges{}.With(disk.Range{Low: from, High: through}), through
}

func (n *node) proveFromLog(ctx context.Context, b *ledger.Block, positions []ledger.Position) ([]pack.Proved, error) {
	span, err := n.replicator.History.ReadSome(ctx, b.Height, 1, pack.Holding(positions))
	if err != nil {
		return nil, err
	}
	return pack.Prove(span.Blocks[0], positions)
}

// chartsExcess has the charts give way to a lack of room after the cache of blocks has, since lookups need them more.
func (n *node) chartsExcess() func(bytes int64) int64 {
	folder := n.dataFolder()
	_, size := folder.FS.Space(folder.Dir)
	return func(bytes int64) (excess int64) {
		if n.gauge.Room().Level >= headroom.Full || n.replicator.History.Use().Cache == 0 {
			excess = n.gauge.Deficit()
		}
		if size > 0 {
			excess = max(excess, bytes-size/chartsPerDisk)
		}
		return excess
	}
}

// chartsRoomy lets the charts grow backwards up to seven eighths of their part of the disk.
func (n *node) chartsRoomy() func(bytes int64) bool {
	folder := n.dataFolder()
	_, size := folder.FS.Space(folder.Dir)
	return func(bytes int64) bool { return n.gauge.Roomy() && (size == 0 || bytes < size/chartsPerDisk/8*7) }
}

// keptReceipt is [index.Config.Kept].
func (n *node) keptReceipt(era uint64, hit index.Hit) *ledger.Receipt {
	if receipts := n.keeper.Receipts(era, hit.Height, []ledger.Position{hit.Position}); receipts != nil {
		return &receipts[0]
	}
	return nil
}

// isFar reports whether a block is one that the log has trimmed, and whose entries this disk lacks.
func (n *node) isFar(height ledger.Height) bool {
	if height >= n.Status().Membership.KeepFrom {
		return false
	}
	held, _ := n.keeper.Arrived()
	return !held.Has(height)
}
