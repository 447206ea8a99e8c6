package whole

import (
	"testing"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
)

// playToMiss tells a story only as far as the miss that it is known for.
func playToMiss(t *testing.T, s story) {
	slowtest.Mark(t)
	defer takeTurn(t)()
	trouble := s.trouble
	s.trouble = func(c *cluster) {
		trouble(c)
		panic(cutShort{})
	}
	s.play(t, *seed)
}

// This is why the story lost-quorum misses its rate: packs that wait are passed by, and signed and sent again.
func TestKnownBugABacklogOnThinLinksIsSentOverAndOver(t *testing.T) {
	const what = "the rise in the bytes that acceptors take in while a backlog drains"
	playToMiss(t, story{layout: layout{shares: fourHospitals}, misses: what, trouble: func(c *cluster) {
		c.outage(c.manyWriters())
		c.atMost(copies, what, c.during(4*time.Second).perByte(c.toAcceptors)/c.calm.perByte(c.toAcceptors), rise)
	}})
}

// This is the story late-reader, with the reader ten seconds behind and not a minute. It then misses by more.
func TestKnownBugALateReaderLeavesMuchOfItsLinkIdle(t *testing.T) {
	s := missedStories["late-reader"]
	s.trouble = func(c *cluster) { c.catchUp(10 * time.Second) }
	playToMiss(t, s)
}
