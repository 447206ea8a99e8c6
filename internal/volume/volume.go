// Package volume tells whether a node's folders are on encrypted volumes. It sees only Linux's dm-crypt, which LUKS uses.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A Policy is the setting encrypted_volume.
type Policy string

// The policies. None keeps a node from starting.
const (
	Warn     Policy = ""         // setting up warns unless dm-crypt is found
	Required Policy = "required" // setting up refuses unless dm-crypt is found
	Declared Policy = "declared" // the operator answers for encryption that the kernel cannot see
	No       Policy = "no"       // the operator accepts a plain volume
)

// Check refuses a misspelt policy.
func (p Policy) Check() error {
	switch p {
	case Warn, Required, Declared, No:
		return nil
	}
	return fmt.Errorf("it may be %q, %q or %q, and not %q", Required, Declared, No, p)
}

// An Answer is what a node says of its volumes.
type Answer string

// The answers.
const (
	Encrypted  Answer = "encrypted" // every path to a disk passes through dm-crypt
	OnTrust    Answer = "declared"
	Plain      Answer = "plain"   // some path to a disk does not
	CannotTell Answer = "unknown" // no block device is to be seen, as with btrfs, ZFS, NFS, an overlay or a loop device
)

// maxLayers bounds a stack of devices.
const maxLayers = 16

// A Sys is the folder where sysfs is mounted.
type Sys string

// Kernel is this machine's sysfs.
const Kernel Sys = "/sys"

// Judge returns the worst answer of some folders, and the first folder that has it. A folder that is yet to be made counts as its parent.
func (s Sys) Judge(policy Policy, folders ...string) (worst Answer, of string) {
	worst = Encrypted
	for _, folder := range folders {
		if answer := worse(worst, s.ofFolder(folder)); answer != worst {
			worst, of = answer, folder
		}
	}
	if worst != Encrypted && policy == Declared {
		return OnTrust, of
	}
	return worst, of
}

// Doubt returns why some folders do not meet a policy, or nil.
func (s Sys) Doubt(policy Policy, folders ...string) error {
	switch answer, folder := s.Judge(policy, folders...); {
	case policy == No:
	case answer == Plain:
		return fmt.Errorf(`%s is not on an encrypted volume, so whoever takes its disk can read it: use LUKS, `+
			`or set encrypted_volume = "declared" if a cloud or an array encrypts it, or "no" to accept that`, folder)
	case answer == CannotTell:
		return fmt.Errorf(`the kernel does not show whether %s is on an encrypted volume: set encrypted_volume = "declared" if it is, or "no" to accept that it is not`, folder)
	}
	return nil
}

func worse(a, b Answer) Answer {
	if a == Plain || b == Encrypted {
		return a
	}
	return b
}

func (s Sys) ofFolder(folder string) Answer {
	number, err := deviceOf(folder)
	if parent := filepath.Dir(folder); errors.Is(err, fs.ErrNotExist) && parent != folder {
		return s.ofFolder(parent)
	} else if err != nil {
		return CannotTell
	}
	return ofDevice(filepath.Join(string(s), "dev", "block", number), maxLayers)
}

// ofDevice judges a block device by its link in sysfs.
func ofDevice(link string, layers int) Answer {
	device, err := filepath.EvalSymlinks(link)
	if err != nil || layers == 0 {
		return CannotTell
	}
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(device, name))
		return err == nil
	}
	uuid, _ := os.ReadFile(filepath.Join(device, "dm", "uuid")) // only a mapped device has one
	switch {
	case encrypts(string(uuid)):
		return Encrypted
	case has("partition"):
		return ofDevice(filepath.Dir(device), layers-1)
	case has("loop"):
		return CannotTell
	}
	below, err := os.ReadDir(filepath.Join(device, "slaves"))
	if err != nil {
		return CannotTell
	} else if len(below) == 0 {
		return Plain
	}
	worst := Encrypted
	for _, entry := range below {
		worst = worse(worst, ofDevice(filepath.Join(device, "slaves", entry.Name()), layers-1))
	}
	return worst
}

// encrypts reads the kind that cryptsetup puts in a mapping's uuid. Its other kinds, such as INTEGRITY and VERITY, hide nothing.
func encrypts(uuid string) bool {
	return strings.HasPrefix(uuid, "CRYPT-LUKS") || strings.HasPrefix(uuid, "CRYPT-PLAIN-")
}
