//go:build unix

package config

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// checkPrivate refuses a key file that another user could read or replace: whoever has the key can sign as the node.
func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); !private(mode, info.Sys().(*syscall.Stat_t).Uid) {
		return fmt.Errorf("other users have access to the key (mode %04o): run chmod 600 %s, "+
			"or mount it as a secret that root owns, with mode 0440", mode, path)
	}
	return nil
}

// private allows a group only a mounted secret. Root owns that, so the node can read it in no other way.
func private(mode fs.FileMode, owner uint32) bool {
	return mode&0o077 == 0 || mode == 0o440 && owner == 0
}
