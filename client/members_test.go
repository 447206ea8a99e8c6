package client

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Nobody signs what genesis says of a founder, so a client that had forgotten a released founder could not learn it again.
func TestAReleasedFounderIsUsedOnceItIsSeatedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		barred  bool
		address string // that the lists give, if not that of genesis
		used    bool
	}{
		"as in genesis":          {used: true},
		"barred":                 {barred: true},
		"at an unsigned address": {address: "elsewhere.invalid:7002"},
	} {
		t.Run(name, func(t *testing.T) {
			log := ledgertest.New(1, 3, 1)
			c := &core{tempo: newTempo(0), verifier: newVerifier(log.Genesis), credentials: &enrol.Credentials{}}
			d := newDirectory(c, &Profile{Genesis: log.Genesis})
			// Two hospitals list the founders, and say what they are told to of n1.
			tell := func(standing api.Standing, barred bool, address string) {
				res := &api.MembersResponse{}
				for i, f := range log.Genesis.Founders {
					info := f.NodeInfo()
					m := &api.Member{Name: f.Enrolment.Name, Key: f.Enrolment.Key[:], Standing: api.Standing_STANDING_SERVING}
					if i == 0 {
						m.Standing, m.Barred, info.ClientAddress = standing, barred, cmp.Or(address, info.ClientAddress)
					}
					m.NodeInfo = ledger.Marshal(&info)
					res.Members = append(res.Members, m)
				}
				for _, f := range log.Genesis.Founders[1:3] {
					d.adopt(list{enrol.Identity{Key: f.Enrolment.Key, Hospital: f.Enrolment.Hospital}, res, time.Now()})
				}
			}
			seat := func(acceptors ...int) {
				charter := log.ByPromises(log.Seat(1), log.Group(acceptors...))
				log.Open(charter)
				d.seat(charter)
			}
			isFirst := func(n *node) bool { return n.name() == "n1" }

			seat(1, 2, 3)
			tell(api.Standing_STANDING_RELEASED, test.barred, "")
			if slices.ContainsFunc(d.all(), isFirst) {
				t.Fatal("n1 is released, and is not forgotten")
			}
			seat(0, 1, 2)
			tell(api.Standing_STANDING_SERVING, false, test.address)
			if used := slices.ContainsFunc(d.best(d.following), isFirst); used != test.used {
				t.Errorf("n1 is used: %t, want %t", used, test.used)
			}
		})
	}
}
