//go:build unix

package config

import (
	"io/fs"
	"testing"
)

func TestOnlyAMountedSecretMayBeReadByAGroup(t *testing.T) {
	const root, user = 0, 1000
	for _, c := range []struct {
		mode  fs.FileMode
		owner uint32
		want  bool
	}{
		{0o600, user, true}, {0o400, root, true}, {0o440, root, true},
		{0o440, user, false}, {0o640, root, false}, {0o460, root, false}, {0o444, root, false},
	} {
		if got := private(c.mode, c.owner); got != c.want {
			t.Errorf("mode %04o, owner %d: private is %v", c.mode, c.owner, got)
		}
	}
}
