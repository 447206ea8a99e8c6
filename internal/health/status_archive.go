package health

import (
	"encoding/hex"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// describeArchive returns nil for nil. No list of its answer is null in JSON.
func describeArchive(a *api.ArchiveStatus) *admin.ArchiveStatus {
	if a == nil {
		return nil
	}
	status := &admin.ArchiveStatus{
		LagSeconds: float64(a.GetLagMs()) / 1000, KeepFrom: ledger.Height(a.GetKeepFromHeight()), Caveats: append([]string{}, a.GetCaveats()...),
		Stores: []admin.StoreStatus{}, Copies: int(a.GetCopies()), TrimmedBlocks: a.GetTrimmedBlocks(), ShortBlocks: a.GetShortBlocks(), Asks: []admin.StoreAsk{},
	}
	status.ArchiveKey, status.LogKeys, status.LogKeyDue = hex.EncodeToString(a.GetArchiveKey()), int(a.GetLogKeys()), a.GetLogKeyDue()
	if ms := a.GetLogKeyTimeMs(); ms > 0 {
		status.LogKeySince = time.UnixMilli(int64(ms)).UTC() //nolint:gosec // a time
	}
	if a.OnlyCopyBelow != nil {
		status.OnlyCopyBelow = new(ledger.Position(a.GetOnlyCopyBelow()))
	}
	for _, s := range a.GetStores() {
		status.Stores = append(status.Stores, admin.StoreStatus{
			Name: s.GetName(), Marker: hex.EncodeToString(s.GetMarker()), Leaving: s.GetLeaving(),
			LackingBlocks: s.GetLackingBlocks(), DamagedBlocks: s.GetDamagedBlocks(), Stocked: s.GetStocked(),
			Away: s.GetAway(), OnlyBackup: s.GetOnlyBackup(), LagSeconds: float64(s.GetLagMs()) / 1000, RefillSeconds: s.GetRefillS(), ScrubSeconds: s.GetScrubS(),
		})
	}
	for _, ask := range a.GetAsks() {
		status.Asks = append(status.Asks, admin.StoreAsk{Hospital: ask.GetHospital(), Command: ask.GetCommand()})
	}
	return status
}
