package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Union returns an archive that has every object of some stores of one log, and takes none. It is for a restore, which must
// judge all that survives as a whole. A node has a [Set], since it goes on while a store is away: a union's listings fail then.
//
// Each store cuts its own segments, so a [Reader] meets the others' as it would a second upload of the same blocks.
func Union(stores ...*Archive) *Archive {
	if len(stores) == 1 {
		return stores[0]
	}
	all := &Archive{bucket: union(stores), log: stores[0].log}
	for _, store := range stores {
		all.Expire = max(all.Expire, store.Expire)
		all.writeOffs = append(all.writeOffs, store.writeOffs...)
	}
	return all
}

// A union is a bucket that reads from several. The copies of one name in different stores are its versions, so a damaged one hides no other.
type union []*Archive

var errUnion = errors.New("a union of stores can only be read")

func (u union) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	return u.first(func(b bucket) ([]byte, error) { return b.get(ctx, name, maxBytes) })
}

func (u union) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	return u.first(func(b bucket) ([]byte, error) { return b.getPart(ctx, name, p) })
}

// first returns the first store's answer that is no failure, or else the failure that leaves the most doubt.
func (u union) first(get func(bucket) ([]byte, error)) (_ []byte, failure error) {
	doubt := func(err error) int {
		return slices.Index([]bool{errors.Is(err, fs.ErrNotExist), Lacks(err), Unusable(err), true}, true)
	}
	for _, store := range u {
		data, err := get(store.bucket)
		if err == nil {
			return data, nil
		} else if failure == nil || doubt(err) > doubt(failure) {
			failure = err
		}
	}
	return nil, failure
}

// list gives each name once. Its size is the one that the name says, if any store has that.
func (u union) list(ctx context.Context, dir, after string, limit int) (all []listed, _ error) {
	for i, store := range u {
		page, err := store.bucket.list(ctx, dir, after, limit)
		if err != nil {
			return nil, fmt.Errorf("store %d of %d: %w", i+1, len(u), err)
		}
		all = append(all, page...)
	}
	misfit := func(object listed) int {
		if n, _ := parseName(Kind(dir), object.name); int64(n.Bytes) == object.bytes { //nolint:gosec // below 2^63
			return 0
		}
		return 1
	}
	slices.SortFunc(all, func(a, b listed) int {
		if a.name != b.name {
			return cmp.Compare(a.name, b.name)
		}
		return misfit(a) - misfit(b)
	})
	all = slices.CompactFunc(all, func(a, b listed) bool { return a.name == b.name })
	return all[:min(len(all), limit)], nil
}

// earlier gives each store's versions, with ids of the form INDEX/ID. The id of a store's latest is empty, and its size is left to list.
func (u union) earlier(ctx context.Context, name string) (all []version, _ error) {
	for i, store := range u {
		versions, err := store.bucket.earlier(ctx, name)
		if err != nil {
			return nil, err
		}
		for _, v := range append([]version{{}}, versions...) {
			v.id = fmt.Sprint(i, "/", v.id)
			all = append(all, v)
		}
	}
	return all, nil
}

func (u union) getVersion(ctx context.Context, name, id string, maxBytes uint64) ([]byte, error) {
	index, id, _ := strings.Cut(id, "/")
	i, err := strconv.Atoi(index)
	if err != nil {
		return nil, err
	} else if id == "" {
		return u[i].bucket.get(ctx, name, maxBytes)
	}
	return u[i].bucket.getVersion(ctx, name, id, maxBytes)
}

func (union) put(context.Context, string, []byte, bool) error { return errUnion }
func (union) remove(context.Context, string) error            { return errUnion }
func (union) checkConditions(context.Context) error           { return errUnion }
func (union) probe(context.Context, time.Duration) error      { return errUnion }
