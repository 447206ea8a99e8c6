package disclosure

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestKnownBugASearchConsultsEveryDigest(t *testing.T) {
	const files, bytes = 40, 4 << 10
	log, on := ledgertest.New(1, 3, 3), vfs.NewMem()
	keeper := idleKeeper(log, on, "data", bytes)
	follow(t, keeper, newSigner(log, "f0"), files, bytes, true)
	digestAll(t, keeper, always)

	keeper = idleKeeper(log, on, "data", bytes)
	findings(t, keeper, patientAt("ann", "north", 10))
	consulted := 0
	for range keeper.digests.known.Range {
		consulted++
	}
	var broken error
	if consulted >= files {
		broken = fmt.Errorf("to find one record it consulted all %d digests", consulted)
	}
	knownbug.Expect(t, broken, "it consulted all")
}
