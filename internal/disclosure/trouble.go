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

// The leader hears no heartbeat from a replica or a gateway. So a node tells the keepers itself of a trouble that lasts, for the status.

const (
	// troubleAfter leaves a node time to get over a fault of the cluster.
	troubleAfter = 30 * time.Second
	// troubleLife is how long a keeper believes a node that has not said so again.
	troubleLife = 3 * relayEvery
)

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

// keepTelling repeats a trouble for as long as it lasts, and says once that it is over.
func (r *Recorder) keepTelling(ctx context.Context) {
	told := toldTrouble{trouble: api.Trouble_TROUBLE_NONE}
	for soundAt := time.Now(); await.Sleep(ctx, pace.SlowestRetry); {
		trouble := r.ownTrouble()
		due := time.Since(soundAt) > troubleAfter && time.Since(told.at) >= relayEvery
		if trouble == api.Trouble_TROUBLE_NONE {
			soundAt, due = time.Now(), told.trouble != trouble
		}
		if due {
			told = toldTrouble{trouble, time.Now()}
			r.tell(ctx, trouble)
		}
	}
}

func (r *Recorder) tell(ctx context.Context, trouble api.Trouble) {
	ctx, cancel := context.WithTimeout(ctx, relayEvery)
	defer cancel()
	r.troubles.Store(r.config.Credentials.Key, toldTrouble{trouble, time.Now()})
	var calls sync.WaitGroup
	for _, k := range r.setKeepers(r.config.Keepers()) {
		calls.Go(func() { _, _ = k.client.KeepRecords(ctx, &api.KeepRecordsRequest{Run: r.run.Load(), Trouble: trouble}) })
	}
	calls.Wait()
}

// LacksEntries is what TroubleOf says of a node for which [Config.LacksEntries] holds.
const LacksEntries = "cannot get all of its hospital's entries"

// TroubleOf returns what a node has lately told this keeper, in words that read on from the node's name. It is empty if all is well.
func (r *Recorder) TroubleOf(node ledger.Key) string {
	if r == nil {
		return ""
	}
	value, _ := r.troubles.Load(node)
	switch told, _ := value.(toldTrouble); {
	case time.Since(told.at) > troubleLife:
	case told.trouble == api.Trouble_TROUBLE_ENTRIES:
		return LacksEntries
	case told.trouble == api.Trouble_TROUBLE_RECORDS:
		return "cannot save its records of access"
	}
	return ""
}
