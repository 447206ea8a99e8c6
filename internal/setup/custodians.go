package setup

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/shares"
	"example.com/kestrel/ledger"
)

// SharesDir is where shares wait, in the consortium's folder, until they are handed out.
const SharesDir = "shares"

// A Custody says who keeps the shares of a key. The zero value is three of five.
type Custody struct {
	Custodians []string
	Need       int // 0 is a majority
}

// deal splits a secret, and returns a file for each custodian.
func (c Custody) deal(key []byte, label shares.Label) ([]file, error) {
	if c.Custodians == nil {
		c.Custodians = []string{"custodian-1", "custodian-2", "custodian-3", "custodian-4", "custodian-5"}
	}
	all, err := shares.Split(key, label, c.Custodians, cmp.Or(c.Need, len(c.Custodians)/2+1))
	if err != nil {
		return nil, inputError{err}
	}
	var files []file
	for _, share := range all {
		files = append(files, file{share.FileName(), share.Encode(), secret})
	}
	return files, nil
}

func (c Custody) dealRecoveryKey(consortium string, key ed25519.PrivateKey) ([]file, error) {
	half := ledger.KeyOf(key)
	return c.deal(key.Seed(), shares.Label{Log: consortium, Holds: shares.RecoveryKey, Public: hex.EncodeToString(half[:])})
}

// A KeySource says where the recovery key is. The zero value is wherever founding left it.
type KeySource struct {
	KeyFile string
	Shares  []string // files, or folders of them
}

// openRecoveryKey returns the private half of want.
func (c *Consortium) openRecoveryKey(from KeySource, want ledger.Key) (ed25519.PrivateKey, error) {
	if from.KeyFile == "" && len(from.Shares) == 0 {
		switch whole, dealt := filepath.Join(c.dir, RecoveryKeyFile), filepath.Join(c.dir, SharesDir); {
		case exists(whole):
			from.KeyFile = whole
		case hasShares(dealt, shares.RecoveryKey):
			from.Shares = []string{dealt}
		default:
			return nil, inputf("the recovery key is not in %s: give its shares with --shares, or its file with --key", c.dir)
		}
	}
	if from.KeyFile != "" {
		key, err := enrol.ReadKey(from.KeyFile)
		if err != nil {
			return nil, inputf("the recovery key: %w. If it is split, give --shares", err)
		} else if ledger.KeyOf(key) != want {
			return nil, inputf("that is not the recovery key that genesis names")
		}
		return key, nil
	}
	seed, label, err := shares.Join(shares.RecoveryKey, from.Shares)
	if err != nil {
		return nil, inputError{err}
	}
	if len(seed) != ed25519.SeedSize || ledger.KeyOf(ed25519.NewKeyFromSeed(seed)) != want {
		return nil, inputf("those shares were made for %q, and theirs is not the recovery key that genesis names", label.Log)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// Split writes new shares of the recovery key to a folder that has none. The key's file and earlier shares stay valid, since genesis fixes the key.
func (c *Consortium) Split(from KeySource, custody Custody, out string) error {
	want, err := c.recoveryKey()
	if err != nil {
		return err
	}
	key, err := c.openRecoveryKey(from, want)
	if err != nil {
		return err
	}
	dealt, err := custody.dealRecoveryKey(c.authority.Root.Subject.CommonName, key)
	if err != nil {
		return err
	}
	lock, err := lockFolder(out)
	if err != nil {
		return err
	}
	defer lock.Close()
	if hasShares(out, shares.RecoveryKey) {
		return inputf("%s has shares already, and a share is never overwritten: choose another folder with --out", out)
	}
	if err := writeFiles(out, dealt...); err != nil {
		return err
	}
	_, err = c.openRecoveryKey(KeySource{Shares: []string{out}}, want) // the old copy is about to be destroyed on this word
	return err
}

// KeysLeftIn returns the paths in a consortium's folder that should have gone offline.
func KeysLeftIn(dir string) (paths []string) {
	if whole := filepath.Join(dir, RecoveryKeyFile); exists(whole) {
		paths = append(paths, whole)
	}
	if dealt := filepath.Join(dir, SharesDir); hasShares(dealt, shares.RecoveryKey) || hasShares(dealt, shares.ArchiveKey) {
		paths = append(paths, dealt)
	}
	return paths
}

func hasShares(dir, holds string) bool {
	paths, _ := shares.In(dir, holds) // a folder that is missing has none
	return len(paths) > 0
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
