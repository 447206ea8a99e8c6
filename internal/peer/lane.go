package peer

import (
	"fmt"
	"time"

	"example.com/kestrel/ledger"
)

// A Topic says what a frame is for, and so who is given it and which budget pays for it.
type Topic uint8

// The numbers are part of the format.
const (
	Control      Topic = 0  // votes, heartbeats and the other small messages of consensus
	Blocks       Topic = 1  // proposals, and offers of packs for them
	Copies       Topic = 2  // packs that one acceptor forwards to the others
	History      Topic = 3  // backfill and reads of old blocks
	Gossip       Topic = 4  // heads to compare, and evidence of forks
	Relay        Topic = 5  // committed outlines, on their way to replicas
	Bodies       Topic = 6  // of packs that were committed a moment ago, or that a vote waits for
	Fetched      Topic = 7  // outlines and snapshots that a node has asked for
	Asks         Topic = 8  // for bodies
	OldBodies    Topic = 9  // of history
	Attestations Topic = 10 // signatures for what is in the archive
	FeedRoots    Topic = 11 // signatures on the feeds' roots, from protocol version 9
	FeedCopies   Topic = 12 // the feeds' saved table and lists, likewise
	Excerpts     Topic = 13 // some entries of packs, and asks for them, likewise

	topicCount = 14
)

// A Lane is a connection to a peer. A frame waits behind the frames of its own lane, and never behind those of another.
type Lane uint8

// The numbers are part of the format.
const (
	// Appends wait on these three, so each has one topic.
	controlLane Lane = 0
	blocksLane  Lane = 1
	copiesLane  Lane = 2

	// Delivery waits on these two. Bodies are most of the bytes, so outlines and asks go beside them.
	outlinesLane Lane = 3
	bodiesLane   Lane = 4

	// Nothing new in the log waits on this one.
	backgroundLane Lane = 5

	laneCount = 6
)

var topics = [topicCount]struct {
	name string
	lane Lane
}{
	Control:      {"control", controlLane},
	Blocks:       {"blocks", blocksLane},
	Copies:       {"copies", copiesLane},
	Relay:        {"relay", outlinesLane},
	Fetched:      {"fetched", outlinesLane},
	Asks:         {"asks", outlinesLane},
	Bodies:       {"bodies", bodiesLane},
	History:      {"history", backgroundLane},
	OldBodies:    {"old bodies", backgroundLane},
	Gossip:       {"gossip", backgroundLane},
	Attestations: {"attestations", backgroundLane},
	FeedRoots:    {"feed roots", outlinesLane},
	FeedCopies:   {"feed copies", backgroundLane},
	Excerpts:     {"excerpts", outlinesLane},
}

const (
	maxSmallFrameBytes = 4 << 20

	// These bound what waits for one peer on one lane, except that an empty queue takes any frame.
	maxControlQueueBytes = 8 << 20
	maxOtherQueueBytes   = 64 << 20

	liveIdleAfter = 5 * time.Minute  // long, so that a change of leader finds its connections open
	bulkIdleAfter = 10 * time.Second // short, since no append waits for these lanes to connect
)

func (t Topic) String() string { return topics[t].name }

// Lane returns the lane that carries the topic.
func (t Topic) Lane() Lane { return topics[t].lane }

// MaxFrameBytes bounds one frame of the topic.
func (t Topic) MaxFrameBytes() int {
	if t == Control || t == Attestations || t == FeedRoots {
		return maxSmallFrameBytes
	}
	return ledger.MaxFrameBytes
}

// check requires that a frame with this header may come on the lane.
// A topic on a second lane would have two of its frames handled at once.
func (l Lane) check(topic Topic, length int64) error {
	if topic >= topicCount || topic.Lane() != l {
		return fmt.Errorf("lane %d does not carry topic %d", l, uint8(topic))
	}
	return checkLength(length, topic.MaxFrameBytes())
}

func (l Lane) maxQueueBytes() int {
	if l == controlLane {
		return maxControlQueueBytes
	}
	return maxOtherQueueBytes
}

// live reports whether appends wait on the lane. Live lanes are dialled together,
// so that no handshake falls in the middle of a change of leader.
func (l Lane) live() bool { return l <= copiesLane }

// idleAfter is how long a connection outlasts its use. A replica may try many
// nodes before it settles on a few.
func (l Lane) idleAfter() time.Duration {
	if l.live() {
		return liveIdleAfter
	}
	return bulkIdleAfter
}
