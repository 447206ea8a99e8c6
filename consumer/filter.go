package consumer

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Filter chooses entries. The zero value chooses all but consumers' records.
// A consumer's filter never changes, since its place has passed the entries that the filter left out.
type Filter struct {
	Origins []string // if any, only these hospitals' entries
	Keys    []string // if any, only entries with these keys
	Except  string   // if set, none of this hospital's entries

	// Match, if set, must choose an entry too. Label stands for it in the consumer's records: give another rule another label.
	Match func(*client.Entry) bool
	Label string

	// Skip lists entries to leave out, by [ID]: those that a sink will never take, and a person has settled. It alone may change.
	// POSITION-discarded leaves out a waiting entry that the log has discarded, and what waited behind it.
	// eraERA-before-POSITION-discarded lets a shard go on whose next entries are discarded, if they are all before that position of that era.
	Skip []string
}

// discarded stands for the hash in the id of a waiting entry that cannot be read any more.
const discarded = "discarded"

// settledID is the format of an id that stands for all discarded entries before a position. A restore gives positions to other entries, so it names its era.
const settledID = "era%d-before-%d-" + discarded

var validID = regexp.MustCompile(`^([0-9]+-[0-9a-f]{16}|(era[0-9]+-before-)?[0-9]+-` + discarded + `)$`)

func (f Filter) settledBefore(era uint64) (settled ledger.Position) {
	for _, id := range f.Skip {
		var itsEra uint64
		var before ledger.Position
		if _, err := fmt.Sscanf(id, settledID, &itsEra, &before); err == nil && itsEra == era {
			settled = max(settled, before)
		}
	}
	return settled
}

func (f Filter) check() error {
	for _, name := range slices.Concat(f.Origins, f.Keys) {
		if name == "" || len(name) > ledger.MaxStringBytes || !utf8.ValidString(name) {
			return fmt.Errorf("%w: a filter's hospitals and keys have 1 to %d bytes of UTF-8", client.ErrInvalid, ledger.MaxStringBytes)
		}
	}
	for _, id := range f.Skip {
		if !validID.MatchString(id) {
			return fmt.Errorf("%w: %q is not an entry's id, such as 5120-9f86d081884c7d65", client.ErrInvalid, id)
		}
	}
	return nil
}

// sorted returns the filter in the form that chooses and hash need.
func (f Filter) sorted() Filter {
	f.Origins = slices.Compact(slices.Sorted(slices.Values(f.Origins)))
	f.Keys = slices.Compact(slices.Sorted(slices.Values(f.Keys)))
	return f
}

func (f Filter) chooses(e *client.Entry) bool {
	return allows(f.Origins, e.Origin) && allows(f.Keys, e.Key) && (f.Except == "" || e.Origin != f.Except) && (f.Match == nil || f.Match(e))
}

// beforeSkipped returns the entries as far as the first that is to be skipped. Such an entry is chosen like any other,
// since it may be the one that shows a new holder which key is waiting.
func (f Filter) beforeSkipped(entries []client.Entry) []client.Entry {
	for _, id := range f.Skip {
		digits, _, _ := strings.Cut(id, "-")
		position, _ := strconv.ParseUint(digits, 10, 64)
		i, found := slices.BinarySearchFunc(entries, ledger.Position(position), byPosition)
		if found && ID(&entries[i]) == id {
			entries = entries[:i]
		}
	}
	return entries
}

func allows(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found || len(sorted) == 0
}

// hash stands for the filter in records, which thus list no patient.
func (f Filter) hash() string {
	var text []byte
	for _, list := range [][]string{f.Origins, f.Keys, {f.Label}} {
		for _, name := range list {
			text = fmt.Appendf(text, "%d:%s", len(name), name)
		}
		text = append(text, ';')
	}
	sum := sha256.Sum256(append(text, f.Except...))
	return hex.EncodeToString(sum[:16])
}

func shardOf(key string, shards int) int {
	return int(int64(crc32.ChecksumIEEE([]byte(key))) % int64(shards))
}
