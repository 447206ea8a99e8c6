package custody

import (
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A frame's first byte tells a report from the uploaders' notices, which begin with 0 or 1.
const (
	oldTag    = 2 // the one message of protocol version 8 that still has a meaning: see [SuspectedOld]
	reportTag = 3

	maxReportRuns  = 64
	maxReportBytes = 4 << 10
)

// A Report is a message between two nodes' machines. It is not signed, and no one passes it on.
type Report struct {
	Kind   ReportKind
	Job    Job           // a report that is of no job has only the Store and the Marker, or nothing
	Blocks ranges.Ranges // at most 64 runs
	Wrote  bool          // in Finished: the sender stored something, so its word is no reading

	// Each has at most 64.
	Keys   []logkey.Key  // in KeyOffered and KeysGiven
	KeyIDs []ledger.Hash // in KeysWanted
}

// A ReportKind says what a report means. The zero kind is ignored.
type ReportKind uint8

// The numbers are part of the format.
const (
	Asked     ReportKind = 1 // leader to archiver: do the job. It is repeated for as long as it is meant, and each one is answered
	Working   ReportKind = 2 // archiver to leader: the job is under way
	Unable    ReportKind = 3 // archiver to leader: it cannot do the job now
	Finished  ReportKind = 4 // archiver to acceptors: the store has these Blocks of the job, or is stocked
	Suspected ReportKind = 5 // any member to acceptors: the store lacks these Blocks
	Waiting   ReportKind = 6 // any member to leader: it would drop these Blocks, if they were not short of copies

	// SuspectedOld is Suspected for one run, in the format of protocol version 8. Nothing else is sent until the log lists its stores.
	SuspectedOld ReportKind = 7

	KeyOffered ReportKind = 8  // leader to acceptors: it drew this log key after the block Job.At
	KeysWanted ReportKind = 9  // any full member to another: it lacks the log keys with these ids
	KeysGiven  ReportKind = 10 // the answer
)

func (k ReportKind) ofKeys() bool { return k == KeyOffered || k == KeysWanted || k == KeysGiven }

// A Job is a task that the leader gives to an archiver.
type Job struct {
	Kind   TaskKind // Copy, Read, Stock or CheckStock
	Store  string
	Marker ledger.Hash
	Blocks ranges.Range // within one lot; zero for Stock and CheckStock
	// At is a height that the worker must have committed before it begins. It dates the finding.
	At ledger.Height
}

func (j Job) stocks() bool { return j.Kind == Stock || j.Kind == CheckStock }

func (j Job) valid() bool {
	if j.stocks() {
		return j.Blocks == ranges.Range{}
	}
	return (j.Kind == Copy || j.Kind == Read) && 0 < j.Blocks.Low && j.Blocks.Low <= j.Blocks.High && lotNumber(j.Blocks.Low) == lotNumber(j.Blocks.High)
}

// Frame returns the report's encoding.
func (r Report) Frame() []byte {
	if r.Kind == SuspectedOld {
		return ledger.Marshal(&oldReport{marker: r.Job.Marker, finding: state.Finding{Fact: state.Damaged, Blocks: r.Blocks[0]}})
	}
	return ledger.Marshal(&r)
}

// ParseReport decodes a frame. A message of protocol version 8 that no longer has a meaning gives the zero report.
func ParseReport(frame []byte) (Report, error) {
	const oldFactAt = 2 + len(ledger.Hash{})
	var r Report
	var old oldReport
	switch isOld := len(frame) > oldFactAt && frame[0] == oldTag; {
	case isOld && (frame[1] != 0 || state.Fact(frame[oldFactAt]) != state.Damaged):
		return Report{}, nil
	case isOld && ledger.Unmarshal(frame, &old) == nil:
		return Report{Kind: SuspectedOld, Job: Job{Store: state.MainStore, Marker: old.marker}, Blocks: ranges.Ranges{}.With(old.finding.Blocks)}, nil
	case !isOld && len(frame) <= maxReportBytes && ledger.UnmarshalMessage(frame, &r) == nil:
		return r, nil
	}
	return Report{}, fmt.Errorf("a report on the archive: %w", ledger.ErrMalformed)
}

func (r *Report) Code(c *ledger.Codec) {
	codeTag(c, reportTag)
	ledger.Byte(c, &r.Kind)
	ledger.Byte(c, &r.Job.Kind)
	c.String(&r.Job.Store)
	r.Job.Marker.Code(c)
	r.Job.Blocks.Code(c)
	ledger.Uint64(c, &r.Job.At)
	r.Blocks.Code(c)
	c.Bool(&r.Wrote)
	if r.Kind.ofKeys() {
		ledger.List(c, &r.Keys)
		ledger.List(c, &r.KeyIDs)
	}
	if c.Decoding() && (r.Kind == SuspectedOld || !isSet(r.Blocks)) {
		c.Reject("its kind has another format, or its blocks are out of order")
	}
}

// isSet reports whether a peer's runs are few, and are in order with gaps between.
func isSet(runs ranges.Ranges) bool {
	for i, run := range runs {
		if run.Low == 0 || run.Len() <= 0 || i > 0 && run.Low-1 <= runs[i-1].High {
			return false
		}
	}
	return len(runs) <= maxReportRuns
}

type oldReport struct {
	marker  ledger.Hash
	finding state.Finding
}

func (r *oldReport) Code(c *ledger.Codec) {
	codeTag(c, oldTag)
	c.Bool(new(bool)) // it asks for nothing
	r.marker.Code(c)
	r.finding.Code(c)
}

func codeTag(c *ledger.Codec, want uint8) {
	tag := want
	ledger.Byte(c, &tag)
	if tag != want {
		c.Reject("it is no report")
	}
}
