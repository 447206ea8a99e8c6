package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/bench"
)

const deskResult = "desk"

// A Desk is what the operator did and saw.
type Desk struct {
	Replacements []Replacement  `json:"replacements"` // one for each real slot, in order
	Last         *client.Status `json:"last_status"`
}

// A Replacement is one of the operator's requests.
type Replacement struct {
	AtS        float64       `json:"at_s"`
	Swaps      []client.Swap `json:"swaps"`
	SwitchedMS float64       `json:"switched_ms"`
	ReleasedMS float64       `json:"released_ms"`
	Failure    string        `json:"failure,omitempty"`
}

func (m *Machine) operate(ctx context.Context) error {
	m.sleepUntil(ctx, -connectBefore)
	profile, err := m.profile(operator)
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, profile, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	var desk Desk
	for _, slot := range m.Slots {
		if m.sleepUntil(ctx, time.Duration(slot.FromS)*time.Second+requestAfter); ctx.Err() != nil {
			break
		} else if slot.Real {
			desk.Replacements = append(desk.Replacements, m.replace(ctx, c, len(desk.Replacements)))
		} else {
			m.sham(ctx, c)
		}
	}
	m.sleepUntil(ctx, m.Duration+drainFor/2)
	desk.Last, err = c.Status(ctx)
	return errors.Join(err, m.save(deskResult, &desk))
}

// replace replaces the leader, and another acceptor in turn, by the two spares.
func (m *Machine) replace(ctx context.Context, c *client.Client, turn int) (r Replacement) {
	ctx, cancel := context.WithTimeout(ctx, m.ReplaceEvery)
	defer cancel()
	status, err := c.Status(ctx)
	if r.AtS = time.Since(m.Start).Seconds(); err == nil && (len(status.Spares) < 2 || status.Leader == "") {
		err = fmt.Errorf("the spares are %v, and the leader is %q", status.Spares, status.Leader)
	}
	if err == nil {
		others := slices.DeleteFunc(status.Acceptors, func(name string) bool { return name == status.Leader })
		r.Swaps = []client.Swap{{Old: status.Leader, New: status.Spares[0]}, {Old: others[turn%len(others)], New: status.Spares[1]}}
		var progress client.Progress
		progress, err = c.Replace(ctx, r.Swaps, nil)
		r.SwitchedMS, r.ReleasedMS = bench.Milliseconds(progress.Switched), bench.Milliseconds(progress.Released)
	}
	if err != nil {
		r.Failure = err.Error()
	}
	return r
}

// sham asks for the status, as a replacement first does, and changes nothing.
func (m *Machine) sham(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, m.ReplaceEvery)
	defer cancel()
	_, _ = c.Status(ctx) // a cluster that cannot answer shows in the slot's figures
}
