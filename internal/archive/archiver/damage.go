package archiver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A node that finds damage tells the acceptors. Each looks for itself before it witnesses that, and again before it witnesses that the damage is mended.
// A sealed object's damage is recorded as that of its first block, so whoever looks at a block below EvidenceFrom reads its tile too.

// wanting returns the blocks that this node has found damaged, and the log's height before it last looked.
func (k *Keeper) wanting(status *paxos.Status) (disk.Ranges, ledger.Height) {
	blocks := k.gaps(status)
	for _, run := range k.brokenSeals(status) {
		blocks = blocks.With(run.Bottom(1))
	}
	return within(blocks, trimmed(status)), ledger.Height(k.damage.lookedAt.Load())
}

// followDamage tells the acceptors of damage that the log lacks, and looks at what the log or other nodes call damaged.
func (k *Keeper) followDamage(ctx context.Context) time.Duration {
	status := k.config.Status()
	if !inCustody(status) || !status.Membership.HasArchive() {
		return choreEvery
	}
	custody := &status.Membership.Custody
	wanting, _ := k.wanting(status)
	k.mu.Lock()
	if news := without(wanting, custody.Damaged); len(news) > 0 {
		run := news[rand.N(len(news))] //nolint:gosec // so that each has its turn
		k.say(status, word{Finding: state.Finding{Fact: state.Damaged, Blocks: run}}, k.archivers.acceptors...)
	}
	recorded := without(custody.Damaged, slices.Concat(wanting, k.mended.since(custody.DamagedAt, time.Now())))
	witnesses := slices.Contains(k.archivers.acceptors, k.self)
	teller, suspected := k.nextSuspicion(wanting)
	k.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if !witnesses { // it can help only with what it holds
		recorded = without(recorded, without(recorded, k.config.Held()))
	}
	if len(suspected) > 0 {
		if sound, err := k.examine(ctx, status, suspected[0]); sound && err == nil {
			k.mu.Lock()
			teller.wrongAt = time.Now()
			k.mu.Unlock()
		}
	}
	for _, run := range slices.Backward(recorded) {
		if _, err := k.examine(ctx, status, run); err == nil && witnesses {
			return busyTick
		}
	}
	return max(k.rest(status), choreEvery/4)
}

// nextSuspicion takes a member's word of damage that is news here. One that was wrong has cost a reading, and is not heard for a time.
func (k *Keeper) nextSuspicion(known disk.Ranges) (*speaker, disk.Ranges) {
	for _, s := range k.speakers {
		news := known.Holes(s.suspects)
		s.suspects = disk.Range{Low: 1}
		if len(news) > 0 && time.Since(s.wrongAt) > backOffFor {
			return s, news
		}
	}
	return nil, nil
}

// examine lists some blocks that are said to be damaged, and reads the first segment of them. It notes what it finds.
func (k *Keeper) examine(ctx context.Context, status *paxos.Status, heights disk.Range) (sound bool, _ error) {
	tile := archive.TileOf(heights.Low)
	if tile.High < status.Membership.Custody.EvidenceFrom {
		if _, err := k.readTile(ctx, status, tile); err != nil {
			return false, err
		}
	}
	next, _, unlinked, err := k.lookAt(ctx, status, heights.Low)
	if err == nil {
		err = k.checkMarker(ctx, status.Membership.Archive, false)
	}
	if err != nil {
		return false, err
	}
	read := disk.Range{Low: heights.Low, High: next - 1}.Overlap(heights).Overlap(tile)
	if wanting, _ := k.wanting(status); wanting.Overlaps(read) {
		return false, k.list(ctx, status, heights.Bottom(listBlocks))
	} else if unlinked {
		if _, err := k.findCutOff(ctx, status, heights.Low); err != nil {
			return false, err
		}
	}
	k.noteMended(status, read)
	return true, nil
}

// noteMended has this node witness the end of any recorded damage among some blocks that it has read.
func (k *Keeper) noteMended(status *paxos.Status, read disk.Range) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, run := range within(status.Membership.Custody.Damaged, read) {
		k.mended.add(state.Finding{Fact: state.Checked, Blocks: run, At: status.Committed.Height}, time.Now())
	}
}
