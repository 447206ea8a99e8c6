package packer

import (
	"testing"
	"time"
)

func TestNoMinorityOfAcceptorsCanLengthenTheGap(t *testing.T) {
	honest, liar, spare := &session{packGap: 50}, &session{packGap: 250}, &session{unseated: true, packGap: 250}
	for i, c := range []struct {
		sessions []*session
		want     time.Duration
	}{
		{[]*session{honest, honest, liar}, 50},
		{[]*session{honest, honest, {}}, 50},
		{[]*session{liar, nil, nil}, 0},
		{[]*session{liar, {}}, 0},
		{[]*session{liar, liar, liar, {}, {}, nil, nil}, 0},
		{[]*session{liar, spare, spare, {}, {}}, 0},
		{[]*session{spare}, 0},
	} {
		m := new(Packer)
		for _, s := range c.sessions {
			m.acceptors = append(m.acceptors, &acceptor{session: s})
		}
		if got := m.askedGap(); got != c.want {
			t.Errorf("case %d gives %v", i, got)
		}
	}
}

func TestOnlyASmallPackWaitsForTheAskedGap(t *testing.T) {
	m := &Packer{now: time.Now()}
	m.nextAsked = m.now.Add(time.Second)
	small := m.mustWait()
	if m.unpackedBytes = enoughBytes; !small || m.mustWait() {
		t.Errorf("that a small pack waits is %v, and a large one %v", small, m.mustWait())
	}
}
