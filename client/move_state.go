package client

// A moveState is where the appender stands between one stream and the next. move.go has every step from one state to another.
//
//	unconnected ─► connecting ─► sending ─┬─► returning ───────┐
//	                                ▲     ├─► leavingReplaced ─┼─► draining ─┐
//	                                │     ├─► leavingSlow ─────┘             │
//	                                │     └─► leavingSilent ─────────────────┤
//	                                └────────────────────────────────────────┘
//
// In the four states of the middle column the present stream goes on, while the appender searches for the next.
// A search for a worse reason takes the place of one under way: silence is the worst, and then slowness.
// A silent or slow stream that recovers ends the search, and the appender is sending again.
//
// A stream that fails gives way to the next if the appender is draining, and otherwise leaves it unconnected.
// A stream whose entries time out always leaves it unconnected, and is heard for a while longer as a [lateStream], whatever the state.
type moveState int

const (
	unconnected     moveState = iota // there is no stream, and the search for one is about to begin
	connecting                       // there is no stream, and any packer will do
	sending                          // there is a stream, and no reason to leave it
	returning                        // the client signs, and its hospital has a usable node again
	leavingReplaced                  // the stream's node has been replaced or drained
	leavingSlow                      // the stream keeps entries waiting
	leavingSilent                    // the stream's node gives no sign of life, so it will get no time to drain
	draining                         // the next stream is open, and nothing is sent until the present one has answered what it has
)

// state is worked out from what the appender holds, so that the two cannot disagree. Only run may call it.
func (a *appender) state() moveState {
	switch {
	case a.move != nil:
		return a.move.reason
	case a.next != nil:
		return draining
	case a.stream != nil:
		return sending
	default:
		return unconnected
	}
}
