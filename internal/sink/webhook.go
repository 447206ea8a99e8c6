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
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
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
	Token string      // if set, a bearer token
	TLS   *tls.Config // nil for the system's roots
}

// Opener returns the webhook's sinks, which share their connections.
func (w Webhook) Opener() consumer.Opener {
	web := &http.Client{
		Transport: w.transport(),
		Timeout:   answerTimeout,
		// A redirect would turn the POST into a GET, whose success says nothing, or send a patient's data elsewhere.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return consumer.Each(func(ctx context.Context, lease consumer.Lease, e *client.Entry) error {
		post := &Post{ID: consumer.ID(e), Position: e.Position, Time: e.Time.UTC(), Origin: e.Origin, System: e.System, Key: e.Key, Payload: e.Payload}
		if link, isHalf := lease.Link(e); isHalf {
			post.Link = &link
		}
		return w.post(ctx, web, lease, post)
	})
}

func (w Webhook) transport() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: w.TLS, MaxIdleConnsPerHost: consumer.MaxShards, IdleConnTimeout: answerTimeout,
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
	if w.Token != "" {
		request.Header.Set("Authorization", "Bearer "+w.Token)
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
