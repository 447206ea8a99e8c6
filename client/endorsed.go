package client

import (
	"context"
	cryptorand "crypto/rand"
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
// The client dates endorsements by two hospitals' acceptors' clocks, and never by its own. If it has not read those itself, it has them sign a nonce.
//
// A node that passes on none loses its say. Its client then goes by two hospitals, and asks an acceptor itself.
// See journal/design/endorsed-nodes.md.

// maxEndorsements bounds the signatures that one response has the client check.
const maxEndorsements = 4

// readingLasts is how long a reading of an acceptor's clock counts. Two clocks drift apart by under a second in that time.
const readingLasts = time.Hour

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
	if signed := c.verifyEndorsements(member, encoded, ledger.Nonce{}); len(signed) > 0 {
		c.nodes.hearEndorsements(member, signed)
	}
}

func (c *core) verifyEndorsements(member ledger.Key, encoded [][]byte, nonce ledger.Nonce) (signed []ledger.Endorsement) {
	for _, e := range encoded[:min(len(encoded), maxEndorsements)] {
		var a ledger.Endorsement
		if ledger.Unmarshal(e, &a) == nil && a.Member == member && a.Verify(c.verifier.lineage.ID(), nonce) == nil {
			signed = append(signed, a)
		}
	}
	return signed
}

// challenge has a node fetch endorsements that cover a nonce. They are then later than the question, so they are readings of their signers' clocks.
func (c *core) challenge(n *node) {
	ctx, cancel := context.WithTimeout(c.ctx, api.EndorsementLasts)
	defer cancel()
	var nonce ledger.Nonce
	cryptorand.Read(nonce[:])
	askedAt := time.Now()
	if res, err := n.link().Members(ctx, &api.MembersRequest{Brief: true, Nonce: nonce[:]}); err == nil { // or else the word lapses
		c.takeAnswer(n.info.Enrolment.Key, res.GetEndorsements(), nonce, askedAt)
	}
}

// takeAnswer takes the answer to a challenge.
func (c *core) takeAnswer(member ledger.Key, encoded [][]byte, nonce ledger.Nonce, askedAt time.Time) {
	signed, d := c.verifyEndorsements(member, encoded, nonce), c.nodes
	d.mu.Lock()
	for _, a := range signed {
		if d.votes(a.Signer) {
			d.readClock(a.Signer, a.Time, askedAt)
		}
	}
	d.mu.Unlock()
	d.hearEndorsements(member, signed)
}

func (d *directory) hearEndorsements(member ledger.Key, signed []ledger.Endorsement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n, endorsers := d.nodes[member], d.endorsers(member)
	needed := min(2, len(slices.Compact(slices.Sorted(maps.Values(endorsers)))))
	dates := map[string]time.Time{} // by hospital
	for _, a := range signed {
		if hospital := endorsers[a.Signer]; hospital != "" {
			dates[hospital] = time.UnixMilli(int64(a.Time))
		}
	}
	if needed == 0 || len(dates) < needed {
		return
	}
	now, hospitals := d.acceptorsTime(endorsers)
	if hospitals < needed {
		if !n.endorsedWithin(api.EndorsementLasts / 2) { // so a client that ends soon, or asks acceptors itself, never challenges
			select {
			case d.undated <- n:
			default:
			}
		}
		return
	}
	var ages []time.Duration
	for _, date := range dates {
		if age := now.Sub(date); age > -api.EndorseEvery { // one that is dated far ahead would last that much longer
			ages = append(ages, max(age, 0))
		}
	}
	slices.Sort(ages)
	if len(ages) >= needed {
		n.endorse(time.Now().Add(-ages[needed-1]))
	}
}

// A clockReading is a time that an acceptor's clock showed after the client had asked.
type clockReading struct{ theirs, askedAt time.Time }

// readClock takes a time in Unix milliseconds, unless that is 0 or came unasked. It needs the lock.
func (d *directory) readClock(acceptor ledger.Key, millis uint64, askedAt time.Time) {
	if millis > 0 && !askedAt.IsZero() {
		d.clocks[acceptor] = clockReading{time.UnixMilli(int64(millis)), askedAt}
	}
	maps.DeleteFunc(d.clocks, func(key ledger.Key, _ clockReading) bool { return !d.votes(key) })
}

// acceptorsTime returns the time by the foremost of the endorsers' clocks, and of how many hospitals it has read one. The client's own clock only measures
// the time since. An error ahead only makes endorsements lapse early. It needs the lock.
func (d *directory) acceptorsTime(endorsers map[ledger.Key]string) (now time.Time, hospitals int) {
	read := map[string]bool{}
	for key, r := range d.clocks {
		if since := elapsed(r.askedAt); endorsers[key] != "" && since < readingLasts {
			read[endorsers[key]] = true
			if theirs := r.theirs.Add(since); theirs.After(now) {
				now = theirs
			}
		}
	}
	return now, len(read)
}
