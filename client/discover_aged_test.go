package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"example.com/kestrel/client"
)

func TestANewClientGetsPastMoreSilentAddressesThanItAsksAtOnce(t *testing.T) {
	f := newFakeCluster(t, 3)
	var gone []string
	for i := range 300 {
		gone = append(gone, fmt.Sprintf("gone-%d:7400", i))
	}
	f.profile.Addresses = append(gone, f.profile.Addresses...)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "gone-") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return f.dialNode(ctx, network, address)
	}
	c, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: dial})
	check(t, err)
	check(t, c.Close())
}
