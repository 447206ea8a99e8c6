package logkey

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// File is the name of a full node's ring, in its data folder.
const File = "log-keys"

// A ring's file is text. After the heading each line has a key's id and the key, in hex, and then perhaps the word for Recovered.
// A line checks itself, so rot costs only the keys that it touches.
const (
	heading       = "# Kestrel log keys. With a store of the archive, these open every entry."
	recoveredWord = "recovered"
)

// Held is a key in a ring.
type Held struct {
	Key Key
	// Recovered says that the key came with a recovery. It may have sealed objects, though the log has no record of it.
	Recovered bool
}

// A Ring is some keys, by their ids. One that is shared is never changed.
type Ring map[ledger.Hash]Held

// With returns a ring that also has some keys.
func (r Ring) With(recovered bool, keys ...Key) Ring {
	next := make(Ring, len(r)+len(keys))
	maps.Copy(next, r)
	for _, key := range keys {
		id := key.ID()
		next[id] = Held{key, recovered || r[id].Recovered}
	}
	return next
}

// Union returns a ring that also has another's keys.
func (r Ring) Union(other Ring) Ring {
	next := r.With(false)
	for id, held := range other {
		next[id] = Held{held.Key, held.Recovered || r[id].Recovered}
	}
	return next
}

// Has reports whether the ring has the key with an id.
func (r Ring) Has(id ledger.Hash) bool {
	_, has := r[id]
	return has
}

// IDs returns those of the keys, in order.
func (r Ring) IDs() []ledger.Hash {
	return slices.SortedFunc(maps.Keys(r), func(a, b ledger.Hash) int { return bytes.Compare(a[:], b[:]) })
}

// Keys returns those with some ids. It passes over any that the ring lacks.
func (r Ring) Keys(ids []ledger.Hash) (keys []Key) {
	for _, id := range ids {
		if held, ok := r[id]; ok {
			keys = append(keys, held.Key)
		}
	}
	return keys
}

// Encode returns the ring's file.
func (r Ring) Encode() []byte {
	text := []byte(heading + "\n")
	for _, id := range r.IDs() {
		held := r[id]
		text = fmt.Appendf(text, "%x %x", id[:], held.Key[:])
		if held.Recovered {
			text = append(text, " "+recoveredWord...)
		}
		text = append(text, '\n')
	}
	return text
}

// Parse returns the keys of a file's sound lines.
func Parse(text []byte) Ring {
	ring := Ring{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		var id ledger.Hash
		key, err := hex.DecodeString(fields[1])
		if err == nil && len(key) == len(Key{}) && id.UnmarshalText([]byte(fields[0])) == nil && Key(key).ID() == id {
			ring[id] = Held{Key(key), slices.Contains(fields[2:], recoveredWord)}
		}
	}
	return ring
}

// Load returns what can be read of a data folder's ring. The file may be missing, or may have rotted.
func Load(folder disk.Folder) (Ring, error) {
	text, err := folder.Read(File, 0, 0, disk.ToEnd)
	return Parse(text), disk.UnlessUnreadable(err)
}

// Save replaces a data folder's ring in one durable step.
func (r Ring) Save(folder disk.Folder) error { return folder.Replace(File, r.Encode()) }
