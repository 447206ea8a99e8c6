package custody

import (
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// An Event is something that the node has learned. It is one of the types in this file.
type Event interface{ isEvent() }

// Observed is the committed log as this node has it. It is also the machine's tick: give it several times a second.
type Observed struct {
	Membership *state.Membership // never changed afterwards
	Height     ledger.Height     // of the last committed block
	Leader     ledger.Key        // of that block's round
	Era        uint64            // likewise
	Following  bool              // the node has caught up. One that has not does no work and witnesses nothing
	Seated     bool              // it has an acceptor's seat in the present round
	Behind     bool              // some store is falling behind the log, so every archiver holds its filling back

	Round                ledger.Round  // of the last committed block
	RoundBegan, EraBegan ledger.Height // the first blocks of that round, and of its era
	Recalls              bool          // the node may be asked to speak for an earlier process's seat

	Clock time.Time // the node's own, by which a log key ages
}

// Holding is what this node has on its disk. It replaces the last Holding.
type Holding struct {
	// Held is the blocks of which the node may have an entry.
	Held ranges.Ranges
	// Due is the blocks that it would delete now, if the [Verdict] let it. For a leaver that has lost its seat, that is all of Held.
	Due ranges.Ranges
	// Proven is the blocks of which it has the header.
	Proven ranges.Ranges
}

// Declared is what this node's settings give up. It is only what the node would witness. It replaces the last Declared.
type Declared struct {
	Lost         ranges.Ranges // by `lost=` and `from=`
	ExpiredBelow ledger.Height // by `expire=`, on this node's clock
}

// Looked is the outcome of reading a store's marker, with that of the last probe.
// Give it for every store that the node has an address for: each second on an archiver, and at least every 15 s elsewhere.
type Looked struct {
	Store  string
	Marker ledger.Hash // zero if the place answers and has no marker
	Err    error       // the place does not answer, or a probe whose verdict is needed got none
	Flaw   error       // why one node's keys could destroy it; nil if it passed the probe
	Volume uint64      // the file system at a folder's address; zero for a bucket
	// Evidenced is the blocks that the store does not owe, and whose evidence this node has read back there.
	Evidenced ranges.Ranges
}

// Attested is all the blocks that pairs of signatures on this node's own chain cover, in one store. It replaces the last Attested of that store.
type Attested struct {
	Store  string
	Marker ledger.Hash
	Blocks ranges.Ranges
}

// Found is what a reading of a store has shown. The scrub gives it, and so may any other reader, such as a Copy that finds its source rotten.
// The reader must have found the same marker afterwards, since an unmounted folder lacks everything.
type Found struct {
	Store  string
	Marker ledger.Hash
	// Sound is the blocks of which all that the store owes was read from it and verified against this node's chain.
	Sound ranges.Ranges
	// Missing is the blocks of which the store gives no sound copy.
	Missing ranges.Ranges
	// Withheld is the store's reason, if it lists some of the Missing and will not give them.
	Withheld error
}

// Done ends a [Task]. One for a task that was cancelled is ignored.
type Done struct {
	Task TaskID
	// Sound, Missing and Withheld are as in [Found], and may reach past the task's blocks to the ends of their segments.
	// For a Copy, Sound also has the blocks that the task has verified and stored.
	Sound, Missing ranges.Ranges
	Withheld       error
	// Wrote says that the task has stored something.
	Wrote bool
	// Groups is the outcome of a task on groups/.
	Groups Groups
	// Keys is those that a DrawKey or a SaveKeys has synced.
	Keys []logkey.Key
	// Err says why the task could not go on. Sound and Missing still count.
	Err error
}

// Groups is what a store has shown under groups/, from the task's first block up.
type Groups struct {
	// Found says that it has the task's round there, or for FindLater any round.
	Found bool

	// The rest is for FindLater.
	Marker   ledger.Hash         // of the place, both before and after; zero if it has none
	Later    *ledger.Certificate // verified, and of a round above the task's
	Unproven bool                // some object may be of such a round, and can be neither verified nor refuted
}

// Heard is a report from the node that the connection names.
type Heard struct {
	From   ledger.Key
	Report Report
}

func (Observed) isEvent() {}
func (Holding) isEvent()  {}
func (Declared) isEvent() {}
func (Looked) isEvent()   {}
func (Attested) isEvent() {}
func (Found) isEvent()    {}
func (Done) isEvent()     {}
func (Heard) isEvent()    {}

// Effects is the work that one step leaves to its caller.
type Effects struct {
	Send   []Envelope // may be lost, repeated or reordered
	Start  []Task     // each ends in one Done, unless it is cancelled
	Cancel []TaskID
}

// An Envelope is a report for some other nodes.
type Envelope struct {
	To     []ledger.Key
	Report Report
}

// A TaskID names a task of one Machine.
type TaskID uint64

// A Task is slow work on a store. It has no deadline: the machine cancels a task that is no longer wanted.
// Every kind that names a store, but Mark and FindLater, fails unless the store has the task's marker, both before and after.
type Task struct {
	ID     TaskID
	Kind   TaskKind
	Store  string
	Marker ledger.Hash
	Blocks ranges.Range // for Copy, Read and List
	// A task on groups/ is of a round, and begins at Blocks.Low. FindLater begins in the era Era, and goes on through later ones.
	Round ledger.Round
	Era   uint64
	// Keys is for SaveKeys and KeepWrap, and ArchiveKey for the latter.
	Keys       []logkey.Key
	ArchiveKey ledger.Hash
	// Sources is the other stores to take from, the likeliest first.
	Sources []string
	// Check says that a trim, a drop or a finding of damage waits for the task. Other tasks share what uploads and checks leave.
	Check bool
}

// A TaskKind says what a task is to do.
type TaskKind uint8

// The numbers are part of the format of a [Report].
const (
	// Copy reads back what the store lists of the blocks. It stores the rest, verified, from the Sources or else from nodes.
	// It passes over blocks that it can get nowhere, and gives those as Missing.
	Copy TaskKind = 1
	// Read reads back every segment that has one of the blocks.
	Read TaskKind = 2
	// Stock copies to the store every object, other than segments, that one of the Sources has. It fails unless all of them answer.
	Stock TaskKind = 3
	// CheckStock fails unless the store gives a sound copy of every such object. It writes nothing.
	CheckStock TaskKind = 4
	// List gives as Missing the blocks that the store's listing lacks. It finds none Sound.
	List TaskKind = 5
	// Mark writes a new marker, if the place has none.
	Mark TaskKind = 6
	// CheckRound reads a round back from groups/.
	CheckRound TaskKind = 7
	// KeepRound is CheckRound, but first stores this node's present round if the store lacks the task's.
	KeepRound TaskKind = 8
	// FindLater looks under groups/ for a round above the task's.
	FindLater TaskKind = 9
	// DrawKey draws a log key, and adds it to this node's file. SaveKeys adds the task's. Neither is of a store.
	DrawKey  TaskKind = 10
	SaveKeys TaskKind = 11
	// KeepWrap reads back this node's wrap of the task's keys, and first stores one if the store lacks it.
	KeepWrap TaskKind = 12
)

// OfGroups reports whether a task of the kind is on groups/.
func (k TaskKind) OfGroups() bool { return k == CheckRound || k == KeepRound || k == FindLater }
