package main

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"
)

// asksVouch requires the status to give the command that vouches for just these nodes.
func (c *cluster) asksVouch(e event) bool {
	var names []string
	c.locked(func() { names = namesOf(c.named(e.Who)) })
	slices.Sort(names)
	command := "kestrel vouch " + strings.Join(names, " ")
	c.logf("the status must give: %s", command)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var status struct{ Advice []string }
	given := false
	for ; !given && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, output, _ := c.command(ctx, "operator", "", "status", "--json")
		given = json.Unmarshal([]byte(output), &status) == nil &&
			slices.ContainsFunc(status.Advice, func(advice string) bool { return strings.HasSuffix(advice, command) })
	}
	c.locked(func() {
		if c.Done["asks_vouch"]++; !given {
			c.breach(31, "the log waits, and in %v the status did not give %q: %q", time.Duration(patience), command, status.Advice)
		}
	})
	return given
}
