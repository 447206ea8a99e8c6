package archiver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Before replicas drop blocks, one archiver reads them back for all. The rota goes by lots of heights, at whose ends
// segments are always cut. A lot's number alone gives its order, so no node can choose its turns, and no segment is read twice.
//
// Each acceptor follows the turns for itself, and believes only a node that it has asked.

const (
	// maxLotsAsked bounds the lots that one node's ask sets going at once.
	maxLotsAsked = maxReplicas
	// A node that reads back turnBlocks in a turn keeps its lot. That is a tenth of the peak, and the next in the rota has a lot of its own.
	turnBlocks = segmentBlocks / 4
)

// lotOf returns the run of heights, of a given length, that has a block.
func lotOf(h, blocks ledger.Height) disk.Range {
	low := h - (h-1)%blocks
	return disk.Range{Low: low, High: low + blocks - 1}
}

// A lot is an acceptor's record of whose turn it is to read back some heights.
type lot struct {
	turns int // how many have ended
	idle  int // how many in a row have ended with nothing recorded
	since time.Time
	goal  disk.Range   // what was wanted then
	asked []ledger.Key // all who have had a turn

	last    state.Finding // the last ask
	askedAt time.Time
}

// wantedChecks returns, for each lot, the blocks that nodes wait for, with the date that would satisfy them all.
func (k *Keeper) wantedChecks(status *paxos.Status, doubted []disk.Range, now time.Time) map[disk.Range]state.Finding {
	blocks, dates := map[disk.Range]disk.Ranges{}, map[disk.Range]ledger.Height{}
	for _, s := range k.speakers {
		if now.Sub(s.wants.at) > askLasts {
			continue
		}
		for _, run := range without(status.Membership.Custody.Checks.Since(s.wants.At).Holes(s.wants.Blocks), doubted) {
			for run.Len() > 0 {
				heights := lotOf(run.Low, segmentBlocks)
				blocks[heights] = blocks[heights].With(run.Overlap(heights))
				dates[heights] = max(dates[heights], s.wants.At)
				run.Low = heights.High + 1
			}
		}
	}
	wanted := map[disk.Range]state.Finding{}
	for heights, runs := range blocks {
		wanted[heights] = state.Finding{Fact: state.Read, Blocks: disk.Range{Low: runs[0].Low, High: runs[len(runs)-1].High}, At: dates[heights]}
	}
	return wanted
}

// assignLots asks for each check that is wanted, until the log has recorded it.
func (k *Keeper) assignLots(status *paxos.Status, doubted []disk.Range, now time.Time) {
	wanted := k.wantedChecks(status, doubted, now)
	maps.DeleteFunc(k.lots, func(heights disk.Range, _ *lot) bool { return wanted[heights] == state.Finding{} })
	if !k.archivers.enough {
		return
	}
	for heights, f := range wanted {
		l := cmp.Or(k.lots[heights], new(lot))
		k.lots[heights] = l
		l.follow(f.Blocks, now)
		rota := k.archivers.order(uint64(heights.Low / segmentBlocks))
		for skipped := 0; skipped < len(rota) && k.silent(rota[l.turns%len(rota)], now); skipped++ {
			l.turns++
			l.since = now
		}
		holder := rota[l.turns%len(rota)]
		if !slices.Contains(l.asked, holder) {
			l.asked = append(l.asked, holder)
		} else if f.Blocks.High <= l.last.Blocks.High && now.Sub(l.askedAt) < tellEvery {
			continue
		}
		l.last, l.askedAt = f, now
		k.ask(status, holder, word{Finding: f}, now)
	}
}

// follow ends a turn in which the log has recorded neither all that was wanted when it began, nor turnBlocks of that.
// The next node goes on from there.
// Turns grow longer while none gets anywhere, since the store may be slow for all.
func (l *lot) follow(wanted disk.Range, now time.Time) {
	switch {
	case wanted.Low > l.goal.Bottom(turnBlocks).High:
		l.idle = 0
	case now.Sub(l.since) <= min(blindTurn*time.Duration(1+l.idle), archive.ReadTimeout):
		return
	case wanted.Low > l.goal.Low:
		l.turns++
		l.idle = 0
	default:
		l.turns++
		l.idle++
	}
	l.since, l.goal = now, wanted
}

// hearCheck believes a node that has had the turn. A date that this node has not reached may be false, and the word will be repeated.
func (k *Keeper) hearCheck(status *paxos.Status, from ledger.Key, f state.Finding, now time.Time) {
	heights := lotOf(f.Blocks.Low, segmentBlocks)
	l := k.lots[heights]
	if hadTurn := l != nil && slices.Contains(l.asked, from); hadTurn && f.At <= status.Committed.Height {
		f.Blocks = f.Blocks.Overlap(heights)
		k.speaker(from).read.add(f, now)
	}
}

// readForAll reads back the first few segments of some blocks, and tells the acceptors of those that are sound.
// No reading from before the log reached since will do.
func (k *Keeper) readForAll(ctx context.Context, status *paxos.Status, heights disk.Range, since ledger.Height) error {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	s := &step{purpose: forAll, since: since, after: status.Committed.Height}
	next, err := k.readSomeWith(k.paced(ctx), status, heights, func(ctx context.Context, n archive.Name) error { return k.verifyOrBorrow(ctx, s, n) })
	if err == nil {
		err = k.checkReliable(ctx, status)
	}
	if err != nil {
		return err
	}
	read := disk.Range{Low: heights.Low, High: next - 1}.Overlap(lotOf(heights.Low, segmentBlocks)).Overlap(trimmed(status))
	sound := except(state.Findings{{Fact: state.Checked, Blocks: read, At: s.after}}, k.gaps(status))
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range sound {
		k.read.add(f, time.Now())
		k.say(status, word{Finding: f}, k.archivers.acceptors...)
	}
	return nil
}
