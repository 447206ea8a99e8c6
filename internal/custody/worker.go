package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// askLasts is how long a job outlives the leader's last ask for it.
	askLasts = 4 * time.Second
	// These bound what a corrupt leader can make one node do and remember, for one store.
	maxRunningJobs = 32
	maxJobs        = 512
)

// A worker does the jobs that the leader gives this node on one store.
// It answers every ask, so a lost report costs only time. It remembers an answer only while the job is asked for.
type worker struct {
	*store
	jobs []*assignment
}

type assignment struct {
	job     Job
	askedBy ledger.Key
	askedAt time.Duration
	task    TaskID
	answer  Report
}

func (w *worker) ask(from ledger.Key, job Job, others []*store) {
	i := slices.IndexFunc(w.jobs, func(a *assignment) bool { return a.job == job })
	if i < 0 && job.At > w.log.Height {
		return // the ask is repeated, and this node is about to catch up
	}
	if i < 0 {
		sources, able := w.sources(job, others)
		if !able || !w.hasRoom() {
			w.send(Report{Kind: Unable, Job: job}, from)
			return
		}
		i = len(w.jobs)
		w.begin(job, sources)
	}
	w.jobs[i].askedBy, w.jobs[i].askedAt = from, w.now
	w.answer(w.jobs[i])
}

// sources returns the stores that a job may take from, and whether this node can do the job.
func (w *worker) sources(job Job, others []*store) (names []string, able bool) {
	able = w.present() && w.archivers.Has(w.config.Self)
	if job.Kind == Copy {
		names = sourcesOf(job.Blocks, others)
	}
	for _, other := range others {
		if job.stocks() && other.record.Marker != (ledger.Hash{}) {
			names = append(names, other.name)
			able = able && other.present()
		}
	}
	return names, able
}

func (w *worker) hasRoom() bool {
	running := 0
	for _, a := range w.jobs {
		if a.answer.Kind == Working {
			running++
		}
	}
	return running < maxRunningJobs && len(w.jobs) < maxJobs
}

func (w *worker) begin(job Job, sources []string) {
	a := &assignment{job: job, answer: Report{Kind: Working, Job: job}}
	w.jobs = append(w.jobs, a)
	a.task = w.run(Task{Kind: job.Kind, Blocks: job.Blocks, Sources: sources}, func(d Done) {
		var sound ranges.Ranges
		if !job.stocks() {
			sound = d.Sound.Minus(d.Missing).Within(job.Blocks)
		}
		a.answer = Report{Kind: Finished, Job: job, Blocks: sound[:min(len(sound), maxReportRuns)], Wrote: d.Wrote}
		if d.Err != nil && len(sound) == 0 {
			a.answer = Report{Kind: Unable, Job: job}
		}
		w.answer(a)
		if a.answer.Kind == Unable || !job.stocks() && len(sound) == 0 {
			w.jobs = without(w.jobs, a) // the next ask tries again
		}
	})
}

func (w *worker) answer(a *assignment) {
	if a.answer.Kind == Finished && !w.log.Membership.ReadsBack() {
		w.send(a.answer, w.archivers.Acceptors()...)
	} else {
		w.send(a.answer, a.askedBy)
	}
}

// expire ends the jobs that are no longer asked for, and those whose blocks the log has recorded.
func (w *worker) expire() {
	w.jobs = slices.DeleteFunc(w.jobs, func(a *assignment) bool {
		recorded := a.answer.Kind == Finished && !a.job.stocks() && len(a.answer.Blocks.Minus(w.record.Has)) == 0
		if recorded || w.now > a.askedAt+askLasts {
			w.cancel(a.task)
			return true
		}
		return false
	})
}

// retract forgets each answer that has some blocks which this node has since found wanting.
func (w *worker) retract(missing ranges.Ranges) {
	w.jobs = slices.DeleteFunc(w.jobs, func(a *assignment) bool { return len(a.answer.Blocks.Common(missing)) > 0 })
}

func (w *worker) stop() {
	for _, a := range w.jobs {
		w.cancel(a.task)
	}
	w.jobs = nil
}
