package route

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestOnlyAnAcceptorThatIsNearerThanTheLeaderWatches(t *testing.T) {
	const none = -1
	for name, test := range map[string]struct {
		trips         [3]time.Duration // in ms; the first is to the leader
		leaving, want int
	}{
		"the nearest":         {[3]time.Duration{20, 10, 5}, none, 2},
		"unless it is to go":  {[3]time.Duration{20, 10, 5}, 2, 1},
		"the leader is near":  {[3]time.Duration{6, 10, 5}, none, none},
		"all are in one room": {[3]time.Duration{}, none, none},
	} {
		r := New(Uplink{})
		var links []*Link
		for i, trip := range test.trips {
			l := r.Connect(Standing{Key: ledger.Key{byte(i)}, Group: 3, Leads: i == 0, Leaving: i == test.leaving}, 0, func() {})
			l.SetRoundTrip(trip * time.Millisecond)
			links = append(links, l)
		}
		r.Add(new(ledger.Pack))
		for i, l := range links {
			if request, _ := l.Next(); request.Watch != (i == test.want) || request.Offer != (i == 0) {
				t.Errorf("%s: acceptor %d is sent %+v", name, i, request)
			}
		}
	}
}
