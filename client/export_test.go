package client

import "context"

// KnowsAsMember reports whether the client would take the named node's word.
func (c *Client) KnowsAsMember(name string) bool {
	return len(c.nodes.best(func(n *node) bool { return n.info.Enrolment.Name == name && c.hasWord(n) })) > 0
}

// SurveyForAliases asks every address of the profile for the members, and returns how many aliases the client then has.
func (c *Client) SurveyForAliases(ctx context.Context) int {
	for _, address := range c.nodes.seeds {
		from := c.newLink(ctx, address, "")
		if _, err := c.askMembers(ctx, from); err == nil {
			c.nodes.noteAlias(address, from.peer.Load().Key)
		}
	}
	c.nodes.mu.Lock()
	defer c.nodes.mu.Unlock()
	return len(c.nodes.aliases)
}

// DiskWaits returns how often the client has waited for its kept commits to be synced.
func (c *Client) DiskWaits() uint64 { return c.verifier.folder.Appends() }
