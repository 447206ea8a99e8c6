package setup

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/shares"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

const (
	// ArchiveKeyFile is the private half of a trial's archive key. Any other consortium has that only as shares.
	ArchiveKeyFile = "archive-key.pem"
	// firstArchiveKeyFile is the public half of the key with which a consortium was founded. Each node is issued it, signed.
	firstArchiveKeyFile = "first-archive-key.json"
	// mustSealFile is left by a recovery that gave up a seal. That era's log may not say that the archive is sealed, so later certificates do.
	mustSealFile = "archive-must-be-sealed"

	// maxUnrecordedKeys bounds the keys that a recovery carries and that its base does not record. Any node can plant such keys in a store.
	maxUnrecordedKeys = 256
)

// foundArchiveKey returns the shares and the other files of a new consortium's archive key.
func (f Founding) foundArchiveKey(consortium string) (dealt, files []file, err error) {
	if !f.Sealed {
		return nil, nil, nil
	}
	key := logkey.NewArchiveKey()
	files = []file{jsonFile(firstArchiveKeyFile, key.Public())}
	if f.WholeRecoveryKey {
		return nil, append([]file{{ArchiveKeyFile, key.Encode(), secret}}, files...), nil
	}
	dealt, err = f.dealArchiveKey(consortium, key)
	return dealt, files, err
}

func (c Custody) dealArchiveKey(consortium string, key logkey.ArchiveKey) ([]file, error) {
	half := key.Public()
	return c.deal(key.Secret(), shares.Label{Log: consortium, Holds: shares.ArchiveKey, Public: hex.EncodeToString(half[:])})
}

// signedArchiveKey returns the file that has the root key's word for a public half.
func (c *Consortium) signedArchiveKey(genesis *ledger.Genesis, half ledger.Hash) (file, error) {
	signed, err := ledger.SignArchiveKey(genesis.ID(), half, c.authority.Signer())
	return jsonFile(logkey.PublicFile, signed), err
}

// foundingArchiveKey returns the public half of the key with which the consortium was founded, or zero.
func (c *Consortium) foundingArchiveKey() (half ledger.Hash, _ error) {
	data, err := textfile.Read(filepath.Join(c.dir, firstArchiveKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return half, nil
	} else if err != nil {
		return half, err
	}
	if err := json.Unmarshal(data, &half); err != nil {
		return half, fmt.Errorf("%s: %w", firstArchiveKeyFile, err)
	}
	return half, nil
}

// firstArchiveKey returns what a full node is issued if the consortium was founded sealed, and otherwise nothing.
func (c *Consortium) firstArchiveKey(genesis *ledger.Genesis) ([]file, error) {
	half, err := c.foundingArchiveKey()
	if err != nil || half == (ledger.Hash{}) {
		return nil, err
	}
	signed, err := c.signedArchiveKey(genesis, half)
	return []file{signed}, err
}

// NewArchiveKey writes the shares of a new archive key to a folder that has none, with its public half, signed. Two hospitals must then give that to the log.
func (c *Consortium) NewArchiveKey(custody Custody, out string) error {
	genesis, err := c.requireGenesis()
	if err != nil {
		return err
	}
	key := logkey.NewArchiveKey()
	dealt, err := custody.dealArchiveKey(c.authority.Root.Subject.CommonName, key)
	if err != nil {
		return err
	}
	signed, err := c.signedArchiveKey(genesis, key.Public())
	if err != nil {
		return err
	}
	lock, err := lockFolder(out)
	if err != nil {
		return err
	}
	defer lock.Close()
	if hasShares(out, shares.ArchiveKey) || exists(filepath.Join(out, logkey.PublicFile)) {
		return inputf("%s has an archive key already, and a key is never overwritten: choose another folder with --out", out)
	}
	if err := writeFiles(out, dealt...); err != nil {
		return err
	}
	if _, err := joinArchiveKey([]string{out}); err != nil { // no public half may be used whose shares do not open
		return err
	}
	if err := c.noteArchiveKey(key.Public()); err != nil { // first, so that no key is in force without its note
		return err
	}
	return writeFiles(out, signed)
}

func joinArchiveKey(paths []string) (logkey.ArchiveKey, error) {
	joined, _, err := shares.Join(shares.ArchiveKey, paths)
	if err != nil {
		return logkey.ArchiveKey{}, inputError{err}
	}
	return logkey.ArchiveKeyOf(joined)
}

// ArchiveKeys says where a command finds the keys of a sealed archive.
type ArchiveKeys struct {
	Files  []string // each a file of log keys, a data folder that has one, or an archive key
	Shares []string // of the archive key: files, or folders of them
	Lost   []string // the ids of log keys that are given up
}

// AddTo reads the keys.
func (from ArchiveKeys) AddTo(keychain *archive.Keychain) error {
	for _, path := range from.Files {
		if err := addKeyFile(keychain, path); err != nil {
			return err
		}
	}
	if len(from.Shares) > 0 {
		key, err := joinArchiveKey(from.Shares)
		if err != nil {
			return err
		}
		keychain.AddArchiveKey(key)
	}
	for _, text := range from.Lost {
		var id ledger.Hash
		if id.UnmarshalText([]byte(text)) != nil {
			return inputf("%q is not the id of a log key, which has 64 hex digits", text)
		}
		keychain.GiveUp(id)
	}
	return nil
}

// KeyFileIn returns the file of log keys in a path that is a folder, and otherwise the path.
func KeyFileIn(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, logkey.File)
	}
	return path
}

