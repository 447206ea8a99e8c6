package whole

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"example.com/kestrel/client"
)

// The other hospitals reach the reader's node a second late, and one of them is the forwarder of most packs.
func TestAFreshReadWaitsForNoOtherHospital(t *testing.T) {
	withLayout(t, layout{shares: make([]int, acceptors+1), link: 300 * mb, noArchive: true}, func(c *cluster) {
		time.Sleep(3 * time.Second)        // an elected leader finds its place
		reader := c.hospitalBelowAnother() // so its outlines are late too
		var others []*hospital
		for _, h := range c.hospitals {
			if h != reader {
				others = append(others, h)
			}
		}
		w, err := others[0].client.NewWriter(c.ctx)
		c.must(err)
		for i := range 5 {
			for _, h := range others {
				c.network.Path(h.Machine, reader.Machine).Stall(time.Second)
			}
			payload := make([]byte, 32<<10) // too large to ride in its block
			rand.Read(payload)
			_, err := w.Append(c.ctx, "", payload)
			c.must(err)
			began, got := time.Now(), []byte(nil)
			for e, err := range reader.client.Read(c.ctx, client.Query{Last: 1, Fresh: true}) {
				c.must(err)
				got = e.Payload
			}
			took := time.Since(began)
			t.Log(took)
			if !bytes.Equal(got, payload) || i > 0 && took > 150*time.Millisecond { // the first makes the connections
				t.Errorf("read %d took %v, and gave %d bytes", i, took, len(got))
			}
		}
	})
}

// hospitalBelowAnother returns the last hospital to be admitted. Each acceptor feeds one of the earlier ones.
func (c *cluster) hospitalBelowAnother() (last *hospital) {
	status, err := c.operator.Status(c.ctx)
	c.must(err)
	for _, m := range status.Members {
		for _, h := range c.hospitals {
			if h.Name == m.Name {
				last = h
			}
		}
	}
	return last
}
