package forks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/kestrel/client"
)

// alarmMetric is the line in the metrics of a node that knows of a fork.
const alarmMetric = "\nkestrel_fork 1\n"

// Survives reports whether honest nodes still hold both branches.
func (f *Fork) Survives() bool { return f.witness == "" && !f.AllErased() }

// Reunite lets the sides talk, while the liars go on lying, and returns how long
// it took until every honest node had raised the alarm. Each must convict a liar,
// and no one else.
func (f *Fork) Reunite(ctx context.Context) (time.Duration, error) {
	if err := f.HealNetwork(); err != nil {
		return 0, err
	}
	start := time.Now()
	for _, name := range f.Honest() {
		if err := f.awaitAlarm(ctx, name); err != nil {
			return 0, fmt.Errorf("%s raised no alarm: %w", name, err)
		}
	}
	took := time.Since(start)
	var errs []error
	for _, name := range f.Honest() {
		errs = append(errs, f.checkConvicted(ctx, name))
	}
	return took, errors.Join(errs...)
}

// awaitAlarm watches the metrics, because a client could carry the news itself.
func (f *Fork) awaitAlarm(ctx context.Context, name string) error {
	node, err := f.Node(name)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL, nil)
	if err != nil {
		return err
	}
	for ; ; time.Sleep(pollEvery) {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		metrics, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || bytes.Contains(metrics, []byte(alarmMetric)) {
			return err
		}
	}
}

func (f *Fork) checkConvicted(ctx context.Context, name string) error {
	profile, err := f.Operator()
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, profile, client.Options{Node: name})
	if err != nil {
		return err
	}
	defer c.Close()
	s, err := c.Status(ctx)
	if err != nil {
		return err
	}
	honest := func(name string) bool { return !slices.Contains(f.Liars, name) }
	if !s.Fork || len(s.Convicted) == 0 || slices.ContainsFunc(s.Convicted, honest) {
		return fmt.Errorf("the status of %s has fork %v and convicts %v, and the liars are %v", name, s.Fork, s.Convicted, f.Liars)
	}
	return nil
}
