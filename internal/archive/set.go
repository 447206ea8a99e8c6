package archive

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A Set is the stores that one node has addresses for, by the names that the log gives them. Each store is a whole archive.
// It is safe for concurrent use.
//
// `expire=`, `lost=` and `from=` speak of the log. So they hold for every store, whichever address has them.
type Set struct {
	names      []string
	stores     map[string]*Archive
	membership func() *state.Membership
}

// OpenSet is [OpenThrough] for each of a node's addresses. membership returns the committed one, which says what each store has.
func OpenSet(dial Dial, addresses map[string]string, log ledger.Hash, membership func() *state.Membership) (*Set, error) {
	if err := checkAddresses(addresses, (*Address).resolve); err != nil {
		return nil, err
	}
	stores := map[string]*Archive{}
	for name, address := range addresses {
		a, err := OpenThrough(dial, address, log)
		if err != nil {
			return nil, fmt.Errorf("store %s: %w", name, err)
		}
		stores[name] = a
	}
	return SetOf(stores, membership), nil
}

// SetOf returns the set of some stores, of which there must be one at least. None may be in use yet.
func SetOf(stores map[string]*Archive, membership func() *state.Membership) *Set {
	s := &Set{names: slices.Sorted(maps.Keys(stores)), stores: stores, membership: membership}
	if i := slices.Index(s.names, state.MainStore); i > 0 {
		s.names = slices.Insert(slices.Delete(s.names, i, i+1), 0, state.MainStore)
	}
	var expire time.Duration
	for _, a := range stores {
		expire = max(expire, a.Expire)
	}
	for _, a := range stores {
		if a.Expire != expire {
			a.Expire = expire
		}
	}
	return s
}

// Only returns the set of one store, named main, of which no log says anything.
func Only(a *Archive) *Set {
	return SetOf(map[string]*Archive{state.MainStore: a}, func() *state.Membership { return new(state.Membership) })
}

// Names returns those of the stores: main, and then the others in order. The caller must not change the list.
func (s *Set) Names() []string { return s.names }

// Store returns the one with a name, or nil.
func (s *Set) Store(name string) *Archive { return s.stores[name] }

// Expire is [Archive.Expire], which is the same for every store.
func (s *Set) Expire() time.Duration { return s.stores[s.names[0]].Expire }

// MayHaveExpired is as [Archive.MayHaveExpired].
func (s *Set) MayHaveExpired(block *ledger.Header) bool {
	return s.stores[s.names[0]].MayHaveExpired(block)
}

// AllWrittenOff returns the blocks that any of the addresses writes off.
func (s *Set) AllWrittenOff(lineage *ledger.Lineage) (blocks disk.Ranges) {
	for _, a := range s.stores {
		blocks = blocks.Union(a.AllWrittenOff(lineage))
	}
	return blocks
}

// CheckWriteOffs is [Archive.CheckWriteOffs] for every address.
func (s *Set) CheckWriteOffs(lineage *ledger.Lineage, recorded disk.Ranges) (err error) {
	for _, name := range s.names {
		err = cmp.Or(err, s.stores[name].CheckWriteOffs(lineage, recorded))
	}
	return err
}

// Behind reports whether some store is falling behind the log.
func (s *Set) Behind() bool {
	return slices.ContainsFunc(s.names, func(name string) bool { return s.stores[name].Behind() })
}

// SetAway says whether the last look at the store failed to find its marker. A [SetReader] asks such a store last.
func (a *Archive) SetAway(away bool) { a.away.Store(away) }

// CheckAddresses requires that each store's address is sound, and that no two are of one place. It does no I/O.
// [OpenSet] also follows links between folders, and takes missing endpoints from the environment.
func CheckAddresses(addresses map[string]string) error {
	return checkAddresses(addresses, func(*Address) {})
}

func checkAddresses(addresses map[string]string, resolve func(*Address)) error {
	names := slices.Sorted(maps.Keys(addresses))
	parsed := make([]*Address, len(names))
	for i, name := range names {
		a, err := ParseAddress(addresses[name])
		if err != nil {
			return fmt.Errorf("the address of store %s: %w", name, err)
		}
		resolve(a)
		parsed[i] = a
		for j, other := range parsed[:i] {
			switch {
			case a.sharesPlace(other):
				return fmt.Errorf("stores %s and %s are one place, so one fault would take both: give each a bucket or a folder of its own", names[j], name)
			case a.expire != other.expire && a.expire != 0 && other.expire != 0:
				return fmt.Errorf("stores %s and %s differ in expire=, which holds for the whole log: give one length of time", names[j], name)
			}
		}
	}
	return nil
}

// resolve fills in what only this machine can tell of a place. It leaves any failure to whoever opens the place.
func (a *Address) resolve() {
	if a.IsFolder() {
		a.path = followLinks(filepath.Clean(a.path))
	} else if a.endpoint == nil {
		a.endpoint, _ = usualEndpoint(a.profile)
	}
}

// followLinks resolves as much of a path as exists.
func followLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(followLinks(parent), filepath.Base(path))
	}
	return path
}

// sharesPlace reports whether two addresses are of one bucket, whatever their prefixes, or of folders of which one holds the other.
func (a *Address) sharesPlace(other *Address) bool {
	switch {
	case a.bucket != other.bucket:
		return false
	case a.IsFolder():
		own, others := asFolder(a.path), asFolder(other.path)
		return strings.HasPrefix(own, others) || strings.HasPrefix(others, own)
	case a.endpoint == nil && other.endpoint == nil:
		return a.profile == other.profile // each profile may have an endpoint of its own
	}
	return serverOf(a.endpoint) == serverOf(other.endpoint)
}

func asFolder(path string) string { return strings.TrimSuffix(filepath.Clean(path), "/") + "/" }

// serverOf spells an endpoint in one way. A host's two usual ports count as one server.
func serverOf(endpoint *url.URL) string {
	if endpoint == nil {
		return ""
	}
	host, port := strings.TrimSuffix(strings.ToLower(endpoint.Hostname()), "."), strings.TrimLeft(endpoint.Port(), "0")
	if host == "localhost" {
		host = "127.0.0.1"
	}
	if port == "80" || port == "443" {
		port = ""
	}
	return host + " " + port
}
