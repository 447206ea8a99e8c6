// Package sink has the systems that `kestrel consume` delivers to: a webhook, and Kafka.
package sink

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/ledger"
)

const (
	// answerTimeout is how long a receiver has for one request, or one transaction.
	answerTimeout = 30 * time.Second
	// maxAnswerBytes is how much of an answer is read, to keep its connection.
	maxAnswerBytes = 64 << 10
)

// A Post is the body of one request to a webhook. It is the same for every repeat, as a receiver may require of one Idempotency-Key.
type Post struct {
	ID       string          `json:"id"`
	Position ledger.Position `json:"position"`
	Time     time.Time       `json:"time"`
	Origin   string          `json:"origin"`
	System   string          `json:"system"`
	Key      string          `json:"key"`
	Payload  []byte          `json:"payload"`
	// Link is set if the entry is half of a link or of an undo. It rests on what the log has judged, which a payload does not.
	Link *client.Link `json:"link,omitempty"`
}

// A Webhook takes each entry in a POST of its own.
type Webhook struct {
	URL   string
	Token func() string      // if set, gives the present bearer token
	TLS   func() *tls.Config // gives the present settings, as the same pointer until they change; nil for the system's roots
}

// Opener returns the webhook's sinks, which share their connections.
func (w Webhook) Opener() consumer.Opener {
	clients := &webClients{hook: w}
	return consumer.Each(func(ctx context.Context, lease consumer.Lease, e *client.Entry) error {
		post := &Post{ID: consumer.ID(e), Position: e.Position, Time: e.Time.UTC(), Origin: e.Origin, System: e.System, Key: e.Key, Payload: e.Payload}
		if link, isHalf := lease.Link(e); isHalf {
			post.Link = &link
		}
		return w.post(ctx, clients.current(), lease, post)
	})
}

// webClients has the client for a webhook's present TLS settings.
type webClients struct {
	hook Webhook

	mu     sync.Mutex
	config *tls.Config
	web    *http.Client
}

func (c *webClients) current() *http.Client {
	var config *tls.Config
	if c.hook.TLS != nil {
		config = c.hook.TLS()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.web == nil || config != c.config { // the old client's connections close once they have been idle
		transport := c.hook.transport()
		transport.TLSClientConfig = config.Clone()
		c.config, c.web = config, &http.Client{
			Transport: transport,
			Timeout:   answerTimeout,
			// A redirect would turn the POST into a GET, whose success says nothing, or send a patient's data elsewhere.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	return c.web
}

func (w Webhook) transport() *http.Transport {
	return &http.Transport{
		DialContext: dial.Func(dial.Service).WithNetwork, ForceAttemptHTTP2: w.TLS == nil,
		Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: consumer.MaxShards, IdleConnTimeout: answerTimeout,
		// In HTTP/2 a request that times out leaves its connection in use, for all shards. Only a ping shows that it is dead.
		HTTP2: &http.HTTP2Config{SendPingTimeout: answerTimeout / 2, PingTimeout: answerTimeout / 2},
	}
}

// post's errors quote neither the URL, which may hold a secret, nor the answer, which may name a patient.
func (w Webhook) post(ctx context.Context, web *http.Client, lease consumer.Lease, post *Post) error {
	body, err := json.Marshal(post)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", post.ID)
	request.Header.Set("Kestrel-Era", strconv.FormatUint(lease.Era, 10))
	request.Header.Set("Kestrel-Shard", strconv.Itoa(lease.Shard))
	request.Header.Set("Kestrel-Fence", strconv.FormatUint(lease.Fence, 10))
	if w.Token != nil {
		request.Header.Set("Authorization", "Bearer "+w.Token())
	}
	response, err := web.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err
	}
	if err != nil {
		return fmt.Errorf("the webhook did not answer: %w", err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerBytes)
	switch status := response.StatusCode; {
	case status >= http.StatusOK && status < http.StatusMultipleChoices:
		return nil
	case status == http.StatusTooManyRequests || status > http.StatusInternalServerError:
		return fmt.Errorf("the webhook answered %d", status)
	default:
		return fmt.Errorf("%w: the webhook answered %d", consumer.ErrRefused, status)
	}
}
