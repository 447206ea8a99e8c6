package setup

import (
	"path/filepath"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A Founding says how a new consortium keeps its keys.
type Founding struct {
	Custody
	Signer string // the command of an [enrol.ExternalSigner] that has the root keys; empty draws a key, for a file
	// WholeRecoveryKey leaves the recovery key in RecoveryKeyFile. That suits only a trial, whose every key is on one machine.
	WholeRecoveryKey bool
	// Sealed also makes an archive key, which is kept as the recovery key is. The log's archive is then sealed from its first object.
	Sealed bool
	// OutlinesOff has the log begin with outlines off, so that no scoped key is ever given one.
	OutlinesOff bool
}

// Found makes the consortium of a trial.
func Found(dir, name string) (*Consortium, error) {
	return Founding{WholeRecoveryKey: true}.Found(dir, name)
}

// Found makes a consortium's root key, and the shares of its recovery key.
func (f Founding) Found(dir, name string) (*Consortium, error) {
	if name == "" {
		return nil, inputf("a consortium needs a name")
	}
	root, err := makeRoot(f.Signer)
	if err != nil {
		return nil, err
	}
	authority, err := root.NewAuthority(name)
	if err != nil {
		return nil, err
	}
	recoveryKey := enrol.NewKey()
	files := []file{
		jsonFile(recoveryPublicFile, ledger.KeyOf(recoveryKey)),
		{rootFile, enrol.EncodeCertificate(authority.Root), public},
		{scopedFile, []byte(scopedText), public},
		root.file,
	}
	if f.OutlinesOff {
		files = append([]file{{outlinesOffFile, []byte(outlinesOffText), public}}, files...)
	}
	var dealt []file
	if f.WholeRecoveryKey {
		files = append([]file{{RecoveryKeyFile, enrol.EncodeKey(recoveryKey), secret}}, files...)
	} else {
		dealt, err = f.dealRecoveryKey(name, recoveryKey)
		if err != nil {
			return nil, err
		}
	}
	archiveShares, archiveFiles, err := f.foundArchiveKey(name)
	if err != nil {
		return nil, err
	}
	dealt, files = append(dealt, archiveShares...), append(archiveFiles, files...)
	if err := writeNewConsortium(dir, dealt, files); err != nil {
		return nil, err
	}
	return &Consortium{dir: dir, authority: authority}, nil
}

// writeNewConsortium writes the shares first, so that no folder can be used whose recovery key was not saved.
func writeNewConsortium(dir string, dealt, files []file) error {
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range []string{rootKeyFile, SignerFile, RecoveryKeyFile, ArchiveKeyFile, recoveryPublicFile, rootFile, SharesDir} { // any private key may be kept elsewhere
		if err := refuseToOverwrite(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if len(dealt) > 0 {
		if err := writeFiles(filepath.Join(dir, SharesDir), dealt...); err != nil {
			return err
		}
	}
	return writeFiles(dir, files...)
}
