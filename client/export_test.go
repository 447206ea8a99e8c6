package client

// KnowsAsMember reports whether the client would take the named node's word.
func (c *Client) KnowsAsMember(name string) bool {
	return len(c.nodes.best(func(n *node) bool { return n.info.Enrolment.Name == name && c.hasWord(n) })) > 0
}
