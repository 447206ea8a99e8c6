package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// An idle spare's list once made a client, on a busy machine, deny that its node was a member.
func TestAnOldListDoesNotHideTheOnlyNode(t *testing.T) {
	f := newFakeCluster(t, 2)
	f.do(func() {
		f.nodes[0].onMembers = func(list *api.MembersResponse) { list.Members, list.Height = list.GetMembers()[:1], 0 }
		f.nodes[1].onMembers = func(*api.MembersResponse) { time.Sleep(500 * time.Millisecond) }
	})
	f.dial(client.Options{Node: "n2"})
}
