package client_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// n2 is up, and says so to the client. Followers repeat their leader's problems.
func TestKnownBugALeaderCanHaveTheStatusBlameASoundNode(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	f.do(func() {
		for _, n := range f.nodes {
			n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) {
				s.Healthy, s.Problems = false, []string{"n2 is not answering"}
				s.Members = []*api.Member{{Name: "n2", Acceptor: true}}
			}))
		}
	})
	s, err := f.dial(client.Options{}).Status(deadline(t))
	check(t, err)
	var broken error
	if len(s.Advice) > 0 {
		broken = fmt.Errorf("the status says %q, and advises: %s", s.Problems, strings.Join(s.Advice, " "))
	}
	knownbug.Expect(t, broken, "advises: Start n2")
}
