package client

import (
	"context"

	"example.com/kestrel/internal/api"
)

// StatusWithVolumes is [Client.Status], and also asks every member that is not released whether its volumes are encrypted.
// Each answer is that member's own word. It waits some seconds for any that are silent.
func (c *Client) StatusWithVolumes(ctx context.Context) (*Status, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var members []memberAt
	for _, m := range status.Members {
		if m.Standing != "released" && !m.Barred && m.Address != "" {
			members = append(members, memberAt{m.Name, m.Address})
		}
	}
	volumes := map[string]string{}
	c.statuses.askOwn(ctx, members, attemptTimeout, func(name string, own *api.StatusResponse) { volumes[name] = own.GetVolume() })
	for i := range status.Members {
		status.Members[i].Volume = volumes[status.Members[i].Name]
	}
	return status, nil
}
