package setup

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/tools/recovery"
	"example.com/kestrel/ledger"
)

func TestKnownBugASecondRecoveryTakesTheShorterBranchOfAForkForAStaleDisk(t *testing.T) {
	kept := ledgertest.New(1, 3, 0)
	abandoned := kept.Fork()
	abandoned.Append("take 50 mg")
	kept.Append("take 5 mg")
	kept.Append("later")
	head := kept.Head()
	first := signedEras{{Signed: ledger.Recovery{Base: head.Tip(), End: head.End(), Generation: head.Round.Generation.NextEra()}}}

	second := new(recovery.Draft)
	second.Spans = []ledger.Span{*abandoned.Span(1, abandoned.Head().Height)}
	var broken error
	if newWorld(t).checkEarlierEras(kept.Genesis, first, second, Restoration{}) == nil {
		broken = errors.New("it would go on from the abandoned branch, and say that only later entries are at risk")
	}
	knownbug.Expect(t, broken, "from the abandoned branch")
}
