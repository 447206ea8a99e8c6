package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A scoped replica becomes a light node once its settings say so and the log has feeds, or once the log has outlines off.
// It serves as a replica while it copies its entries to the light node's store. Package light has the steps on the disk.

const (
	exportBytes = 1 << 20 // of outlines, read at once
	// A replica whose log stands still may be refused outlines, so it asks the acceptors. The wait doubles up to this.
	slowestAsk = 4 * time.Second
	askWithin  = 2 * time.Second
	// maxAsked bounds the nodes that are asked at once.
	maxAsked = 2 * ledger.MaxGroupSeats
)

// errUpgraded ends the last incarnation of a scoped replica.
var errUpgraded = errors.New("the node has become a light one")

// formOf returns the settings for the form that the data folder is in, and whether that must change.
func formOf(m Machine, c *config.Node) (_ *config.Node, mustUpgrade bool, _ error) {
	if m.Simulated || !c.Credentials.Scoped || !c.Light && !c.Replica {
		return c, false, nil
	} else if err := light.Tidy(disk.Folder{FS: m.FS, Dir: c.DataDir, Log: c.Genesis.ID()}); err != nil {
		return nil, false, fmt.Errorf("deleting the outlines in %s: %w", c.DataDir, err)
	} else if !c.Light && !light.IsForGood(c.DataDir) {
		return c, false, nil
	}
	form := *c
	form.Replica = light.IsScopedReplicas(c.DataDir)
	form.Light, form.GatewayOnly = !form.Replica, !form.Replica
	return &form, form.Replica, nil
}

// keepCharts runs the keeper, until a scoped replica's upgrade needs that store.
func (n *node) keepCharts(ctx context.Context) error {
	if !n.scoped() {
		n.keeper.Run(ctx)
		return nil
	}
	keeping, stop := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() { n.keeper.Run(keeping) })
	u := &upgrade{node: n, seatable: map[ledger.Key]ledger.NodeInfo{}, saysOff: map[ledger.Key]bool{}}
	u.await(ctx)
	stop()
	keeper.Wait()
	for rest := pace.NewBackoff(pace.SlowestRetry, time.Minute); ctx.Err() == nil; await.Sleep(ctx, rest.Next()) {
		n.log.Info("becoming a light node: copying this hospital's entries", "outlines_off", u.isOff())
		if err := u.run(ctx); err == nil {
			return errUpgraded
		} else if ctx.Err() == nil {
			n.unupgraded.Store(&err)
		}
	}
	return nil
}

// upgradeProblems says why a replica cannot become a light node.
func (n *node) upgradeProblems() []string {
	if err := n.unupgraded.Load(); err != nil {
		return []string{fmt.Sprintf("%s: it cannot become a light node yet, and has deleted nothing: %v", n.config.Name, *err)}
	}
	return nil
}

// An upgrade belongs to one goroutine.
type upgrade struct {
	*node
	seatable map[ledger.Key]ledger.NodeInfo // the latest that it has met
	saysOff  map[ledger.Key]bool            // of those, by their lists of members
}

// await returns once the upgrade is due, or ctx has ended.
func (u *upgrade) await(ctx context.Context) {
	asks := pace.NewBackoff(await.PollEvery, slowestAsk)
	for at, askAt := ledger.Height(0), time.Now(); ctx.Err() == nil; await.Sleep(ctx, await.Aligned(pace.SlowestRetry/4)) {
		status := u.Status()
		if time.Now().After(askAt) {
			if status.Committed.Height == at {
				u.ask(ctx)
			}
			at, askAt = status.Committed.Height, time.Now().Add(asks.Next())
		}
		if u.isOff() || u.mustUpgrade && status.Membership.Protocol >= ledger.Protocol9 {
			return
		}
	}
}

// isOff goes by the node's own log, or by nodes of two hospitals, or of the only one. No light node can become a replica again.
func (u *upgrade) isOff() bool {
	if u.Status().Membership.OutlinesOff || light.IsForGood(u.config.DataDir) {
		return true
	}
	all, agreed := map[string]bool{}, map[string]bool{}
	for key, info := range u.seatable {
		all[info.Enrolment.Hospital] = true
		if u.saysOff[key] && !u.isBarred(key) {
			agreed[info.Enrolment.Hospital] = true
		}
	}
	return len(agreed) > 0 && len(agreed) >= min(2, len(all))
}

