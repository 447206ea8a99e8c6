package setup

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

const (
	// SignerFile names the external signer that has the root keys. Where it exists, rootKeyFile is not read.
	SignerFile = "signer.toml"
	// registrarKeyFile is named for the root key, so a new root never endorses the registrar's key of a stolen folder.
	registrarKeyFile = "registrar-key-%v.pem"
)

// A newRoot is a pair of root keys that have shown that they sign, and the file that keeps or names them.
type newRoot struct {
	enrol.RootKeys
	file file
}

// makeRoot takes the keys of a signer, which is run in the present folder. With no command, it draws a key.
func makeRoot(command string) (newRoot, error) {
	if command == "" {
		return rootInFile(enrol.NewKey()), nil
	}
	dir, err := os.Getwd()
	if err != nil {
		return newRoot{}, err
	}
	signer := &enrol.ExternalSigner{Command: command, Dir: dir, Timeout: enrol.DefaultSignerTimeout}
	keys, err := signer.Keys()
	if err != nil {
		return newRoot{}, err
	}
	text, err := toml.Marshal(signer)
	const comment = "# The program that signs with the root key, the folder in which it is run, and how long each call may take.\n"
	return newRoot{keys, file{SignerFile, append([]byte(comment), text...), secret}}, err
}

func rootInFile(key ed25519.PrivateKey) newRoot {
	return newRoot{enrol.KeysFrom(key), file{rootKeyFile, enrol.EncodeKey(key), secret}}
}

// readSigner returns nil if the folder names none.
func readSigner(dir string) (*enrol.ExternalSigner, error) {
	path := filepath.Join(dir, SignerFile)
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	signer := new(enrol.ExternalSigner)
	switch meta, err := textfile.DecodeTOML(text, signer); {
	case err != nil:
		return nil, inputf("%s: %w", path, err)
	case len(meta.Undecoded()) > 0:
		return nil, inputf("%s: there is no setting %s", path, meta.Undecoded()[0])
	case strings.TrimSpace(signer.Command) == "":
		return nil, inputf("%s has no command", path)
	case signer.Timeout != 0 && signer.Timeout < time.Second:
		return nil, inputf(`%s: the timeout is under a second: give a unit, as in "15s"`, path)
	}
	return signer, nil
}

// registrarKey returns the key with which the registrar answers in TLS. A signer cannot derive one, so it is drawn when it is first needed.
func (c *Consortium) registrarKey() (ed25519.PrivateKey, error) {
	if c.authority.PrivateKey != nil {
		return enrol.RegistrarKey(c.authority.PrivateKey), nil
	}
	key, err := enrol.ReadKey(filepath.Join(c.dir, fmt.Sprintf(registrarKeyFile, c.RootKey())))
	if errors.Is(err, fs.ErrNotExist) {
		key = enrol.NewKey()
		err = writeFiles(c.dir, c.registrarFile(key))
	}
	return key, err
}

func (c *Consortium) registrarFile(key ed25519.PrivateKey) file {
	return file{fmt.Sprintf(registrarKeyFile, c.RootKey()), enrol.EncodeKey(key), secret}
}

// ExportRoot writes both root keys to a folder, for import into a token, and returns their paths.
func (c *Consortium) ExportRoot(out string) (paths []string, _ error) {
	if c.authority.PrivateKey == nil {
		return nil, inputf("the root key of %s is with a signer, and cannot be exported", c.dir)
	}
	keys := c.authority.Keys()
	files := []file{
		{enrol.RootKeyName + ".key", enrol.EncodeKey(keys.Root), secret},
		{enrol.P256RootKeyName + ".key", enrol.EncodeKey(keys.P256), secret},
	}
	for _, f := range files {
		paths = append(paths, filepath.Join(out, f.name))
		if err := refuseToOverwrite(filepath.Join(out, f.name)); err != nil {
			return nil, err
		}
	}
	return paths, writeFiles(out, files...)
}

// UseSigner has the folder sign through a command from now on, if that has the keys of its root certificate.
func (c *Consortium) UseSigner(command string) error {
	root, err := makeRoot(command)
	if err != nil {
		return err
	}
	sameRoot, sameP256, err := c.certifies(root.RootKeys)
	if err != nil {
		return err
	} else if !sameRoot || !sameP256 {
		return inputf("the signer's keys are not those of %s: import both that `kestrel consortium export-root` writes", filepath.Join(c.dir, rootFile))
	}
	if c.authority.PrivateKey == nil {
		return writeFiles(c.dir, root.file)
	}
	return writeFiles(c.dir, c.registrarFile(enrol.RegistrarKey(c.authority.PrivateKey)), root.file) // so open invitations hold
}

// certifies reports which of two keys the root certificate has.
func (c *Consortium) certifies(keys enrol.RootKeys) (root, p256 bool, _ error) {
	twin, err := enrol.P256Root(c.authority.Root)
	if err != nil {
		return false, false, err
	}
	type publicKey interface{ Equal(crypto.PublicKey) bool }
	return keys.Root.Public().(publicKey).Equal(c.authority.Root.PublicKey), keys.P256.Public().(publicKey).Equal(twin.PublicKey), nil
}

// rootOfEra returns the root keys that a recovery is to name. Only new ones have a file.
func (c *Consortium) rootOfEra(r Restoration, genesis *ledger.Genesis, eras signedEras) (newRoot, error) {
	switch {
	case !r.NewRoot && r.Signer != "":
		return newRoot{}, inputf("--signer names the signer of a new root key, and needs --new-root")
	case !r.NewRoot:
		return newRoot{RootKeys: c.authority.Keys()}, nil
	case r.Signer == "" && exists(filepath.Join(c.dir, SignerFile)):
		return newRoot{}, inputf("the root key is with a signer: name one that has new keys with --signer. To have the new key in a file, move %s away", SignerFile)
	}
	root, err := makeRoot(r.Signer)
	if err != nil {
		return root, err
	}
	sameRoot, sameP256, err := c.certifies(root.RootKeys)
	used := sameRoot || sameP256 || root.Key() == genesis.Root
	for _, era := range eras {
		used = used || root.Key() == era.Signed.Root
	}
	if used {
		return root, inputf("the signer has a root key that this log has had before: give it two new keys")
	}
	return root, err
}
