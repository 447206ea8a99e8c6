package archiver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/archive/verify"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/ledger"
)

// A driver gives the custody machine a clock and a lock, and carries out its effects. It is safe for concurrent use.
type driver struct {
	send    func(to ledger.Key, frame []byte)
	perform func(context.Context, custody.Task) custody.Done
	ended   await.Signal // raised when a task ends
	origin  time.Time
	tasks   sync.WaitGroup

	mu      sync.Mutex
	machine *custody.Machine
	ctx     context.Context // of the tasks; nil before begin
	cancels map[custody.TaskID]context.CancelFunc
}

func newDriver(
	send func(ledger.Key, []byte), perform func(context.Context, custody.Task) custody.Done, ended await.Signal, config custody.Config,
) *driver {
	return &driver{send: send, perform: perform, ended: ended, origin: time.Now(), machine: custody.New(config), cancels: map[custody.TaskID]context.CancelFunc{}}
}

// begin has the driver take events, until ctx ends.
func (d *driver) begin(ctx context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ctx = ctx
}

// wait returns once no task is left. The context of begin must have ended.
func (d *driver) wait() {
	d.begin(d.ctx) // a step that is under way may still start a task
	d.tasks.Wait()
}

// step gives the machine some events. It never blocks.
func (d *driver) step(events ...custody.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx == nil || d.ctx.Err() != nil {
		return
	}
	for _, event := range events {
		effects := d.machine.Step(time.Since(d.origin), event)
		for _, id := range effects.Cancel {
			d.cancel(id)
		}
		for _, task := range effects.Start {
			d.start(task)
		}
		for _, envelope := range effects.Send {
			frame := envelope.Report.Frame()
			for _, node := range envelope.To {
				d.send(node, frame)
			}
		}
	}
}

func (d *driver) verdict() *custody.Verdict {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.machine.Verdict(time.Since(d.origin))
}

// start needs the lock.
func (d *driver) start(task custody.Task) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancels[task.ID] = cancel
	d.tasks.Go(func() {
		done := d.perform(ctx, task)
		done.Task = task.ID
		d.mu.Lock()
		d.cancel(task.ID)
		d.mu.Unlock()
		d.step(done)
		d.ended.Raise()
	})
}

// cancel needs the lock.
func (d *driver) cancel(id custody.TaskID) {
	if cancel := d.cancels[id]; cancel != nil {
		cancel()
		delete(d.cancels, id)
	}
}

// perform does one of the machine's tasks.
func (a *Archiver) perform(ctx context.Context, task custody.Task) custody.Done {
	if task.Kind == custody.DrawKey || task.Kind == custody.SaveKeys {
		return a.performOnKeys(task)
	}
	s := a.stores[task.Store]
	if s == nil {
		return custody.Done{Err: fmt.Errorf("this node has no address for the store %s", task.Store)}
	}
	if task.Kind.OfGroups() { // as an upload, it never waits its turn: it is small, and a release or a start waits for it
		groups, err := s.performOnGroups(archive.Upload.Apply(ctx), task)
		return custody.Done{Groups: groups, Err: err}
	}
	if task.Kind == custody.KeepWrap { // likewise
		return custody.Done{Err: s.keepWrap(archive.Upload.Apply(ctx), task)}
	}
	if task.Check {
		ctx = a.config.CheckPace.Apply(archive.Check.Apply(ctx))
	} else {
		ctx = a.config.SparePace.Apply(ctx)
	}
	r, err := s.perform(ctx, task)
	return custody.Done{Sound: r.Sound, Missing: r.Missing, Withheld: r.Withheld, Wrote: r.Wrote, Err: err}
}

func (s *store) perform(ctx context.Context, task custody.Task) (verify.Result, error) {
	switch task.Kind {
	case custody.Copy:
		return s.work.Copy(ctx, task.Marker, task.Blocks, task.Sources)
	case custody.Read:
		return s.work.Read(ctx, task.Marker, task.Blocks)
	case custody.List:
		return s.work.List(ctx, task.Marker, task.Blocks)
	case custody.Stock:
		return verify.Result{}, s.work.Stock(ctx, task.Marker, task.Sources)
	case custody.CheckStock:
		return verify.Result{}, s.work.CheckStock(ctx, task.Marker, task.Sources)
	case custody.Mark:
		return verify.Result{}, s.mark(ctx)
	}
	panic(fmt.Sprint("archiver: a task of kind ", task.Kind))
}
