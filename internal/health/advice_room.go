package health

import (
	"fmt"
	"strings"

	"example.com/kestrel/admin"
)

// adviseRoom says what would give the log room, if it has none or is running out while it is unhealthy.
func adviseRoom(s *admin.Status) []string {
	a := s.Archive
	var away []string
	for _, store := range storesOf(a) {
		if store.Away {
			away = append(away, store.Name)
		}
	}
	reachable := len(storesOf(a)) - len(away)
	switch {
	case !s.Room.Full && (s.Room.SecondsLeft == 0 || len(away) == 0):
		return nil
	case len(away) > 0 && reachable >= a.Copies: // trims go on without those
		if !s.Room.Full {
			return nil
		}
	case len(away) > 0 && reachable > 0:
		return []string{fmt.Sprintf("Bring back the store %s. Or operators of two hospitals let entries leave the disks with fewer copies meanwhile: kestrel archive copies %d",
			strings.Join(away, " and "), reachable)}
	case len(away) > 0:
		return []string{fmt.Sprintf("Bring back the store %s. Or give the nodes another, and operators of two hospitals run kestrel archive add NAME, and kestrel archive copies 1",
			strings.Join(away, " or "))}
	}
	return []string{"Make room on the acceptors' disks, or replace them with larger ones: kestrel member replace OLD=NEW. " +
		"A node frees its own disk only if it has retain_bytes or retain_age, and the archive has taken its entries."}
}

func storesOf(a *admin.ArchiveStatus) []admin.StoreStatus {
	if a == nil {
		return nil
	}
	return a.Stores
}
