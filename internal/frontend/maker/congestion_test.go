package maker

import (
	"testing"
	"time"
)

func TestCongestionWindowReopensWhenTheLogStaysSlow(t *testing.T) {
	w, now := congestionWindow{bytes: firstWindowBytes}, time.Now()
	roundTrip := func(took time.Duration) {
		sent := 0
		for ; w.hasRoom(); sent++ {
			w.send(1000, now)
		}
		for end := now.Add(took); now.Before(end); now = now.Add(tickInterval) {
			w.review(now)
		}
		for range sent {
			w.committed(1000, took, now)
		}
		now = now.Add(time.Millisecond)
	}
	roundTrip(tickInterval)
	for range 20 {
		roundTrip(600 * time.Millisecond) // however much is sent
	}
	if w.bytes < firstWindowBytes {
		t.Errorf("the congestion window stays at %d bytes, though nothing queues", w.bytes)
	}
}
