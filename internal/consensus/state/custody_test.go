package state_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// archived has the log trim all below height 10 into an archive.
func (c clerk) archived() clerk {
	const below = 10
	for c.Head().Height < below {
		c.Append("order")
	}
	check(c.t, c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: below, Archive: ledger.Hash{1}})))
	return c
}

func (c clerk) attest(fact state.Fact, low, high, at ledger.Height) error {
	return c.try(c.Witnessed(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: fact, Blocks: ranges.Range{Low: low, High: high}, At: at}}))
}

func TestAFindingNeedsVersion7TrimmedBlocksAndWitnesses(t *testing.T) {
	old := firstClerk(t, 3, 0).archived()
	old.wantRefused(old.attest(state.Checked, 1, 5, 10), "adds nothing")

	c := newClerk(t, 3, 0).archived()
	c.wantRefused(c.attest(state.Checked, 1, 10, 10), "adds nothing")
	c.wantRefused(c.attest(state.Checked, 1, 5, c.Head().Height+1), "dated after")
	c.wantRefused(c.attest(state.Sealed, 2, 5, 0), "adds nothing")
	c.wantRefused(c.attest(state.Expired, 2, 5, 0), "adds nothing")

	change := c.Witnessed(state.Deed{Kind: state.Attest, Finding: state.Finding{Fact: state.Sealed, Blocks: ranges.Range{Low: 1, High: 5}}})
	stretched, lone := change, change
	stretched.Finding.Blocks.High++
	c.wantRefused(c.try(stretched), "witness")
	lone.Witnesses = lone.Witnesses[:1]
	c.wantRefused(c.try(lone), "witnesses")
	check(t, c.try(change))
	if got := c.membership().Custody.EvidenceFrom; got != 6 {
		t.Errorf("members owe the headers from %d", got)
	}
}

func TestDamageEndsOnlyWithALaterCheckOrAWriteOff(t *testing.T) {
	c := newClerk(t, 3, 0).archived()
	before := c.Head().Height
	check(t, c.attest(state.Checked, 1, 9, before))
	check(t, c.attest(state.Damaged, 4, 6, c.Head().Height))
	if checked := c.membership().Custody.Checks.Since(0); !slices.Equal(checked, ranges.Ranges{{Low: 1, High: 3}, {Low: 7, High: 9}}) {
		t.Errorf("after the damage %v count as checked", checked)
	}
	c.wantRefused(c.attest(state.Checked, 4, 6, before), "adds nothing")
	check(t, c.attest(state.Checked, 6, 6, c.Head().Height))
	c.wantRefused(c.attest(state.Damaged, 4, 6, before), "adds nothing")
	check(t, c.attest(state.Lost, 4, 4, 0))
	if damaged := c.membership().Custody.Damaged; !slices.Equal(damaged, ranges.Ranges{{Low: 5, High: 5}}) {
		t.Errorf("%v are damaged", damaged)
	}
	if got := throughSnapshot(t, c.State).Membership.Custody; !reflect.DeepEqual(got, c.membership().Custody) {
		t.Errorf("a snapshot gives %+v", got)
	}
}

func TestTheScrubComesRoundThoughTheLogGrows(t *testing.T) {
	c := newClerk(t, 3, 0).archived()
	began := c.Head().Height
	check(t, c.attest(state.Read, 1, 4, began))
	c.wantRefused(c.attest(state.Read, 6, 9, began), "adds nothing")
	check(t, c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 12})))
	check(t, c.attest(state.Read, 5, 9, began))
	c.wantRefused(c.attest(state.Read, 1, 4, began), "adds nothing")
	check(t, c.attest(state.Read, 1, 4, c.Head().Height))
}

func TestChecksStayFewAndNeverSeemNewerThanTheyAre(t *testing.T) {
	const blocks = 3000
	rng := rand.New(rand.NewPCG(1, 1))
	var checks state.Checks
	var truth [blocks + 10]ledger.Height
	for now := ledger.Height(1); now < 3000; now++ {
		low := 1 + ledger.Height(rng.IntN(blocks))
		add := state.Check{Blocks: ranges.Range{Low: low, High: low + ledger.Height(rng.IntN(5))}, At: now}
		for h := add.Blocks.Low; h <= add.Blocks.High; h++ {
			truth[h] = now
		}
		checks = checks.With(add, now+1)
		for _, c := range checks {
			if oldest := slices.Min(truth[c.Blocks.Low : c.Blocks.High+1]); c.At > oldest {
				t.Fatalf("%v seem checked at %d, and one was at %d", c.Blocks, c.At, oldest)
			}
		}
	}
	if len(checks) > 256 {
		t.Errorf("%d checks are kept", len(checks))
	}
}

func TestChecksThatFollowEachOtherAgeByUnderATenth(t *testing.T) {
	const now = 20_000
	var checks state.Checks
	for h := ledger.Height(1); h < now; h++ {
		checks = checks.With(state.Check{Blocks: ranges.Range{Low: h, High: h}, At: h}, h+1)
	}
	for _, c := range checks {
		if age := now - c.Blocks.High; now-c.At > age+age/10 {
			t.Errorf("a check of age %d seems to have age %d", age, now-c.At)
		}
	}
	if all := checks.Since(0); !slices.Equal(all, ranges.Ranges{{Low: 1, High: now - 1}}) {
		t.Errorf("only %v are checked", all)
	}
}
