package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// ReadArchiveKey reads the public half of an archive key. It checks no signature.
func ReadArchiveKey(path string) (key ledger.ArchiveKey, _ error) {
	data, err := textfile.Read(path)
	if err != nil {
		return key, err
	}
	if json.Unmarshal(data, &key) != nil || key.Signature == (ledger.Signature{}) { // the error might quote a share
		return key, fmt.Errorf("%s is not the signed public half of an archive key, whose file is named %s", path, logkey.PublicFile)
	}
	return key, nil
}

// issuedArchiveKey returns the one that lies beside a node's certificate, or zero if the consortium issues none.
func issuedArchiveKey(certificate string, genesis *ledger.Genesis, credentials *enrol.Credentials) (ledger.Hash, error) {
	path := filepath.Join(filepath.Dir(certificate), logkey.PublicFile)
	key, err := ReadArchiveKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ledger.Hash{}, nil
	} else if err != nil {
		return ledger.Hash{}, err
	}
	root, _, err := enrol.NamedRoot(credentials.Root, ledger.NewLineage(genesis))
	if err == nil {
		err = key.Verify(genesis.ID(), root)
	}
	if err != nil {
		return ledger.Hash{}, fmt.Errorf("%s: %w: use the files that were issued together", path, err)
	}
	return key.Public, nil
}
