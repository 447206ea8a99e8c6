package kept

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/ledger"
)

// A revocation is for good, and a recovery may give up the block that holds it. So its operator keeps a signed note, outside the log.

// RevocationSuffix ends the name of each note's file.
const RevocationSuffix = ".revocation"

// noteSeen is above every block, so no leader can use a note as a request, and no request that the log refused can pass for a note.
const noteSeen = 1 << 63

// A Revocation is an operator's signed note that the log has accepted its revocation of a key. Its file holds the encoded request.
type Revocation struct {
	ledger.AdminRequest
	Key ledger.Key
	Era uint64 // the latest in which the log is known to have had it; only the file's name says so
}

// SignRevocation returns a note.
func SignRevocation(log ledger.Hash, operator *ledger.Enrolment, private ed25519.PrivateKey, key ledger.Key, era uint64) *Revocation {
	request := ledger.AdminRequest{Operator: *operator, Seen: noteSeen, Command: ledger.Revoking(key)}
	return &Revocation{*request.Sign(log, private), key, era}
}

// CheckSignature requires that the holder of the private key signed the note, for this log. Ed25519 signs one message in one way.
func (r *Revocation) CheckSignature(log ledger.Hash, private ed25519.PrivateKey) error {
	if r.Sign(log, private).Signature != r.Signature {
		return errors.New("its note is damaged, or of another log")
	}
	return nil
}

func (r *Revocation) stem() string {
	return fmt.Sprintf("revoked-%x-by-%x-in-", r.Key[:], r.Operator.Key[:8])
}

// Save writes the note to a folder, durably, in place of any of another era.
func (r *Revocation) Save(dir string) error {
	if err := MakeFolder(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".revoked-")
	if err != nil {
		return err
	}
	name := fmt.Sprint(r.stem(), r.Era, RevocationSuffix)
	_, err = file.Write(ledger.Marshal(&r.AdminRequest))
	if err = errors.Join(err, syncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(dir, name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	} else if err := syncFolder(dir); err != nil {
		return err
	}
	others, _ := fs.Glob(os.DirFS(dir), r.stem()+"*") // the pattern is sound
	for _, other := range others {
		if other != name {
			_ = os.Remove(filepath.Join(dir, other)) // one that stays only has the revocation repeated
		}
	}
	return nil
}

// ReadRevocation reads a note. It checks no signature.
func ReadRevocation(path string) (*Revocation, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Revocation)
	err = ledger.Unmarshal(data, &r.AdminRequest)
	verb, args := r.Command.Split()
	if err != nil || r.Seen != noteSeen || verb != ledger.VerbRevoke || r.Key.UnmarshalText([]byte(args[0])) != nil {
		return nil, fmt.Errorf("%s is not a sound note of a revocation: find out which key it named, revoke that, and remove the file", path)
	}
	_, _ = fmt.Sscan(strings.TrimSuffix(strings.TrimPrefix(filepath.Base(path), r.stem()), RevocationSuffix), &r.Era) // a renamed note is of era 0
	return r, nil
}

// ReadRevocations returns the sound notes in a folder, which need not exist, and an error for the others.
func ReadRevocations(dir string) (notes []*Revocation, failed error) {
	if info, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
		return nil, nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != RevocationSuffix {
			continue
		}
		if note, err := ReadRevocation(filepath.Join(dir, entry.Name())); err == nil {
			notes = append(notes, note)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failed = errors.Join(failed, err)
		}
	}
	return notes, failed
}
