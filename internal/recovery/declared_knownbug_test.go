package recovery

import (
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
)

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
