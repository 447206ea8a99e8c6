package state_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestAnAdminRequestServesOnce(t *testing.T) {
	c := newClerk(t, 3, 2)
	request := func(command ledger.Command) state.Change { return c.Request(c.Operator, command) }
	replace, heldUp, refused := request(ledger.Replacing("n1=n4")), request(ledger.Replacing("n1=n5")), request(ledger.Cancelling("n2"))
	check(t, c.try(replace))
	c.wantRefused(c.try(replace), "has been decided")
	c.tell("cancel n1")
	c.wantRefused(c.try(replace), "has been decided")
	c.wantRefused(c.try(heldUp), "n1 have changed since")
	unknown := request(ledger.Adding("n6"))
	c.wantRefused(c.try(unknown), "no member")
	c.tell("admit n6")
	c.wantRefused(c.try(unknown), "has been decided")

	for _, height := range []ledger.Height{refused.AdminRequest.Seen, refused.AdminRequest.Last() + 1} {
		at := c.Place()
		at.Height = height
		_, err := c.membership().With(&refused, at)
		c.wantRefused(err, "another time")
	}
}

func TestAnAdminRequestNeedsAnOperatorsSignature(t *testing.T) {
	c, command := newClerk(t, 3, 2), ledger.Replacing("n1=n4")
	reworded, redated := c.Request(c.Operator, command), c.Request(c.Operator, command)
	reworded.AdminRequest.Command = ledger.Replacing("n1=n5")
	redated.AdminRequest.Seen--
	impostor := &ledgertest.Member{Enrolment: c.Operator.Enrolment, Private: c.Nodes[0].Private}
	for _, change := range []state.Change{reworded, redated, c.Request(impostor, command)} {
		c.wantRefused(c.try(change), "bad signature")
	}
	c.wantRefused(c.try(c.Request(c.Nodes[0], command)), "not enrolled")
	c.wantRefused(c.try(c.Request(c.Operator, "add \x1b[2J")), "printable")
	c.wantRefused(c.try(state.Change{Kind: state.Revoke, Node: c.key("n4")}), "no operator")
	c.wantRefused(c.try(state.Change{Kind: state.Recover, Matchmakers: c.Group(0)}), "no operator")
}

func TestOneHospitalRevokesOnlyItsOwnKeys(t *testing.T) {
	c, client := newClerk(t, 3, 1), ledger.Key{1}
	for _, key := range []ledger.Key{c.key("n1"), c.key("n4"), client} {
		check(t, c.try(c.Request(c.operatorOf("n2"), ledger.Revoking(key))))
	}
	if r := c.membership(); r.IsRevoked(c.key("n1")) || r.Released(c.key("n4")) || r.Revokes(client, "hospital-n1") || !r.Revokes(client, "hospital-n2") {
		t.Errorf("one hospital has revoked another's key, or not its own: %v", r.Revoked)
	}
	for _, key := range []ledger.Key{c.key("n1"), c.key("n4"), client} {
		check(t, c.try(c.Request(c.operatorOf("n3"), ledger.Revoking(key))))
	}
	if r := c.membership(); !r.IsRevoked(c.key("n1")) || !r.Released(c.key("n4")) || !r.Revokes(client, "hospital-n1") {
		t.Errorf("two hospitals have not revoked the keys: %v", r.Revoked)
	}
	own := ledger.PackHeader{Signer: ledger.Enrolment{Hospital: "hospital-n2", Key: ledger.Key{2}}, Number: 1, Last: 100}
	check(t, c.State.CanList(&own, 50))
	check(t, c.try(c.Request(c.operatorOf("n2"), ledger.Revoking(own.Signer.Key))))
	c.wantRefused(c.State.CanList(&own, 50), "revoked")
	c.tell("revoke n5")
	c.wantRefused(c.do("admit n5"), "is revoked")
}

func TestDeposingAnOperatorTakesTwoHospitalsAndLeavesOne(t *testing.T) {
	c := newClerk(t, 3, 1)
	a, b, third, colleague := c.Operator, c.operatorOf("b"), c.operatorOf("c"), c.operatorOf("operator")
	revoke := func(by, whom *ledgertest.Member) error {
		return c.try(c.Request(by, ledger.Revoking(whom.Enrolment.Key)))
	}
	for _, pair := range [][2]*ledgertest.Member{{a, b}, {a, third}, {colleague, b}, {b, a}, {third, a}, {b, third}, {colleague, third}} {
		check(t, revoke(pair[0], pair[1]))
	}
	c.wantRefused(revoke(a, colleague), "is revoked")
	c.wantRefused(c.do("replace n1=n4"), "is revoked")
	c.wantRefused(revoke(b, b), "your own key")
	if r := c.membership(); !r.Deposed(a.Enrolment.Key) || !r.Deposed(third.Enrolment.Key) || r.Deposed(b.Enrolment.Key) {
		t.Errorf("the revocations are %v", r.Revoked)
	}
}

func TestAFloodOfRequestsHarmsOnlyItsOwnHospital(t *testing.T) {
	c, thief := newClerk(t, 3, 1), ledger.Key{}
	c.tell("revoke n4")
	first, waiting := c.Request(c.Operator, ledger.Adding("n5")), c.Request(c.operatorOf("n1"), ledger.Adding("n5"))
	c.wantRefused(c.try(first), "no member")
	for i := uint64(1); ; i++ {
		binary.BigEndian.PutUint64(thief[:], i)
		change := c.Request(c.Operator, ledger.Revoking(thief))
		if c.Change(change); c.membership().Actions.Outcome(change.AdminRequest).Refusal.Refused() {
			break
		}
	}
	if actions := c.membership().Actions; actions.Forgotten == 0 || actions.Latest[0].Node != "n4" {
		t.Errorf("%d actions are forgotten, and the first is %+v", actions.Forgotten, actions.Latest[0])
	}
	c.tell("admit n5")
	c.wantRefused(c.try(first), "another time") // its refusal is forgotten, and must not turn into a success
	check(t, c.try(waiting))
	for _, by := range []string{"n1", "n2"} {
		check(t, c.try(c.Request(c.operatorOf(by), ledger.Revoking(c.Operator.Enrolment.Key))))
	}
}

