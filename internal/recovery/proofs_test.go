package recovery

import (
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAnEraCarriesNoProofOfAForkThatWasMended(t *testing.T) {
	l, _ := ledgertest.RecoveredFork(true)
	proof := new(ledger.Proof)
	check(t, ledger.Unmarshal(l.Lineage.Recovery(1).Proof, proof))
	for base, carries := range map[ledger.Height]bool{7: true, 9: false} {
		d := &Draft{Plan: Plan{Spans: []ledger.Span{*l.Span(base, base)}}}
		if carried := d.proofToCarry(ledger.Verdict{proof}); (carried != nil) != carries {
			t.Errorf("from block %d, it carries %d bytes", base, len(carried))
		}
	}
}

func TestFalsePartsOfABundleHideNoTrueCommit(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	commit, forged := l.Commit(8, 10), l.Commit(8, 10)
	forged.Certificate.Votes = forged.Certificate.Votes[:1]
	for i := range forged.Proposals {
		forged.Proposals[i].Signature[0]++
	}
	var given Evidence
	for _, part := range []ledger.Commit{
		{Certificate: forged.Certificate}, {Proposals: forged.Proposals}, {Certificate: commit.Certificate}, {Proposals: commit.Proposals[2:]},
	} {
		given.Add(audit.Record{Commit: &part})
	}
	dir := survivor{top: 7}.write(t, l, snapshot)
	d, err := draftGiven(t, l, given, dir)
	if check(t, err); d.Proved.Height != 10 {
		t.Errorf("block %d is proved", d.Proved.Height)
	}
	if _, err := draftGiven(t, l, evidenceOf(&ledger.Commit{Certificate: commit.Certificate}), dir); err == nil {
		t.Error("votes for a later block are passed over for want of its header")
	}
}
