package packstore

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	maxGapBytes  = 64 << 10 // between two records that one read may cover
	maxReadBytes = 2 << 20  // of one read, unless a single record is larger

	// The newest bodies are kept in memory: minRecentBytes of them, and up to maxRecentBytes of those under recentAge.
	minRecentBytes = 16 << 20
	maxRecentBytes = 192 << 20
	recentAge      = 2 * time.Second // by then the nodes that follow the log have fetched a body
)

// A Key is all that is needed to find a pack's body.
type Key struct {
	Last ledger.Height
	ID   ledger.Hash
}

// KeyOf returns the key of a pack.
func KeyOf(h *ledger.PackHeader) Key { return Key{h.Last, h.ID()} }

func (k *Key) Code(c *ledger.Codec) {
	ledger.Uint64(c, &k.Last)
	k.ID.Code(c)
}

// Has reports whether a pack's body is synced here, and not known to be damaged.
func (s *Store) Has(h *ledger.PackHeader) bool {
	g, _, _ := s.find(h.ID(), h.Last)
	return g != nil
}

// Holds is like Has, but is true also while the body waits for its sync.
func (s *Store) Holds(k Key) bool {
	if s.unsynced(k.ID) != nil {
		return true
	}
	g, _, _ := s.find(k.ID, k.Last)
	return g != nil
}

// Lacks reports whether a pack's body is known not to be here. An index that cannot be read leaves that open.
func (s *Store) Lacks(k Key) bool {
	if s.unsynced(k.ID) != nil {
		return false
	}
	g, _, err := s.find(k.ID, k.Last)
	return g == nil && err == nil
}

// Body returns a pack's body, which must not be changed, or ErrMissing. It may not be synced yet.
func (s *Store) Body(h *ledger.PackHeader) ([]byte, error) {
	bodies, err := s.Read([]Key{KeyOf(h)}, 0)
	if err != nil {
		return nil, err
	} else if bodies[0] == nil {
		return nil, ErrMissing
	}
	return bodies[0], nil
}

// Read is Body for many packs, with nil for each that is missing. It stops after the
// body that reaches maxBytes, so it may answer only the first keys. It reads neighbours together.
func (s *Store) Read(keys []Key, maxBytes int) ([][]byte, error) {
	return s.read(keys, maxBytes, false)
}

// ReadHistory is Read for bodies that no append waits for. It stands aside while new bodies queue for the disk.
func (s *Store) ReadHistory(keys []Key, maxBytes int) ([][]byte, error) {
	return s.read(keys, maxBytes, true)
}

func (s *Store) read(keys []Key, maxBytes int, yields bool) ([][]byte, error) {
	bodies := make([][]byte, len(keys))
	n, diskBytes := 0, 0
	wanted := map[*segment][]read{}
	for ; n < len(keys) && (n == 0 || maxBytes > 0); n++ {
		k := keys[n]
		bodies[n] = s.fromMemory(k.ID)
		if bodies[n] != nil {
			maxBytes -= len(bodies[n])
		} else if g, at, err := s.find(k.ID, k.Last); err != nil {
			return nil, err
		} else if g != nil {
			wanted[g] = append(wanted[g], read{indexRow{k.ID, at}, &bodies[n]})
			maxBytes -= int(at.Length)
			diskBytes += int(at.Length)
		}
	}
	if yields {
		s.standAside(diskBytes)
	}
	for g, reads := range wanted {
		slices.SortFunc(reads, func(a, b read) int { return cmp.Compare(a.Offset, b.Offset) })
		if err := s.readBodies(g, reads); err != nil {
			return nil, err
		}
	}
	return bodies[:n], nil
}

// unsynced returns a body that waits for its sync, or nil.
func (s *Store) unsynced(id ledger.Hash) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.pending[id]; p != nil {
		return p.body
	}
	return nil
}

func (s *Store) fromMemory(id ledger.Hash) []byte {
	s.mu.Lock()
	body := s.recent.bodies[id]
	s.mu.Unlock()
	if body == nil {
		return s.unsynced(id)
	}
	return body
}

// A read is a record that is wanted, and where its body goes.
type read struct {
	indexRow
	into *[]byte
}

func (r *read) end() uint64 { return r.Offset + r.Length }

// readBodies reads records of one segment, given in order, and gives up those that are damaged.
func (s *Store) readBodies(g *segment, reads []read) error {
	for len(reads) > 0 {
		from := reads[0].Offset
		n := 1
		for n < len(reads) && reads[n].Offset <= reads[n-1].end()+maxGapBytes && reads[n].end()-from <= maxReadBytes {
			n++
		}
		data, err := s.pool.Read(g.ID, int(from), int(reads[n-1].end()-from))
		unreadable := disk.Unreadable(err)
		err = disk.UnlessUnreadable(err)
		for i := 0; i < n && err == nil; i++ {
			r := reads[i]
			*r.into = bodyIn(data[min(int(r.Offset-from), len(data)):], g.ID, r.id)
			if *r.into == nil {
				err = s.lose(g, r.indexRow, unreadable)
			}
		}
		if err != nil {
			return err
		}
		reads = reads[n:]
	}
	return nil
}

// lose stops claiming a body, and every block that may list its pack. It forgets the body only if it could be read, and is damaged.
func (s *Store) lose(g *segment, damaged indexRow, unreadable bool) error {
	return s.withIndex(g, func(x index) {
		if at, ok := x[damaged.id]; ok && at.Offset == damaged.Offset {
			s.logger.Warn("damage found on the disk", "what", "a pack", "file", g.ID.File(), "offset", at.Offset, "unreadable", unreadable)
			delete(x, damaged.id)
			if unreadable {
				if g.unread == nil {
					g.unread = index{}
				}
				g.unread[damaged.id] = at
			}
			s.edited(g)
			s.noteDamage(listable(disk.Range{Low: at.Keep, High: at.Keep}))
		}
	})
}

// recent is the newest bodies of the live journal, for the followers and readers near the log's end.
type recent struct {
	bodies map[ledger.Hash][]byte
	order  []arrival
	bytes  int
}

type arrival struct {
	id ledger.Hash
	at time.Time
}

func (r *recent) add(id ledger.Hash, body []byte) {
	if r.bodies[id] != nil {
		return
	} else if r.bodies == nil {
		r.bodies = map[ledger.Hash][]byte{}
	}
	now := time.Now()
	r.bodies[id] = body
	r.order = append(r.order, arrival{id, now})
	r.bytes += cost(body)
	r.trim(now)
}

// cost counts the bookkeeping too, so that tiny bodies are bounded in number.
func cost(body []byte) int { return len(body) + 512 }

func (r *recent) trim(now time.Time) {
	for r.bytes > maxRecentBytes || r.bytes > minRecentBytes && now.Sub(r.order[0].at) > recentAge {
		r.bytes -= cost(r.bodies[r.order[0].id])
		delete(r.bodies, r.order[0].id)
		r.order = r.order[1:]
	}
}
