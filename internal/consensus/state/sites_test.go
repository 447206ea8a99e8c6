package state_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// placed returns a log whose nodes n1, n2, ... are at the sites that the letters name. Those after the space are spares.
func placed(t *testing.T, sites string) clerk {
	acceptors, spares, _ := strings.Cut(sites, " ")
	c := newClerk(t, len(acceptors), len(spares))
	for i, site := range acceptors + spares {
		c.move(fmt.Sprint("n", i+1), string(site))
	}
	return c
}

func (c clerk) move(name, site string) {
	c.t.Helper()
	node := c.Enrol(ledger.RoleNode, name)
	if err := c.try(c.Admission(state.NodeInfo{Enrolment: node.Enrolment, Site: site}, node.Private)); err != nil {
		c.t.Fatal(err)
	}
}

func TestNoChangeGivesASiteAMajority(t *testing.T) {
	for _, test := range []struct{ sites, story, refused, why string }{
		{"ews e", "", "replace n3=n4", "the site e would have a majority"},
		{"eewws ee", "", "add n6 n7", "give the seat to a node at another site"},
		{"eewws", "", "remove n3 n4", "the site e"},
		{"ews e", "", "heal n3 n4", "self-healing may not"},
		{"eeews e", "", "replace n4=n6", "the site e"},
		{"eewws se", "replace n1=n6, replace n3=n7", "cancel n1", "kestrel member replace n6=n1 n7=n3"},
		{"eewws se", "replace n1=n6, seat, replace n3=n7, seat", "cancel n1", "the site e"},
	} {
		t.Run(test.sites+": "+test.refused, func(t *testing.T) {
			c := placed(t, test.sites)
			if test.story != "" {
				c.tell(test.story)
			}
			c.wantRefused(c.do(test.refused), test.why)
		})
	}
}

func TestChangesThatKeepOrMendTheRuleOfSitesAreMade(t *testing.T) {
	for _, test := range []struct{ sites, story, crowded string }{
		{"ews s", "heal n3 n4", ""},
		{"eww e", "replace n2=n4", ""},                             // there are only two sites
		{"eewws e", "revoke n5, replace n5=n6", ""},                // the third is gone for good
		{"eeeew ws", "replace n1=n6", "e"},                         // one step
		{"eeeew ws", "replace n1=n6, replace n2=n7", ""},           // and the next
		{"eeews e", "heal n1 n6", "e"},                             // no worse
		{"eeews s", "replace n1=n6, cancel n1", "e"},               // back to the certified group
		{"eeews s", "replace n1=n6, lapse n6", "e"},                // likewise
		{"eewws se", "replace n1=n6, replace n3=n7, lapse n6", ""}, // n7 counted on n6, and lapses with it
		{"eewws se", "replace n1=n6, replace n3=n7, seat", ""},
	} {
		t.Run(test.sites+": "+test.story, func(t *testing.T) {
			c := placed(t, test.sites)
			c.tell(test.story)
			if got := c.membership().CrowdedSite(); got != test.crowded {
				t.Errorf("the crowded site is %q, want %q", got, test.crowded)
			}
		})
	}
}

func TestSitesBindOnlyFromVersion9(t *testing.T) {
	c := placed(t, "ews e")
	old := *c.membership()
	old.Protocol = ledger.Protocol8
	change := c.Request(c.Operator, ledger.Replacing("n3=n4"))
	after, err := old.With(&change, c.Place())
	if err != nil || !after.Named("n4").Acceptor || !old.Heals(c.key("n3"), c.key("n4")) || after.CrowdedSite() != "" {
		t.Errorf("version 8 has the rule: %v", err)
	}
}
