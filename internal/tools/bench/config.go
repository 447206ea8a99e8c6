package bench

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/pflag"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	maxRate     = 10_000_000
	maxDuration = 12 * time.Hour // the meter needs some 200 MB an hour
	maxWriters  = 100_000
)

// A Config describes a run. Start from [Defaults].
type Config struct {
	Rate     float64 // mean appends a second; 0 is as fast as the cluster will go
	Duration time.Duration
	Payload  Payload
	Writers  int
	// Conditional gives half of the appends a condition, and puts a tenth of those on a few keys. A refusal counts as an acknowledgement.
	Conditional bool
	Clients     int // among which the hospitals are shared out
	Surge       Surge
	Ramp        time.Duration // in which the rate climbs from nothing; it does not go with a Surge

	// Checks is how many fresh lookups, each with its conditional append, the pharmacies make in a second. With a Share it is all hospitals' rate.
	Checks float64
	Stay   time.Duration // for which a pharmacy's patient may come back

	// Drain is how long the last appends may take once the load has ended. It
	// also bounds connecting, and any pause in the reading that follows.
	Drain time.Duration

	// Profile returns the profile of the client whose busiest hospital is the one named.
	Profile func(hospital string) (*client.Profile, error)
	Node    string   // if set, the only node to use
	Via     []string // if set, the writers' clients are tied to these nodes in turn; "" ties one to none
	Watch   []string // nodes at which to time delivery; by default, the reader's

	// Reader, if set, is the node to which the checking reader is tied.
	Reader string
	// WatchMarked has the watchers read only a few marked appends, so that they do not load their nodes' links.
	WatchMarked bool

	// Scoped says that the hospitals' profiles are scoped. Each hospital then reads its whole scope, and delivery is that of other hospitals' entries.
	// Without a Share, Watch names the nodes of the first clients' hospitals, the other clients are not scoped, and the checking reader uses FullProfile.
	Scoped      bool
	FullProfile *client.Profile

	// ReadLater leaves the checking reader until the load is over, for a machine whose link cannot carry both.
	ReadLater bool

	// Share, if set, makes this run one hospital's part of a load that comes from many machines.
	Share *Share

	History  io.Writer    // if set, gets the record that docs/develop/bench.md specifies
	OnSecond func(Second) // if set, hears of each second soon after it ends

	OnReceipt func(due time.Duration, receipt *ledger.Receipt) // if set, is called for each append, from several goroutines
}

// Defaults returns a configuration that lacks only its Profile.
func Defaults() Config {
	return Config{
		Rate: 10_000, Duration: 30 * time.Second, Payload: Orders,
		Writers: Hospitals, Clients: 7, Drain: 10 * time.Second, Stay: 30 * time.Second,
	}
}

// AddFlags adds the flags that every command that offers load shares.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&c.Rate, "rate", c.Rate, "mean appends a second; 0 is as fast as it will go")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "how long to offer load")
	flags.StringVar((*string)(&c.Payload), "payload", string(c.Payload), "orders (JSON) or random (incompressible)")
	// Off, since it only chooses a load: turn it on to time conditional appends. journal/design/index.md has its figures.
	flags.BoolVar(&c.Conditional, "conditional", c.Conditional,
		"give half of the appends a condition, with a few keys very busy; a refusal counts as an answer")
	flags.Float64Var(&c.Checks, "checks", c.Checks, "pharmacies' checks a second, beside the appends: each a fresh lookup and its conditional append")
	flags.DurationVar(&c.Stay, "stay", c.Stay, "how long a pharmacy's patient keeps coming back; the log must keep entries for longer")
	flags.IntVar(&c.Writers, "writers", c.Writers, "ordered sequences of appends, shared out among the hospitals")
	flags.IntVar(&c.Clients, "clients", c.Clients, "connections to the cluster, among which the hospitals are shared out")
	// Takes the checking reader off the load machine. Off, since it keeps every answer, which took 2.3 GB in one run; turn it on for short runs. Its gain
	// alone was not measured: see journal/design/load-figures.md and journal/superseded/slowest-appends.md.
	flags.BoolVar(&c.ReadLater, "read-later", c.ReadLater, "check the answers after the load instead of during it; the log must keep them all")
	flags.StringSliceVar(&c.Via, "via", c.Via, "tie the writers' clients to these `NODES` in turn")
	flags.StringSliceVar(&c.Watch, "watch", c.Watch, "time delivery with a further reader at each of these `NODES`")
}

// nodeOf returns the only node that a connection may use, if any: the writers' come first, then the reader's, then the watchers'.
func (c *Config) nodeOf(connection int) string {
	switch {
	case connection > c.Clients:
		return c.Watch[connection-c.Clients-1]
	case connection < c.Clients && len(c.Via) > 0:
		return c.Via[connection%len(c.Via)]
	case connection == c.Clients && c.Reader != "":
		return c.Reader
	}
	return c.Node
}

// profileOf returns a connection's.
func (c *Config) profileOf(connection int) (*client.Profile, error) {
	switch {
	case c.Scoped && connection > c.Clients:
		connection -= c.Clients + 1
	case c.FullProfile != nil && connection == c.Clients:
		return c.FullProfile, nil
	}
	return c.Profile(HospitalName(connection % c.Clients))
}

// Check says, in the flags' terms, what is wrong with the configuration.
func (c *Config) Check() error {
	switch {
	case !(c.Rate >= 0 && c.Rate <= maxRate):
		return fmt.Errorf("--rate is %v, and must be 0 to %d", c.Rate, maxRate)
	case c.Duration <= 0 || c.Duration > maxDuration:
		return fmt.Errorf("--duration is %v, and must be above 0 and at most %v", c.Duration, maxDuration)
	case c.Rate > 0 && c.Rate*c.Duration.Seconds() < 1:
		return errors.New("--rate and --duration come to less than one append")
	case c.Payload != Orders && c.Payload != Random:
		return fmt.Errorf("--payload is %q, and must be %s or %s", c.Payload, Orders, Random)
	case c.Writers < 1 || c.Writers > maxWriters:
		return fmt.Errorf("--writers is %d, and must be 1 to %d", c.Writers, maxWriters)
	case c.Clients < 1 || c.Clients > Hospitals:
		return fmt.Errorf("--clients is %d, and must be 1 to %d", c.Clients, Hospitals)
	case c.ReadLater && (c.Rate == 0 || c.Rate*c.Duration.Seconds() > maxUnread):
		return fmt.Errorf("--read-later needs a --rate and a --duration that come to at most %d appends", maxUnread)
	case c.Conditional && (c.History != nil || c.Share != nil):
		return errors.New("--conditional goes with neither a history nor a share of a load")
	case !(c.Checks >= 0 && c.Checks <= maxRate) || c.Checks > 0 && c.Stay < restBetweenVisits:
		return fmt.Errorf("--checks must be 0 to %d, and --stay at least %v", maxRate, restBetweenVisits)
	case c.Checks > 0 && c.History != nil:
		return errors.New("--checks does not go with a history")
	case c.Scoped && (c.History != nil || c.Share == nil && (len(c.Watch) == 0 || len(c.Watch) > c.Clients)):
		return errors.New("a scoped load has no history, and needs a client for each of its readers")
	case c.Drain <= 0:
		return errors.New("--timeout must be above 0")
	}
	return nil
}
