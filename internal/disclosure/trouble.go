package disclosure

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// The leader hears no heartbeat from a replica or a gateway. So a node tells the keepers itself of a trouble, for the status.

// troubleLife is how long a keeper believes a node that has not said so again.
const troubleLife = 3 * relayEvery

// A toldTrouble is a node's last word.
type toldTrouble struct {
	trouble api.Trouble
	at      time.Time
}

func (r *Recorder) ownTrouble() api.Trouble {
	switch {
	case r.config.LacksEntries != nil && r.config.LacksEntries():
		return api.Trouble_TROUBLE_ENTRIES
	case len(r.Problems()) > 0:
		return api.Trouble_TROUBLE_RECORDS
	}
	return api.Trouble_TROUBLE_NONE
}

// keepTelling tells of each change as soon as it sees one, and repeats a trouble for as long as it lasts.
func (r *Recorder) keepTelling(ctx context.Context) {
	told := toldTrouble{trouble: api.Trouble_TROUBLE_NONE}
	for await.Sleep(ctx, pace.SlowestRetry) {
		trouble := r.ownTrouble()
		if trouble != told.trouble || trouble != api.Trouble_TROUBLE_NONE && time.Since(told.at) >= relayEvery {
			told = toldTrouble{trouble, time.Now()}
			r.tell(ctx, trouble)
		}
	}
}

func (r *Recorder) tell(ctx context.Context, trouble api.Trouble) {
	ctx, cancel := context.WithTimeout(ctx, relayEvery)
	defer cancel()
	var calls sync.WaitGroup
	for _, k := range r.setKeepers(r.config.Keepers()) {
		calls.Go(func() { _, _ = k.client.KeepRecords(ctx, &api.KeepRecordsRequest{Run: r.run.Load(), Trouble: trouble}) })
	}
	calls.Wait()
}

// LacksEntries is what TroubleOf says of a node for which [Config.LacksEntries] holds.
const LacksEntries = "cannot get all of its hospital's entries"

// TroubleOf returns what a node has lately told this keeper, in words that read on from the node's name, and how long ago.
// It is empty if all is well. Of this node itself it is true now.
func (r *Recorder) TroubleOf(node ledger.Key) (trouble string, age time.Duration) {
	if r == nil {
		return "", 0
	}
	value, _ := r.troubles.Load(node)
	told, _ := value.(toldTrouble)
	if node == r.config.Credentials.Key {
		told = toldTrouble{r.ownTrouble(), time.Now()}
	}
	age = time.Since(told.at)
	switch {
	case age > troubleLife:
	case told.trouble == api.Trouble_TROUBLE_ENTRIES:
		return LacksEntries, age
	case told.trouble == api.Trouble_TROUBLE_RECORDS:
		return "cannot save its records of access", age
	}
	return "", 0
}