func addKeyFile(keychain *archive.Keychain, path string) error {
	text, err := textfile.Read(KeyFileIn(path))
	if err != nil {
		return inputError{err}
	}
	if key, ok := logkey.ParseArchiveKey(text); ok {
		keychain.AddArchiveKey(key)
	} else if ring := logkey.Parse(text); len(ring) > 0 {
		keychain.AddRing(ring)
	} else {
		return inputf("%s has no key of an archive: give a full node's %s file, or what kestrel archive unlock wrote. Shares go with --shares", path, logkey.File)
	}
	return nil
}

// sortShares tells the shares of the archive key from the others. A folder may have both kinds. Beside a whole recovery key, all are the archive's.
func (from KeySource) sortShares() (ofArchive, others []string) {
	if from.KeyFile != "" {
		return from.Shares, nil
	}
	for _, path := range from.Shares {
		share, err := shares.Read(path)
		damaged := err != nil && strings.HasSuffix(path, "."+shares.ArchiveKey+".share") // so that a dry run names it too
		archives := damaged || err == nil && share.Holds == shares.ArchiveKey || hasShares(path, shares.ArchiveKey)
		if archives {
			ofArchive = append(ofArchive, path)
		}
		if !archives || hasShares(path, shares.RecoveryKey) {
			others = append(others, path)
		}
	}
	return ofArchive, others
}

// gatherKeys returns a context whose keychain has every log key that a restoration can come by: those that it was given, those in
// the kept folders, and those wrapped in the stores.
func (c *Consortium) gatherKeys(ctx context.Context, genesis *ledger.Genesis, r *Restoration, archiveShares []string) (context.Context, error) {
	keychain := archive.KeychainOf(ctx)
	given := ArchiveKeys{Shares: archiveShares}
	if whole := filepath.Join(c.dir, ArchiveKeyFile); exists(whole) {
		given.Files = []string{whole}
	}
	if err := given.AddTo(keychain); err != nil {
		return nil, err
	}
	if key, err := joinArchiveKey([]string{filepath.Join(c.dir, SharesDir)}); err == nil { // they should have been handed out
		keychain.AddArchiveKey(key)
	}
	for _, dir := range r.Folders {
		ring, err := logkey.Load(disk.Folder{FS: vfs.OS{}, Dir: dir})
		if err != nil {
			return nil, inputError{err}
		}
		keychain.AddRing(ring)
	}
	for _, address := range r.Stores {
		store, err := archive.Open(address, genesis.ID())
		if err == nil {
			err = keychain.Unlock(ctx, store)
		}
		if err != nil {
			return nil, inputf("the archive: %w", err)
		}
	}
	return keychain.Apply(ctx), nil
}

// keysForEra returns the log keys that a recovery is to carry to the nodes. It fails if one is lacking that the log records, unless that is given up.
// A key may have sealed blocks below the base though a later block recorded it, so those that the restoration has used come too.
func keysForEra(ctx context.Context, sealing *state.Sealing) ([]logkey.Key, error) {
	ring, used, lost := archive.KeychainOf(ctx).Ring()
	var ids []ledger.Hash
	for _, recorded := range sealing.LogKeys {
		if !ring.Has(recorded.ID) && !slices.Contains(lost, recorded.ID) {
			return nil, inputf("the archive is sealed, and its log key %x was not given, so no node could open what that seals. "+
				"Give a full node's %s file with --keys, or the archive key's shares with --shares and a store with --archive. "+
				"If it is lost for good, name it with --lost-key", recorded.ID[:], logkey.File)
		}
		ids = append(ids, recorded.ID)
	}
	for _, id := range slices.Concat(used, ring.IDs()) {
		if len(ids) < len(sealing.LogKeys)+maxUnrecordedKeys && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ring.Keys(ids), nil
}

// mustSeal reports whether a full node that is enrolled now may store nothing in the clear, whatever the log records.
func (c *Consortium) mustSeal() bool {
	return exists(filepath.Join(c.dir, firstArchiveKeyFile)) || exists(filepath.Join(c.dir, mustSealFile))
}

// requireSealing makes mustSeal true for good.
func (c *Consortium) requireSealing() error {
	if c.mustSeal() {
		return nil
	}
	return writeFiles(c.dir, file{mustSealFile, []byte("A recovery gave up a seal of the archive. Full nodes that are enrolled since store nothing in the clear.\n"), public})
}

// AddLogKeys adds some keys to those in a stopped full node's data folder. Any other node is given none.
func AddLogKeys(n *config.Node, added logkey.Ring) error {
	folder := disk.Folder{FS: vfs.OS{}, Dir: n.DataDir}
	own, err := logkey.Load(folder)
	if err != nil || len(added) == 0 || !n.HasStores() || n.GatewayOnly {
		return err
	}
	return own.Union(added).Save(folder)
}
