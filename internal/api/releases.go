package api

import "example.com/kestrel/ledger"

// maxReleases bounds what is kept of one list. An honest one has about as many as a membership keeps released members.
const maxReleases = 1024

// Releases is one node's word on the blocks that released leavers.
//
// A reader takes any one acceptor's word for it. That only takes a voice away: a liar can make a root fall short, and can make none count.
type Releases map[ledger.Key]ledger.Height

// ReleasesIn returns those of a list of members.
func ReleasesIn(list *MembersResponse) Releases {
	releases := Releases{}
	for _, r := range list.GetReleases() {
		if len(r.GetKey()) == len(ledger.Key{}) && len(releases) < maxReleases {
			releases[ledger.Key(r.GetKey())] = ledger.Height(r.GetHeight())
		}
	}
	return releases
}

// By reports whether a leaver's release is in the block at a height, or in an earlier one.
func (r Releases) By(leaver ledger.Key, h ledger.Height) bool {
	at, released := r[leaver]
	return released && at <= h
}