func (u *upgrade) isBarred(key ledger.Key) bool {
	return u.barred(key, u.seatable[key].Enrolment.Hospital)
}

// meet notes the nodes that may have seats, of the membership and of those that this node hears. The first may all have been replaced.
func (u *upgrade) meet(ctx context.Context) {
	status := u.Status()
	for i := range status.Membership.Members {
		if m := &status.Membership.Members[i]; m.Enrolment.Seatable && !status.Membership.Released(m.Key()) && m.Serial >= u.seatable[m.Key()].Serial {
			u.seatable[m.Key()] = m.NodeInfo
		}
	}
	heard := make(chan []ledger.NodeInfo, 1)
	u.wait(ctx, func() { heard <- u.core.HeardNodeInfos() })
	select {
	case infos := <-heard:
		for _, info := range infos {
			u.learn(info)
		}
	case <-time.After(askWithin): // a halted loop drops what it is given
	case <-ctx.Done():
	}
}

func (u *upgrade) learn(info ledger.NodeInfo) {
	if key := info.Enrolment.Key; info.Enrolment.Seatable && info.Serial > u.seatable[key].Serial && u.lineage.CheckNodeInfo(&info) == nil {
		u.seatable[key] = info
	}
}

// ask asks one node for its list of members, and more if that says that outlines are off, or does not answer.
func (u *upgrade) ask(ctx context.Context) {
	u.meet(ctx)
	for i, key := range slices.Collect(maps.Keys(u.seatable)) { // in an order that differs each time
		if i == maxAsked || u.isOff() || ctx.Err() != nil {
			return
		} else if u.saysOff[key] || u.isBarred(key) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, askWithin)
		list, err := u.clientAt(key, u.seatable[key].ClientAddress).Members(asking, &api.MembersRequest{Brief: true})
		cancel()
		if err != nil {
			continue
		} else if !list.OutlinesOff {
			return
		}
		u.saysOff[key] = true
		for _, m := range list.Members {
			if info := new(ledger.NodeInfo); ledger.Unmarshal(m.GetNodeInfo(), info) == nil {
				u.learn(*info)
			}
		}
	}
}

// run takes the first two steps. The blocks that are committed after its last pass come in the feed.
func (u *upgrade) run(ctx context.Context) error {
	store, err := chartstore.Open(u.keeper.FS, u.keeper.Dir)
	if err == nil {
		err = u.fill(ctx, store)
		failure := context.Cause(store.Failed())
		store.Close()
		if failure == nil {
			return err
		}
		err = failure
	}
	if chartstore.IsDamage(err) {
		return errors.Join(err, u.keeper.FS.RemoveAll(u.keeper.Dir))
	}
	return err
}

func (u *upgrade) fill(ctx context.Context, store *chartstore.Store) error {
	exporter := &scope.Exporter{Entries: u.entries, To: store, Log: u.lineage.ID()}
	// The second pass has the blocks that came during the first, which may take hours.
	for range 2 {
		for _, held := range u.store.Inventory().Held.Within(disk.Range{Low: 1, High: cmp.Or(u.entries.Walked(), chartstore.Top)}) {
			for _, hole := range store.Coverage().Complete.Holes(held) {
				if err := u.export(ctx, exporter, hole); err != nil {
					return err
				}
			}
		}
	}
	u.meet(ctx)
	status := u.Status()
	if err := errors.Join(store.EndImport(),
		server.SaveRoster(u.dataFolder(), status.Committed.Charter, slices.Collect(maps.Values(u.seatable)), u.isBarred)); err != nil {
		return err
	}
	return light.Commit(u.dataFolder(), u.isOff())
}

func (u *upgrade) export(ctx context.Context, exporter *scope.Exporter, heights disk.Range) error {
	for heights.Len() > 0 {
		span, err := u.store.Read(heights.Low, exportBytes)
		if errors.Is(err, blockstore.ErrMissing) { // retention has dropped it meanwhile, or it is damaged
			heights.Low++
			continue
		} else if err == nil {
			err = exporter.Export(ctx, span, heights.Len())
		}
		if err != nil {
			return err
		}
		heights.Low += ledger.Height(len(span.Blocks))
	}
	return nil
}
