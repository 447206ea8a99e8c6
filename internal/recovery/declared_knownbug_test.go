package recovery

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Until the switch a node may run 0a5b7b2, which takes a finding only with witnesses, and owes nothing below KeepFrom.
func TestKnownBugALossIsDeclaredInAFormThatTheLastReleaseDoesNotKnow(t *testing.T) {
	l := ledgertest.NewAt(ledger.Protocol7, 1, 3, 0)
	d := &Draft{Membership: l.State.Membership, Lost: blockstore.Ranges{{Low: 4, High: 5}}}
	var broken error
	if slices.ContainsFunc(d.writeOffs(), func(c state.Change) bool { return c.Kind == state.Attest && len(c.Witnesses) == 0 }) {
		broken = errors.New("at protocol 7 the era begins with a finding that has no witnesses")
	}
	knownbug.Expect(t, broken, "has no witnesses")
}

func TestKnownBugWithAnArchiveADeclaredLossTakesSoundBlocksWithIt(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	info := l.Genesis.Founders[0].NodeInfo()
	info.HasArchive = true
	l.Change(l.Admission(info, l.Member(info.Enrolment.Key).Private))
	var broken error
	if lost, holes := declareUnderOneCertificate(t, l); !slices.Equal(lost, holes) {
		broken = fmt.Errorf("%v are missing, and the recovery writes off %v", holes, lost)
	}
	knownbug.Expect(t, broken, "the recovery writes off")
}
