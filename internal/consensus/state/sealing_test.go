package state_test

import (
	"crypto"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (c clerk) sealingTo(public byte) ledger.Command { return c.sealingBy(c.Root, c.ID, public) }

func (c clerk) sealingBy(root crypto.Signer, log ledger.Hash, public byte) ledger.Command {
	signed, err := ledger.SignArchiveKey(log, ledger.Hash{public}, root)
	check(c.t, err)
	return ledger.SealingTo(signed)
}

func (c clerk) recordKey(fact state.Fact, id byte, at ledger.Height) error {
	return c.find(state.Finding{Fact: fact, Marker: ledger.Hash{id}, At: at})
}

func (c clerk) wantKeys(present byte, count int, due bool) {
	c.t.Helper()
	if s := &c.membership().Sealing; s.Present().ID != (ledger.Hash{present}) || len(s.LogKeys) != count || s.IsDue() != due {
		c.t.Fatalf("the keys are %+v, want %d with %d last, and due: %v", s, count, present, due)
	}
}

func TestSealingTakesTheRootKeyAndTwoHospitals(t *testing.T) {
	c := newClerk(t, 3, 0)
	forged := c.sealingBy(c.operatorOf("x").Private, c.ID, 1)
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), forged)), "root key has not signed")
	foreign := c.sealingBy(c.Root, ledger.Hash{9}, 1)
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), foreign)), "root key has not signed")
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), ledger.DrawingLogKey(1))), "in the clear")

	c.say(c.operatorOf("x"), c.sealingTo(1))
	c.say(c.operatorOf("y"), c.sealingTo(2))
	if c.membership().Sealing.IsSealed() {
		t.Fatal("two hospitals' asks for different keys have sealed the archive")
	}
	c.say(c.operatorOf("y"), c.sealingTo(1))
	if s := &c.membership().Sealing; s.ArchiveKey() != (ledger.Hash{1}) || s.ClearUntil != c.Head().Height {
		t.Fatalf("after two hospitals' asks: %+v", s)
	}
	c.wantRefused(c.recordKey(state.Escrowed, 3, 0), "adds nothing")
	c.agree(c.sealingTo(2))
	c.wantRefused(c.try(c.Request(c.operatorOf("x"), c.sealingTo(1))), "never takes it again")
}

func TestALogKeyIsDrawnAfterWhatCalledForIt(t *testing.T) {
	c := newClerk(t, 3, 1)
	check(t, c.configure(1, "main"))
	c.wantRefused(c.recordKey(state.Keyed, 1, c.Head().Height), "adds nothing")
	check(t, c.recordKey(state.Escrowed, 7, 0))
	check(t, c.recordKey(state.Reclaimed, 9, c.Head().Height))
	c.wantKeys(0, 1, true)
	check(t, c.recordKey(state.Keyed, 1, c.Head().Height))
	c.wantKeys(1, 2, false)
	c.wantRefused(c.recordKey(state.Keyed, 1, c.Head().Height), "adds nothing")

	c.wantRefused(c.try(c.Request(c.operatorOf("x"), ledger.DrawingLogKey(4))), "only the next")
	c.agree(ledger.DrawingLogKey(3))
	c.wantKeys(1, 2, true)
	check(t, c.recordKey(state.Keyed, 2, c.Head().Height))
	c.agree(ledger.DrawingLogKey(3)) // a repeat draws no other
	c.wantKeys(2, 3, false)

	c.agree(ledger.Revoking(ledger.Key{5})) // a client's
	c.wantKeys(2, 3, false)
	drawnAt := c.Head().Height
	c.agree(ledger.Revoking(c.membership().Members[3].Key()))
	c.wantKeys(2, 3, true)
	c.wantRefused(c.recordKey(state.Keyed, 3, drawnAt), "adds nothing")
	check(t, c.recordKey(state.Keyed, 3, c.Head().Height))
	c.wantKeys(3, 4, false)
}

func TestAfterADoubtNothingSealsUntilTwoHospitalsNameAKeyAndANewLogKeyIsDrawn(t *testing.T) {
	c := newClerk(t, 3, 0)
	check(t, c.configure(1, "main"))
	check(t, c.recordKey(state.Escrowed, 7, 0))
	check(t, c.recordKey(state.Keyed, 1, c.Head().Height))
	c.wantRefused(c.recordKey(state.Doubted, 0, 0), "only a recovery")
	c.wantRefused(c.recordKey(state.Rekeyed, 8, 0), "only a recovery")

	era := state.Place{Lineage: c.Lineage, Charter: &ledger.Charter{Recovery: new(ledger.Recovery)}, Height: c.Head().Height}
	era.Charter.Base.Height = era.Height - 1
	doubting, err := c.membership().With(&state.Change{Kind: state.Attest, Finding: state.Finding{Fact: state.Doubted}}, era)
	check(t, err)
	c.State.Membership = doubting
	c.wantKeys(0, 1, false)
	c.wantRefused(c.recordKey(state.Escrowed, 7, 0), "adds nothing")
	c.wantRefused(c.recordKey(state.Keyed, 2, c.Head().Height), "adds nothing")
	c.agree(c.sealingTo(7))
	c.wantKeys(0, 1, true)
	check(t, c.recordKey(state.Keyed, 2, c.Head().Height))
	c.wantKeys(2, 2, false)
}
