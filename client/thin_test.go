package client_test

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/lab/thinlink"
)

// Each page takes over five seconds, which is longer than a reader waits for a node that sends nothing of use.
func TestAReaderOnAThinLinkDoesNotGiveUpEachPageThatIsArriving(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const pages = 2
	f, link := newFakeCluster(t, 1), thinlink.New()
	f.do(func() {
		for range pages {
			f.log.Append(strings.Repeat("x", 700_000))
		}
	})
	c, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: link.Dial})
	check(t, err)
	defer c.Close()
	link.Narrow(125_000)
	got := 0
	for _, err := range c.Read(deadline(t), client.Query{}) {
		check(t, err)
		got++
	}
	if served := f.served()[0]; got != pages || served > pages+1 {
		t.Errorf("it read %d of %d pages, and was sent %d", got, pages, served)
	}
}

func TestCommitsAreConfirmedThoughEveryAnswerIsSlow(t *testing.T) {
	t.Parallel()
	f := newNumbers(t, 3, 1).elsewhere()
	f.do(func() {
		for _, n := range f.nodes {
			n.beforeHead = func(request *api.HeadRequest) {
				if request.GetConfirm() != api.Confirm_CONFIRM_UNSPECIFIED {
					await.Sleep(t.Context(), kept.ConfirmTimeout+200*time.Millisecond)
				}
			}
		}
	})
	c, ctx := f.dial(client.Options{}), deadline(t)
	_, err := c.End(ctx, false)
	check(t, err)
	for commits, _ := c.Unconfirmed(); commits > 0; commits, _ = c.Unconfirmed() {
		if !await.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("%d commits were never confirmed", commits)
		}
	}
}
