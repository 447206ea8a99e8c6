package archiver

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const volumesFile = "volumes"

// volumes remembers over a restart on which file system this node last found each folder's marker. It is safe for concurrent use.
// A node that has lost the file, or whose file systems have new numbers, only leaves a wiped folder to the other acceptors or to an operator.
type volumes struct {
	folder disk.Folder
	logger *slog.Logger

	mu      sync.Mutex
	byStore map[string]uint64
}

// A storeVolume is an item of the file.
type storeVolume struct {
	store  string
	volume uint64
}

func (s *storeVolume) Code(c *ledger.Codec) {
	c.String(&s.store)
	ledger.Uint64(c, &s.volume)
}

func loadVolumes(folder disk.Folder, logger *slog.Logger) *volumes {
	v := &volumes{folder: folder, logger: logger, byStore: map[string]uint64{}}
	items, _, _ := disk.ReadItems[storeVolume](folder, volumesFile) // what cannot be read is not known
	for _, item := range items {
		v.byStore[item.store] = item.volume
	}
	return v
}

// note saves where a store's marker has been found. A bucket's volume is zero, and needs no item.
func (v *volumes) note(store string, volume uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byStore[store] == volume {
		return
	}
	v.byStore[store] = volume
	var items []*storeVolume
	for _, name := range slices.Sorted(maps.Keys(v.byStore)) {
		items = append(items, &storeVolume{name, v.byStore[name]})
	}
	if err := disk.ReplaceItems(v.folder, volumesFile, items...); err != nil {
		v.logger.Warn("after a restart this node will not know a wiped store from one that is unmounted", "store", store, "err", err)
	}
}
