package peer

import (
	"slices"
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
