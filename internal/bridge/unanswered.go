package bridge

import (
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// WhyUnanswered tells a sender why the log has not answered in time. The client may be nil.
func WhyUnanswered(c *client.Client) string {
	if c != nil && c.DisksFull() {
		return api.DisksFull
	}
	return "the log did not answer in time, and may have lost its quorum"
}
