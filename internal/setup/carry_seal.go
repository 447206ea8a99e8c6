package setup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/ledger"
)

// A restore may give up the block that sealed the archive, or that replaced its key. See journal/bugs/recovery/bug-restore-undid-the-seal.md.
//
// Invariant: an era wraps log keys only to the latest archive key that committed blocks show. On any sign of a later one, it waits for two hospitals.

// archiveKeysDir has an empty file for each archive key that the root key has signed since the founding, named by its public half.
const archiveKeysDir = "archive-keys"

func (c *Consortium) noteArchiveKey(half ledger.Hash) error {
	return writeFiles(filepath.Join(c.dir, archiveKeysDir), file{hex.EncodeToString(half[:]), nil, public})
}

// carrySeal gives a draft the changes that keep the archive sealed, and says in restored what they come to.
func (c *Consortium) carrySeal(ctx context.Context, genesis *ledger.Genesis, draft *recovery.Draft, eras signedEras, later []*state.Membership, restored *Restored) error {
	base := &draft.Membership.Sealing
	known := slices.Clone(base.ArchiveKeys)
	var carried []state.Change
	for _, f := range eras.sealsSince(draft.Base(), restored.Unused, later) {
		if f.Fact == state.Doubted {
			restored.SealInDoubt = "an era that is given up did not know the archive key"
		} else if !slices.Contains(known, f.Marker) {
			known, restored.ArchiveKey = append(known, f.Marker), f.Marker
			carried = append(carried, state.Change{Kind: state.Attest, Finding: f})
		}
	}
	founding, err := c.foundingArchiveKey()
	if err != nil {
		return err
	}
	rootReplaced := restored.NewRoot || slices.ContainsFunc(eras, func(r *signedEra) bool {
		return r.follows(draft.Base()) && r.Signed.Root != draft.Root()
	})
	sign, err := c.signOfOtherKey(ctx, genesis, draft.Base(), restored.Stores, append(slices.Clip(known), founding))
	switch {
	case err != nil:
		return err
	case sign != "":
		restored.SealInDoubt = sign
	case base.InDoubt:
		restored.SealInDoubt = "the key was in doubt at the last block that is kept"
	case len(carried) > 0 && rootReplaced: // a thief of the root key may have named it
		restored.SealInDoubt = "a block that is given up named an archive key, and the root key that signed that is replaced"
	case len(carried) > 0 && draft.Membership.Protocol < ledger.Protocol9:
		restored.SealInDoubt = "the blocks that sealed the archive, and that upgraded the log, are given up"
	case len(known) == 0 && founding == ledger.Hash{} && len(draft.Keys) > 0:
		restored.SealInDoubt = "there are log keys, so a block that is given up sealed the archive"
	}
	switch {
	case draft.Membership.Protocol >= ledger.Protocol9 && restored.SealInDoubt != "":
		draft.Seal = append(carried, state.Change{Kind: state.Attest, Finding: state.Finding{Fact: state.Doubted}}) //nolint:gocritic // carried is done with
	case draft.Membership.Protocol >= ledger.Protocol9:
		draft.Seal = carried
	case restored.SealInDoubt != "" && len(draft.Keys) == 0:
		draft.Keys = []logkey.Key{logkey.New()} // such a log cannot record the doubt, but a node with any log key stores nothing in the clear
	}
	return nil
}

// sealsSince returns, oldest first, what the recoveries after a block and the later memberships say of the archive's keys.
func (eras signedEras) sealsSince(block *ledger.Header, unused []uint, later []*state.Membership) (found []state.Finding) {
	for _, r := range eras {
		for _, change := range r.Changes {
			idleDoubt := change.Finding.Fact == state.Doubted && slices.Contains(unused, uint(r.Signed.Era()))
			if change.CarriesSeal() && r.follows(block) && !idleDoubt {
				found = append(found, change.Finding)
			}
		}
	}
	for _, m := range later {
		for _, key := range m.Sealing.ArchiveKeys {
			found = append(found, state.Finding{Fact: state.Rekeyed, Marker: key, At: m.Sealing.ClearUntil})
		}
	}
	return found
}

// signOfOtherKey says what points to an archive key besides the known ones, if anything does. No sign proves that such a key was ever in force.
func (c *Consortium) signOfOtherKey(ctx context.Context, genesis *ledger.Genesis, base *ledger.Header, stores []string, known []ledger.Hash) (string, error) {
	dir := filepath.Join(c.dir, archiveKeysDir)
	notes, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, note := range notes {
		var key ledger.Hash
		if key.UnmarshalText([]byte(note.Name())) == nil && !slices.Contains(known, key) {
			return fmt.Sprintf("no block that survives has the archive key %v. If that was never given to the log, delete %s and run this again", key, filepath.Join(dir, note.Name())), nil
		}
	}
	for _, address := range stores {
		var keys []ledger.Hash
		store, err := archive.Open(address, genesis.ID())
		if err == nil {
			keys, err = store.WrappedToAfter(ctx, base)
		}
		if err != nil {
			return "", inputf("the archive: %w", err)
		}
		if i := slices.IndexFunc(keys, func(key ledger.Hash) bool { return !slices.Contains(known, key) }); i >= 0 {
			return fmt.Sprintf("a store has wraps to the archive key %v, which no block that survives has", keys[i]), nil
		}
	}
	return "", nil
}
