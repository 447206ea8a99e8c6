package node

import (
	"fmt"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// archiveStatus returns nil unless this node takes part in archiving, or leads a log that has an archive.
// It takes the caller's status, so that one answer is of one moment.
func (n *node) archiveStatus(status *paxos.Status) *api.ArchiveStatus {
	membership := status.Membership
	isArchiver := n.archiver != nil && n.archiver.Standing().IsArchiver
	knowsCopies := status.Leads() && membership.HasArchive()
	if !isArchiver && !knowsCopies {
		return nil
	}
	settings := n.config.StoreSettings()
	res := &api.ArchiveStatus{
		KeepFromHeight: uint64(membership.KeepFrom), Stores: describeStores(membership), Copies: uint32(membership.Copies),
		TrimmedBlocks: membership.Trimmed().Count(), ShortBlocks: membership.ShortOfCopies().Count(), Asks: describeStoreAsks(membership),
		OwnStores: settings.List(), OwnCopies: uint32(settings.Copies),
	}
	if sealing := &membership.Sealing; sealing.IsSealed() {
		res.ArchiveKey, res.LogKeyTimeMs, res.LogKeyDue = new(sealing.ArchiveKey())[:], sealing.Present().Time, sealing.IsDue()
		res.LogKeys = uint32(len(sealing.LogKeys)) //nolint:gosec // bounded
	}
	if isArchiver {
		res.LagMs = uint64(n.archiver.Standing().Lag.Milliseconds()) //nolint:gosec // not negative
		res.Caveats = append(n.archiver.Caveats(), upgradeSteps(membership, settings)...)
		for _, s := range res.Stores {
			n.addOwnFindings(s)
		}
	}
	if knowsCopies {
		res.OnlyCopyBelow = new(uint64(status.ArchiveOnlyBelow()))
	}
	return res
}

// addOwnFindings adds to a store's description what this node has found of it.
func (n *node) addOwnFindings(s *api.StoreStatus) {
	standing := n.archiver.Store(s.Name)
	s.Away = standing.Marker == ledger.Hash{}
	s.OnlyBackup = !s.Away && !standing.Reliable
	s.LagMs = uint64(standing.Lag.Milliseconds()) //nolint:gosec // not negative
	s.RefillS = uint64(math.Ceil(standing.Refill.Seconds()))
	s.ScrubS = uint64(math.Ceil(n.archiver.ScrubTakes(s.Name).Seconds()))
}

// describeStores says what the log records of each store that it lists.
func describeStores(membership *state.Membership) (stores []*api.StoreStatus) {
	for i := range membership.Stores {
		s := &membership.Stores[i]
		described := &api.StoreStatus{
			Name: s.Name, Leaving: s.Leaving(), Stocked: s.StockedAt > 0 && !membership.AwaitsStocking(s),
			LackingBlocks: membership.Lacks(s).Count(), DamagedBlocks: s.Damaged.Count(),
		}
		if s.Marker != (ledger.Hash{}) {
			described.Marker = s.Marker[:]
		}
		stores = append(stores, described)
	}
	return stores
}

func describeStoreAsks(membership *state.Membership) (asks []*api.StoreAsk) {
	for _, a := range membership.StoreAsks() {
		arguments := map[ledger.Verb]string{
			ledger.VerbAddStore:      "add " + a.Order.Store,
			ledger.VerbDropStore:     "drop " + a.Order.Store,
			ledger.VerbWriteOffStore: "drop " + a.Order.Store + " --gone",
			ledger.VerbWaiveStore:    "waive " + a.Order.Store,
			ledger.VerbCopies:        fmt.Sprint("copies ", a.Order.Copies),
		}
		asks = append(asks, &api.StoreAsk{Hospital: a.Hospital, Command: "kestrel archive " + arguments[a.Order.Verb]})
	}
	for _, a := range membership.SealingAsks() {
		command := "kestrel archive rotate"
		if a.ArchiveKey != "" {
			command = fmt.Sprintf("kestrel archive seal FILE-OF-%.12s", a.ArchiveKey)
		}
		asks = append(asks, &api.StoreAsk{Hospital: a.Hospital, Command: command})
	}
	return asks
}

// upgradeSteps says what keeps a log that has an archive from listing its stores.
func upgradeSteps(membership *state.Membership, settings state.StoreSettings) []string {
	switch {
	case !membership.ReadsBack() || !membership.HasArchive():
	case !settings.Continues():
		return []string{"nodes read back all that they drop, and a dead leaver takes a waiver. To end that, " + api.SecondStoreStep}
	case membership.Protocol >= ledger.Protocol9:
		return []string{"the log lists its stores once most acceptors have the same names in history.stores, and the same history.copies"}
	}
	return nil
}

// collectStores has a series for each store that the log lists.
func collectStores(s scrape, archive *api.ArchiveStatus) {
	s.gauge("archive_short_blocks", "Blocks that the log has left to the archive, and that too few stores have.", float64(archive.GetShortBlocks()))
	lacking := describe("store_lacking_blocks", "Blocks that the log has left to the archive, and that this store has yet to be given.", "store")
	lag := describe("store_lag_seconds", "Age of the oldest entry that is not yet stored and checked in this store.", "store")
	for _, store := range archive.GetStores() {
		s <- prometheus.MustNewConstMetric(lacking, prometheus.GaugeValue, float64(store.GetLackingBlocks()), store.GetName())
		s <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, float64(store.GetLagMs())/1000, store.GetName())
	}
}
