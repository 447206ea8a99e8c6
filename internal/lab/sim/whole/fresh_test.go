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
	const stall = time.Second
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
				c.network.Path(h.Machine, reader.Machine).Stall(stall)
			}
			payload := make([]byte, 32<<10) // too large to ride in its block
			rand.Read(payload)
			_, err := w.Append(c.ctx, "patient", payload)
			c.must(err)
			answered := c.answeredTo(reader.Machine)
			began, got := time.Now(), []byte(nil)
			query := client.Query{Last: 1, Fresh: true}
			if i%2 == 1 { // its node may not pass this one on
				query.Key = "patient"
			}
			for e, err := range reader.client.Read(c.ctx, query) {
				c.must(err)
				got = e.Payload
			}
			took := time.Since(began)
			if i == 0 && c.answeredTo(reader.Machine) < answered+len(payload) {
				t.Error("the read was not passed to an acceptor")
			}
			if !bytes.Equal(got, payload) || took > stall/2 { // a read may have to make connections
				t.Errorf("read %d took %v, and gave %d bytes", i, took, len(got))
			}
		}
	})
}

// answeredTo returns the bytes that other machines' client ports have sent to one.
func (c *cluster) answeredTo(m *Machine) (sum int) {
	for flow, bytes := range c.network.Carried() {
		if flow == (Flow{flow.From, m, clientPort}) && flow.From != m {
			sum += bytes
		}
	}
	return sum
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