// deeds returns one of each kind, all of which the log would take.
func deeds(t *testing.T) (clerk, []state.Deed) {
	c := newClerk(t, 5, 3)
	c.tell("replace n1=n6, seat")
	c.Open(c.ByYield(c.Head().Round.Leader, c.Charter().Acceptors))
	return c, []state.Deed{
		{Kind: state.Trim, KeepFrom: 3}, {Kind: state.Release, Node: c.key("n1")}, {Kind: state.Heal, Node: c.key("n2"), Spare: c.key("n7")},
	}
}

func TestADeedNeedsWitnessesFromAMajorityOfItsRound(t *testing.T) {
	c, all := deeds(t)
	for i, deed := range all {
		good := c.Witnessed(deed)
		deed = good.Deed()
		other := c.Witnessed(all[(i+1)%len(all)])
		earlier, later, clearance := deed.Testimony(c.Charter().Base.Round), deed, deed
		later.Last++
		clearance.Clearance = true
		by := good.Witnesses[2].By
		restarted := ledger.Seat{Node: by.Node, Incarnation: 2}
		for _, third := range []struct {
			why       string
			witnesses []ledger.Witness
		}{
			{"needs 3", nil},
			{"counted twice", good.Witnesses[:1]},
			{"no seat", c.Witnesses(deed, c.Seat(0))},
			{"no seat", c.Witnesses(deed, restarted)},
			{"bad signature", other.Witnesses[2:3]},
			{"bad signature", c.Witnesses(later, by)},
			{"bad signature", c.Witnesses(clearance, by)},
			{"bad signature", []ledger.Witness{earlier.Sign(c.ID, by, c.Member(by.Node).Private)}},
		} {
			change := good
			change.Witnesses = slices.Concat(good.Witnesses[:2], third.witnesses)
			c.wantRefused(c.try(change), third.why)
		}
		late := c.Place()
		late.Height = good.Last + 1
		_, err := c.membership().With(&good, late)
		c.wantRefused(err, "another time")
		good.Witnesses = good.Witnesses[:3]
		check(t, c.try(good))
	}
}

func TestWitnessesCannotBeUsedAfterAnOperatorHasUndoneTheDeed(t *testing.T) {
	c := newClerk(t, 3, 1)
	heal := c.Witnessed(state.Deed{Kind: state.Heal, Node: c.key("n1"), Spare: c.key("n4")})
	check(t, c.try(heal))
	c.tell("cancel n1, release n4")
	c.wantRefused(c.try(heal), "have changed since")
}

func TestAReleaseNeedsWitnessesThatStay(t *testing.T) {
	c, all := deeds(t)
	release := c.Witnessed(all[1])
	c.tell("replace n2=n7")
	c.wantRefused(c.try(release), "leaving too")
}

func TestAReleaseNeedsEveryMatchmakerUnlessTheGenerationIsNewer(t *testing.T) {
	c := newClerk(t, 5, 1)
	releaseBy := func(matchmakers int) error {
		change := c.Witnessed(state.Deed{Kind: state.Release, Node: c.key("n1")})
		change.Clearances = change.Clearances[:matchmakers]
		return c.try(change)
	}
	c.tell("replace n1=n6, seat")
	c.wantRefused(releaseBy(4), "needs 5")
	c.tell("seat")
	c.wantRefused(releaseBy(2), "needs 3")
	c.Open(c.ByYield(c.Head().Round.Leader, c.Charter().Acceptors)) // rounds in between might have seated it again
	c.wantRefused(releaseBy(4), "needs 5")
	c.tell("seat")
	check(t, releaseBy(3))
}

func TestTheLogRecordsOneArchiveAndWhereItBegins(t *testing.T) {
	c := newClerk(t, 3, 1)
	trim := func(marker ledger.Hash) error {
		c.Append("order")
		return c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: c.Head().Height, Archive: marker}))
	}
	check(t, trim(ledger.Hash{}))
	discarded := c.membership().KeepFrom
	check(t, trim(ledger.Hash{1}))
	check(t, trim(ledger.Hash{}))
	c.wantRefused(trim(ledger.Hash{2}), "only one trim")
	if m := c.membership(); m.Archive != (ledger.Hash{1}) || m.ArchivedFrom != discarded {
		t.Errorf("the archive is %v, from block %d", m.Archive, m.ArchivedFrom)
	}
}

func TestTrimsTakeNoRoomAmongTheActions(t *testing.T) {
	c := newClerk(t, 3, 1)
	c.tell("replace n1=n4")
	trim := func(to ledger.Height) error { return c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: to})) }
	for range 20 {
		check(t, trim(c.Head().Height))
	}
	c.wantRefused(trim(2), "trims nothing")
	c.wantRefused(trim(c.Head().Height+1), "had not committed")
	if actions := c.membership().Actions; len(actions.Latest) != 1 || actions.Trims != 20 || len(actions.LastTrim.Witnesses) != 3 {
		t.Errorf("the actions are %+v", actions)
	}
}
