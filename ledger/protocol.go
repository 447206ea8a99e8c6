package ledger

import (
	"errors"
	"fmt"
)

// A Protocol is a version of all that nodes must agree on: their messages, the control records and the
// replicated state. A log is at one version, which only rises. No rule for receipts or proofs depends on it.
type Protocol uint8

const (
	// FirstProtocol is the version of every genesis. A log's first block may name a later one. The lower numbers were never released.
	FirstProtocol Protocol = 6
	// Protocol7 records the archive's custody in the log.
	Protocol7 Protocol = 7
	// Protocol8 records whose each open ask is, and where each leaver's roles have gone.
	Protocol8 Protocol = 8
	// Protocol9 lists the archive's stores in the log, and lets messages between nodes end in [Tagged] fields.
	Protocol9 Protocol = 9
	// LatestProtocol is the highest version that this program has. It opens and replays every one from the first.
	LatestProtocol Protocol = 9

	// LeastLiveProtocol is the lowest version that this program speaks to other nodes. Its leader lifts an older log to that version.
	LeastLiveProtocol = Protocol8
)

// BelowTheFloor is the step for a running cluster whose log is below [LeastLiveProtocol].
const BelowTheFloor = "stop every node and start them all with this program, or first roll to release 8 and run its kestrel upgrade 8"

// ErrOldProgram reports a protocol version that is later than this program's.
var ErrOldProgram = errors.New("this program is too old")

// Check requires that the version is not beyond this program.
func (p Protocol) Check() error {
	if p > LatestProtocol {
		return fmt.Errorf("%w: the log has been switched to protocol version %d, and this program goes up to %d: install a release that has version %[2]d",
			ErrOldProgram, p, LatestProtocol)
	}
	return nil
}
