package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// keyedStream gives each key a subject. Its clients are at the stream's leader.
type keyedStream struct{ jetStream }

func subjectOf(key string) string { return subject + "." + key }

func (j *keyedStream) Start(ctx context.Context, p *procs) error {
	leader, err := j.jetStream.Start(ctx, p)
	if err != nil {
		return err
	}
	config := j.stream.CachedInfo().Config
	config.Subjects = []string{subjectOf("*")}
	config.AllowDirect = true
	config.AllowAtomicPublish = true
	err = j.Connect([]int{leader})
	if err != nil {
		return err
	}
	_, err = j.clients[0].js.UpdateStream(ctx, config)
	return err
}

func (j *keyedStream) Fill(ctx context.Context, worker int, keys []string) error {
	subjects := make([]string, len(keys))
	for i, key := range keys {
		subjects[i] = subjectOf(key)
	}
	return j.clients[worker%len(j.clients)].atomic(ctx, strconv.FormatUint(j.batchID.Add(1), 36), subjects, keyedPayload)
}

// Lookup is one batched direct get, which any replica may answer. It is NATS's quickest way, since it makes no consumer.
func (j *keyedStream) Lookup(ctx context.Context, key string) (int, error) {
	nc := j.clients[0].nc
	replies, err := nc.SubscribeSync(nats.NewInbox())
	if err != nil {
		return 0, err
	}
	defer replies.Unsubscribe()
	err = nc.PublishRequest("$JS.API.DIRECT.GET.LOG", replies.Subject, fmt.Appendf(nil, `{"seq":1,"next_by_subj":%q,"batch":256}`, subjectOf(key)))
	if err != nil {
		return 0, err
	}
	for found := 0; ; found++ {
		m, err := replies.NextMsgWithContext(ctx)
		if err != nil || m.Header.Get("Status") != "" { // 204 ends the batch
			return found, err
		}
	}
}

// Mark asks the leader, since j.stream does not know that direct gets are allowed.
func (j *keyedStream) Mark(ctx context.Context, key string) (uint64, error) {
	last, err := j.stream.GetLastMsgForSubject(ctx, subjectOf(key))
	switch {
	case errors.Is(err, jetstream.ErrMsgNotFound):
		return 0, nil
	case err != nil:
		return 0, err
	}
	return last.Sequence, nil
}

// The leader gives this code while another append on the subject is in flight, and for a moment after it has acknowledged that.
// It is no verdict, so the append is sent again.
const errCodeInFlight = 10164

func (j *keyedStream) AppendIf(ctx context.Context, worker int, key string, mark uint64) (uint64, bool, error) {
	for {
		ack, err := j.clients[worker%len(j.clients)].js.Publish(ctx, subjectOf(key), keyedPayload(), jetstream.WithExpectLastSequencePerSubject(mark))
		refusal, refused := errors.AsType[*jetstream.APIError](err)
		switch {
		case err == nil:
			return ack.Sequence, true, nil
		case refused && refusal.ErrorCode == jetstream.JSErrCodeStreamWrongLastSequence:
			return 0, false, nil
		case !refused || refusal.ErrorCode != errCodeInFlight:
			return 0, false, err
		}
	}
}
