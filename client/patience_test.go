package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// Both nodes give fresh heads and signs of life, so each seems worth another try when the other is left.
func TestAQuietClientSignsForItselfWhenBothItsNodesAnswerNothing(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	own := []*fakeNode{f.nodes[0], f.addNodeOf("hospital-n1")}
	c := f.dial(client.Options{Timeout: 45 * time.Second})
	w, err := c.NewWriter(deadline(t))
	check(t, err)
	_, err = w.Append(deadline(t), "", []byte("in time"))
	check(t, err)
	f.waitFor("the client to be quiet", c.IsQuiet)
	f.do(func() {
		own[0].read = true // see holdsBack
		for _, n := range own {
			n.onAnswer = func(res *api.AppendStreamResponse) error {
				res.Reset()
				return nil
			}
		}
	})
	if _, err := w.Append(deadline(t), "", []byte("withheld")); err != nil {
		t.Errorf("after %d streams: %v", c.Route().Streams, err)
	}
}
