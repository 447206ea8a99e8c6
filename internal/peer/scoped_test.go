package peer

import (
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

func TestAScopedNodeIsSentNoTopicThatCarriesEntries(t *testing.T) {
	authority := enroltest.Authority(t)
	north := start(t, nodeConfig(t, authority, "north"))
	credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: "clinic", Hospital: "luke", Node: true, Scoped: true})
	clinic := start(t, Config{Listen: "127.0.0.1:0", Credentials: credentials})
	north.Learn(clinic.key, clinic.Address())

	north.Send(clinic.key, Copies, []byte("queued before the certificate is known"))
	eventually(t, "the lane is refused", func() bool { return north.remote(clinic.key).links[copiesLane].failed.Load() })

	allowed := []Topic{Control, History, Gossip, Relay, Asks}
	for _, topic := range allowed {
		north.connect(t, clinic, topic)
	}
	for _, topic := range append([]Topic{Blocks, Copies, Bodies, Fetched, OldBodies, Attestations}, allowed...) {
		north.Send(clinic.key, topic, []byte("frame"))
	}
	var got []Topic
	for range allowed {
		got = append(got, clinic.next(t).topic)
	}
	slices.Sort(got)
	if !slices.Equal(got, allowed) || !north.Scoped(clinic.key) || clinic.Scoped(north.key) {
		t.Errorf("it was sent %v, and is known to be scoped: %v", got, north.Scoped(clinic.key))
	}

	south := start(t, nodeConfig(t, authority, "south"))
	clinic.Learn(south.key, south.Address())
	clinic.reach(t, south, Relay, "ask")
	if !south.Scoped(clinic.key) {
		t.Error("a node that has only been asked does not know that the asker is scoped")
	}
}

// A topic that is added is kept from scoped nodes until it is classed here.
func TestWithOutlinesOffAScopedNodeIsSentNoTopicThatNamesAPatient(t *testing.T) {
	noPatients := []Topic{Control, Gossip}
	authority := enroltest.Authority(t)
	var off atomic.Bool
	config := nodeConfig(t, authority, "north")
	config.OutlinesOff = off.Load
	north := start(t, config)
	credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: "clinic", Hospital: "luke", Node: true, Scoped: true})
	clinic := start(t, Config{Listen: "127.0.0.1:0", Credentials: credentials})
	north.Learn(clinic.key, clinic.Address())
	for _, topic := range []Topic{Control, Relay, Gossip} {
		north.connect(t, clinic, topic)
	}

	off.Store(true)
	for topic := range Topic(topicCount) {
		if topic.forScoped(&config) != slices.Contains(noPatients, topic) {
			t.Errorf("the topic %v is for scoped nodes: %v", topic, topic.forScoped(&config))
		}
		north.Send(clinic.key, topic, []byte("frame"))
	}
	off.Store(false)
	north.Send(clinic.key, Asks, []byte("the last on its lane"))
	north.Send(clinic.key, Gossip, []byte("likewise"))
	var got []Topic
	for range 4 {
		got = append(got, clinic.next(t).topic)
	}
	if slices.Sort(got); !slices.Equal(got, []Topic{Control, Gossip, Gossip, Asks}) {
		t.Errorf("it was sent %v", got)
	}
}
