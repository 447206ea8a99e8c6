package blockstore

import (
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A node that catches up keeps one certificate for each read, however much it asks for.
func TestReadsLeaveNoRunBare(t *testing.T) {
	const roundEnd, top = 200, 500
	log := newLog(roundEnd)
	log.Open(log.ByYield(log.Seat(1), log.Group(0, 1, 2)))
	r := openRig(t, grow(log, top), vfs.NewMem())
	r.commit(1, top)
	for _, from := range []string{"memory", "the disk"} {
		endsRound := false
		for h := ledger.Height(1); h <= top; {
			span := must(r.Read(h, 1<<30))
			if len(span.Blocks) > 256 {
				t.Errorf("from %s: %d blocks with one certificate", from, len(span.Blocks))
			}
			endsRound = endsRound || span.Certificate.Tip.Height == roundEnd
			h = span.Certificate.Tip.Height + 1
		}
		if !endsRound {
			t.Errorf("from %s: the first round's last certificate is left out", from)
		}
		r.Forget()
	}
}

func TestBare(t *testing.T) {
	run := func(blocks, weight int, generation ledger.Generation) []blockMark {
		marks := make([]blockMark, blocks)
		for i := range marks {
			marks[i] = blockMark{round: ledger.Round{Generation: generation}, weight: weight}
		}
		return marks
	}
	for name, c := range map[string]struct {
		marks []blockMark
		want  bool
	}{
		"256 blocks":                  {run(256, 1, 1), false},
		"257 blocks":                  {run(257, 1, 1), true},
		"eight large blocks":          {run(8, 8<<20, 1), false},
		"nine large blocks":           {run(9, 8<<20, 1), true},
		"what a failed leader leaves": {append(run(64, 1, 1), run(1, 1, 2)...), false},
		"a longer end of a round":     {append(run(65, 1, 1), run(1, 1, 2)...), true},
	} {
		if got := bare(c.marks, maxBareBlocks); got != c.want {
			t.Errorf("%s: bare is %v", name, got)
		}
	}
}
