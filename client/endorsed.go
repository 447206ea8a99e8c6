package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A revoked node would not say that it is revoked. So the word of the hospital's own node counts alone only for
// [api.EndorsementLasts] after others last said that the node is a member. Either of these says so:
//
//   - the list of an acceptor that the client has chosen, and asked itself;
//   - signed endorsements, which the node passes on with its news and its lists. The node chooses their signers, so those must be of two hospitals.
//
// A node that passes on none loses its say. Its client then goes by two hospitals, and asks an acceptor itself.
// See journal/design/endorsed-nodes.md.

// maxEndorsements bounds the signatures that one response has the client check.
const maxEndorsements = 4

// renewalPatience is how long a call waits for its node's word, if its answer would be the poorer without.
const renewalPatience = attemptTimeout

// elapsed is the longer of the two clocks' measures: the monotonic one stops while a machine sleeps, and the other can be set back.
func elapsed(since time.Time) time.Duration {
	return max(time.Since(since), time.Since(since.Round(0)))
}

// endorse notes that the node was a member at a time. It needs the directory's lock.
func (n *node) endorse(at time.Time) {
	if !at.IsZero() && elapsed(at) < elapsed(*n.endorsedAt.Load()) {
		n.endorsedAt.Store(&at)
	}
}

func (n *node) endorsedWithin(d time.Duration) bool {
	return n.unendorsable.Load() || elapsed(*n.endorsedAt.Load()) < d
}

// stillEndorsed has an acceptor asked, if it reports false. It takes no lock, so a filter may call it.
func (d *directory) stillEndorsed(n *node) bool {
	if n.endorsedWithin(api.EndorsementLasts) {
		return true
	}
	d.lapsed.Raise()
	return false
}

// ownWordLapsed reports whether the hospital has nodes that could be trusted, and none has been endorsed lately. If so, an acceptor is asked.
func (c *core) ownWordLapsed() bool {
	own := c.nodes.best(func(n *node) bool { return n.info.Enrolment.Hospital == c.credentials.Hospital && c.hasOwnWord(n) })
	return len(own) > 0 && !slices.ContainsFunc(own, c.trusts)
}

// awaitOwnWord reports whether such a lapse soon ends.
func (c *core) awaitOwnWord(ctx context.Context, dog *watchdog) bool {
	for began := time.Now(); c.ownWordLapsed(); dog.feed() {
		if time.Since(began) > renewalPatience || !await.Sleep(ctx, tickInterval) {
			return false
		}
	}
	return true
}

// endorsers returns the hospital of each acceptor that may speak for one of the client's nodes. It needs the lock.
// The client's own hospital may do so only if the log could go on with no other.
func (d *directory) endorsers(member ledger.Key) map[ledger.Key]string {
	own := d.client.credentials.Hospital
	if n := d.nodes[member]; n == nil || n.info.Enrolment.Hospital != own {
		return nil
	}
	endorsers := maps.Clone(d.seatHospitals)
	maps.DeleteFunc(endorsers, func(_ ledger.Key, hospital string) bool { return hospital == own })
	if 2*len(endorsers) < len(d.seatHospitals) {
		endorsers = maps.Clone(d.seatHospitals)
	}
	maps.DeleteFunc(endorsers, func(key ledger.Key, _ string) bool { return key == member || len(d.barred[key]) >= d.enough })
	return endorsers
}

// endorserToAsk returns an acceptor that could speak for a node whose word is half gone, or nil.
func (d *directory) endorserToAsk() *node {
	nodes := d.best(func(n *node) bool {
		for key, own := range d.nodes {
			due := own.info.Enrolment.Hospital == d.client.credentials.Hospital && own.member.Load() && !own.endorsedWithin(api.EndorsementLasts/2)
			if due && !n.failedLately() && d.endorsers(key)[n.info.Enrolment.Key] != "" {
				return true
			}
		}
		return false
	})
	if len(nodes) == 0 {
		return nil
	}
	return nodes[rand.IntN(len(nodes))] //nolint:gosec // no secret
}

// takeEndorsements takes those that a node has passed on about itself. A false one is only of no use.
func (c *core) takeEndorsements(member ledger.Key, encoded [][]byte) {
	var signed []ledger.Endorsement
	for _, e := range encoded[:min(len(encoded), maxEndorsements)] {
		var a ledger.Endorsement
		if ledger.Unmarshal(e, &a) == nil && a.Member == member && a.Verify(c.verifier.lineage.ID()) == nil {
			signed = append(signed, a)
		}
	}
	if len(signed) > 0 {
		c.nodes.hearEndorsements(member, signed)
	}
}

func (d *directory) hearEndorsements(member ledger.Key, signed []ledger.Endorsement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	endorsers := d.endorsers(member)
	if len(endorsers) == 0 {
		return
	}
	now := d.acceptorsTime(endorsers)
	ages := map[string]time.Duration{} // by hospital
	for _, a := range signed {
		// One that is dated far ahead would last that much longer.
		if age := now.Sub(time.UnixMilli(int64(a.Time))); endorsers[a.Signer] != "" && age > -api.EndorseEvery {
			ages[endorsers[a.Signer]] = max(age, 0)
		}
	}
	hospitals := slices.Compact(slices.Sorted(maps.Values(endorsers)))
	if needed := min(2, len(hospitals)); len(ages) >= needed {
		d.nodes[member].endorse(time.Now().Add(-slices.Sorted(maps.Values(ages))[needed-1]))
	}
}

// acceptorsTime returns the time by the foremost clock that the client has read itself, so its own need not be right.
// A client that reaches only its own node has read none, and goes by its own. An error ahead only makes endorsements lapse early. It needs the lock.
func (d *directory) acceptorsTime(endorsers map[ledger.Key]string) time.Time {
	now, known := time.Now(), false
	for _, l := range d.lists {
		if endorsers[l.from.Key] == "" || l.askedAt.IsZero() || l.GetTime() == 0 {
			continue
		}
		if theirs := time.UnixMilli(int64(l.GetTime())).Add(elapsed(l.askedAt)); !known || theirs.After(now) {
			now, known = theirs, true
		}
	}
	return now
}
