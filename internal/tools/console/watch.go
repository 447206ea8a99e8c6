package console

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

const (
	pollEvery   = time.Second
	pollTimeout = 4 * time.Second
	maxSamples  = 180
)

// A view is all that the page shows. It is never changed once it is shared.
type view struct {
	Log       string         `json:"log"`
	Status    *client.Status `json:"status"`  // the last that could be had
	Trouble   string         `json:"trouble"` // why there is no later one
	Samples   []sample       `json:"samples"`
	Hospitals []*hospital    `json:"hospitals"`
	Marks     []mark         `json:"marks"`
	Fork      *fork          `json:"fork"`
	MayRead   bool           `json:"may_read"`
}

// A sample covers the time since the one before it. Its waits are 0 if there were none.
type sample struct {
	UnixMS int64   `json:"at"`
	Rate   float64 `json:"rate"`
	P50MS  float64 `json:"p50"`
	P99MS  float64 `json:"p99"`
}

// A mark is a change of members or of leader.
type mark struct {
	UnixMS int64  `json:"at"`
	Text   string `json:"text"`
}

type watcher struct {
	client  *client.Client
	http    *http.Client // for what the client does not offer
	genesis *ledger.Genesis
	view    atomic.Pointer[view]

	// These belong to run.
	polledAt    time.Time
	last, first map[string]readings // each node's totals at the last poll, and at the first since it started
}

func newWatcher(ctx context.Context, p *client.Profile, options client.Options) (*watcher, error) {
	c, err := client.Dial(ctx, p, options)
	if err != nil {
		return nil, err
	}
	credentials, _ := enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate}) // Dial has checked them
	credentials.RenewFrom(p.CertificateFile)
	transport := &http.Transport{
		DialContext: dial.Func(dial.Dialer{Timeout: pollTimeout}.Dial).WithNetwork, TLSClientConfig: credentials.ClientTLS(),
		IdleConnTimeout: time.Minute, MaxConnsPerHost: 2,
	}
	w := &watcher{client: c, http: &http.Client{Transport: transport, Timeout: pollTimeout}, genesis: p.Genesis}
	w.view.Store(&view{Log: p.Root.Subject.CommonName, MayRead: credentials.Reader})
	return w, nil
}

func (w *watcher) close() error {
	w.http.CloseIdleConnections()
	return w.client.Close()
}

func (w *watcher) run(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for {
		w.view.Store(w.poll(ctx, *w.view.Load()))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (w *watcher) poll(ctx context.Context, v view) *view {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := w.client.Status(ctx)
	if err != nil {
		v.Trouble = err.Error()
		return &v
	}
	now := time.Now()
	before := v.Status
	waits, hospitals := w.gatherWaits(ctx, status)
	v.Hospitals = hospitals
	if before != nil {
		appended := status.NextPosition - min(status.NextPosition, before.NextPosition)
		s := sample{now.UnixMilli(), float64(appended) / now.Sub(w.polledAt).Seconds(), 1000 * waits.quantile(.5), 1000 * waits.quantile(.99)}
		v.Samples = append(slices.Clone(v.Samples[max(0, len(v.Samples)+1-maxSamples):]), s)
		v.Marks = slices.DeleteFunc(slices.Clone(v.Marks), func(m mark) bool { return m.UnixMS < v.Samples[0].UnixMS })
		if text := describeChange(before, status); text != "" {
			v.Marks = append(v.Marks, mark{s.UnixMS, text})
		}
	}
	if !status.Fork {
		v.Fork = nil
	} else if v.Fork == nil {
		v.Fork = w.fetchFork(ctx, status)
	}
	v.Status = status
	v.Trouble = ""
	w.polledAt = now
	return &v
}

func describeChange(before, after *client.Status) string {
	var changes []string
	for _, m := range after.Members {
		serving := func(o client.Member) bool { return o.Name == m.Name && o.Successor == "" }
		if m.Successor != "" && slices.ContainsFunc(before.Members, serving) {
			changes = append(changes, m.Name+" → "+m.Successor)
		}
	}
	if len(changes) == 0 && after.Leader != before.Leader && after.Leader != "" {
		return after.Leader + " leads"
	}
	return strings.Join(changes, ", ")
}
