package ledger

// A link says that two keys are one patient's. A key and all that are linked to it are a chart.
// A link, or its undo, is two entries of one writer, one on each key, whose conditions have flags in the top bits of their eras.
// The first has an odd sequence number, and no other entry of that writer is beside them in their pack.

// A MarkFlags is the flags of a mark, from protocol version 9. An earlier log refuses a condition that has any.
type MarkFlags uint64

// The numbers are part of the format.
const (
	WholeChart MarkFlags = 1 << 62 // the mark covers every key of the chart; a condition on a linked key needs it
	Joins      MarkFlags = 1 << 61 // with WholeChart: the entry is one of a link's two
	Parts      MarkFlags = 1 << 60 // with WholeChart: the entry is one of an undo's two

	allMarkFlags = WholeChart | Joins | Parts
)

// MaxChartKeys bounds a chart.
const MaxChartKeys = 8

// Flags returns the mark's flags.
func (m Mark) Flags() MarkFlags { return MarkFlags(m.Era) & allMarkFlags }

// With returns the mark with just the given flags.
func (m Mark) With(flags MarkFlags) Mark {
	m.Era = m.Era&^uint64(allMarkFlags) | uint64(flags)
	return m
}

// Plain returns the mark with no flags, so that its Era is the log's.
func (m Mark) Plain() Mark { return m.With(0) }

// OfLink reports whether an entry with these flags asks to be half of a link or of an undo.
func (f MarkFlags) OfLink() bool { return f&(Joins|Parts) != 0 }

// A MarkFault is the Detail of a [BadMark].
type MarkFault uint64

// The numbers are part of the format.
const (
	OutsideTheLog MarkFault = 0 // the mark is beyond the end of the log or of another era, or the log takes no flags yet
	HalfAChart    MarkFault = 1 // the key is linked, and the mark lacks WholeChart
	NoPair        MarkFault = 2 // the entry is not one of a pair: send both again, under new sequence numbers
	NoLinker      MarkFault = 3 // the operators have not allowed the system to link
	LinksUsedUp   MarkFault = 4 // the system has made all the links that it may on this UTC day
	OneChart      MarkFault = 5 // the keys are in one chart already
	ChartTooLarge MarkFault = 6 // the link would give a chart more than MaxChartKeys
	NoSuchLink    MarkFault = 7 // no link joins just those two keys
	LinksFull     MarkFault = 8 // the log has as many links as it can hold
)
