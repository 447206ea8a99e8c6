package client

import (
	"context"
	"iter"
	"time"
)

// KnowsAsMember reports whether the client would take the named node's word.
func (c *Client) KnowsAsMember(name string) bool {
	return len(c.nodes.best(func(n *node) bool { return n.info.Enrolment.Name == name && c.hasWord(n) })) > 0
}

// SurveyForAliases asks every address of the profile for the members, and returns how many aliases the client then has.
func (c *Client) SurveyForAliases(ctx context.Context) int {
	for _, address := range c.nodes.seeds {
		from := c.newLink(ctx, address, "")
		if _, err := c.discovery.askMembers(ctx, from); err == nil {
			c.nodes.noteAlias(address, from.pin.Peer().Key)
		}
	}
	c.nodes.mu.Lock()
	defer c.nodes.mu.Unlock()
	return len(c.nodes.aliases)
}

// DiskWaits returns how often the client has waited for its kept commits to be synced.
func (c *Client) DiskWaits() uint64 { return c.verifier.folder.Appends() }

// HangLineageFolder has every save of charters wait, as behind a sync that hangs, until undo ends the client.
func (c *Client) HangLineageFolder() (undo func()) {
	c.verifier.fetcher.saving.Lock()
	return func() {
		c.cancel()
		c.verifier.fetcher.saving.Unlock()
		c.copying.Wait()
	}
}

// ReadWithNoTimeout is for a read that must succeed, by a client whose short timeout is meant for another call.
func (c *Client) ReadWithNoTimeout(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return c.reading.read(ctx, query, func(Landmark) {}, 0)
}

// IsQuiet reports whether the client is neither busy nor new.
func (c *Client) IsQuiet() bool { return c.tempo.patience() > 0 }

// AgeEndorsements makes it seem that no acceptor has spoken for any node for so long.
func (c *Client) AgeEndorsements(d time.Duration) {
	for _, n := range c.nodes.best(anyNode) {
		n.endorsedAt.Store(new(time.Now().Add(-d)))
	}
}

const RenewalPatience = renewalPatience
