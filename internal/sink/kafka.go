package sink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/ledger"
)

const (
	// maxTransactionBytes is below a broker's default limit for one batch, so that only an entry too large by itself can meet that limit.
	maxTransactionBytes = 960 << 10
	// recordBytes is more than a record takes beside its key, payload, origin and system.
	recordBytes = 160
)

// Kafka delivers to one topic, with no repeats for a reader of committed records.
//
// Each shard has a transactional id, so a new holder fences the old one at the broker. Each transaction also commits
// the shard's place, as the offset of a group with the same name. A new holder leaves out what is before that place.
// So its consumer needs [consumer.Config.InOrder].
type Kafka struct {
	Log     *client.Client
	Name    string          // the consumer's
	Filter  consumer.Filter // likewise
	Topic   string
	Options []kgo.Opt // how to reach the brokers
}

// A kafkaPlace is the metadata of a shard's offset.
type kafkaPlace struct {
	Era uint64 `json:"era"`
	client.Leg
	kafkaShape
	Scoped bool `json:"scoped,omitempty"` // its writer was not given every entry before it
	// Earlier has the legs before the last, which show how much of the topic a restore has kept. A record's header leaves them out.
	Earlier client.Journey `json:"earlier,omitempty"`
}

var errOtherPartitions = errors.New("the broker answered for other partitions than were asked for")

func (k Kafka) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	// Later versions add a group to a transaction in another way than savePlace does.
	return kgo.NewClient(slices.Concat(k.Options, options, []kgo.Opt{kgo.MaxVersions(kversion.V3_7_0())})...)
}

// idOf names a shard's transactions, and its group.
func (k Kafka) idOf(shard int) string {
	return fmt.Sprintf("kestrel.%.16s.%s.%s.%d", k.Log.Genesis().ID().String(), k.Log.Hospital(), k.Name, shard)
}

// retryWithin keeps the client from repeating a request that ends a transaction, or gives its place. All of a producer's transactions
// have one epoch, so the first copy could arrive in the next transaction, and count there. A failure leads to a new epoch instead.
func retryWithin(key int16) time.Duration {
	if request := kmsg.Key(key); request == kmsg.EndTxn || request == kmsg.TxnOffsetCommit {
		return time.Nanosecond // 0 would be for ever
	}
	return answerTimeout
}

type kafkaShard struct {
	Kafka
	lease    consumer.Lease
	id       string
	shape    kafkaShape
	maxBytes int // of a transaction of several records

	brokers *kgo.Client
	hangUp  context.CancelFunc // fails every call in progress, even one whose outcome is then unknown
	journey client.Journey     // the topic has the shard's entries as far as its end

	forgotten bool // the broker has no place, and the topic is still to be read for one

	producer int64
	epoch    int16
}

// Open is a [consumer.Opener].
func (k Kafka) Open(ctx context.Context, lease consumer.Lease) (consumer.Sink, error) {
	s := &kafkaShard{Kafka: k, lease: lease, id: k.idOf(lease.Shard), shape: k.shapeOf(lease.Shards), maxBytes: maxTransactionBytes}
	if err := s.connect(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// connect takes a new epoch, and learns the shard's place.
func (s *kafkaShard) connect(ctx context.Context) error {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.hangUp = cancel
	brokers, err := s.newClient(kgo.WithContext(life), kgo.TransactionalID(s.id), kgo.TransactionTimeout(answerTimeout),
		kgo.DefaultProduceTopic(s.Topic), kgo.ProducerBatchMaxBytes(2*ledger.MaxPayloadBytes), kgo.RetryTimeoutFn(retryWithin))
	if err != nil {
		return err
	}
	s.brokers = brokers
	s.hangUp = sync.OnceFunc(func() {
		cancel()
		brokers.Close() // only this is sure to fail a record that waits for a retry
	})
	place, err := s.fenceAndLoad(ctx)
	if err != nil {
		return err
	}
	s.forgotten = place.Next == 0 && !s.lease.First
	return s.goOnFrom(ctx, place)
}

func (s *kafkaShard) goOnFrom(ctx context.Context, place kafkaPlace) (err error) {
	s.journey = nil
	if place.Next > 0 {
		s.journey = slices.Concat(place.Earlier, client.Journey{place.Leg})
	}
	switch {
	case place.Era > s.lease.Era:
		err = fmt.Errorf("the topic has entries of era %d, and these nodes are in era %d", place.Era, s.lease.Era)
	case place.Era < s.lease.Era: // other entries may have those positions now
		s.journey, err = s.Log.KeptOf(ctx, place.Era, s.journey)
	}
	if err == nil && place.Scoped && !s.Log.Scoped() { // to go back for the rest would put a key's entries out of order
		s.lease.LeftOut(s.next())
	}
	return err
}

// next returns the position before which the topic has all of the shard's entries.
func (s *kafkaShard) next() ledger.Position {
	if len(s.journey) == 0 {
		return 0
	}
	return s.journey[len(s.journey)-1].Next
}

// bounded returns a context for one exchange. If it ends first, so does the connection.
func (s *kafkaShard) bounded(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	stop := context.AfterFunc(ctx, s.hangUp)
	return ctx, func() {
		stop()
		cancel()
	}
}

// fenceAndLoad ends any earlier holder's transaction, and only then reads the place, which can no longer move.
func (s *kafkaShard) fenceAndLoad(ctx context.Context) (place kafkaPlace, err error) {
	ctx, done := s.bounded(ctx)
	defer done()
	if err := s.checkCleanup(ctx, s.brokers); err != nil {
		return place, err
	}
	if s.producer, s.epoch, err = s.brokers.ProducerID(ctx); err != nil {
		return place, fmt.Errorf("taking the transactional id %s: %w", s.id, err)
	}
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group = s.id
	request.RequireStable = true
	request.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: s.Topic, Partitions: []int32{0}}}
	response, err := request.RequestWith(ctx, s.brokers)
	if err == nil {
		place, err = placeIn(response)
	}
	if err != nil {
		return place, fmt.Errorf("reading the offset of the group %s: %w", s.id, err)
	}
	return place, nil
}

func placeIn(response *kmsg.OffsetFetchResponse) (place kafkaPlace, _ error) {
	switch err := kerr.ErrorForCode(response.ErrorCode); {
	case errors.Is(err, kerr.GroupIDNotFound):
		return place, nil
	case err != nil:
		return place, err
	case len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1:
		return place, errOtherPartitions
	}
	offset := response.Topics[0].Partitions[0]
	if err := kerr.ErrorForCode(offset.ErrorCode); err != nil || offset.Offset < 0 {
		return place, err
	}
	if offset.Metadata == nil || json.Unmarshal([]byte(*offset.Metadata), &place) != nil {
		return place, errors.New("another program has changed it: delete the group")
	}
	return place, nil
}

// Deliver makes one transaction. After a failure the consumer opens a new sink, which learns whether it was committed.
//
// A broker refuses records by the batch. So a refused transaction is halved, and fails only for a record that is refused alone.
func (s *kafkaShard) Deliver(ctx context.Context, entries []client.Entry) (int, error) {
	if s.forgotten {
		place, err := s.readBack(ctx, entries[0].Time)
		if err == nil {
			err = s.goOnFrom(ctx, place)
		}
		if err != nil {
			return 0, fmt.Errorf("reading the topic back for the place of %s: %w", s.id, err)
		}
		s.forgotten = false
	}
	had := 0
	for had < len(entries) && entries[had].Position < s.next() {
		had++
	}
	if had > 0 {
		return had, nil
	}
	records, bytes := s.records(entries)
	journey := s.journey.After(entries[:len(records)])
	err := s.commit(ctx, records, journey)
	if err == nil {
		s.journey = journey
	}
	isRefusal := slices.ContainsFunc(batchRefusals, func(refusal error) bool { return errors.Is(err, refusal) })
	if !isRefusal || len(records) == 1 {
		return len(records), err
	}
	s.maxBytes = bytes / 2
	if err := context.Cause(ctx); err != nil { // a stale holder is not to fence its successor
		return 0, err
	}
	s.Close()
	if err := s.connect(ctx); err != nil {
		return 0, err
	}
	return s.Deliver(ctx, entries)
}

var batchRefusals = []error{kerr.MessageTooLarge, kerr.RecordListTooLarge, kerr.InvalidRecord}

func (s *kafkaShard) commit(ctx context.Context, records []*kgo.Record, journey client.Journey) error {
	ctx, done := s.bounded(ctx)
	defer done()
	last := len(journey) - 1
	place := kafkaPlace{Era: s.lease.Era, Leg: journey[last], kafkaShape: s.shape, Scoped: s.Log.Scoped()}
	header, _ := json.Marshal(place) // numbers and hashes cannot fail
	place.Earlier = journey[:last]
	metadata, _ := json.Marshal(place)
	final := records[len(records)-1]
	final.Headers = append(final.Headers, kgo.RecordHeader{Key: placeHeader, Value: fmt.Appendf(nil, "%s %s", s.id, header)})
	if err := s.brokers.BeginTransaction(); err != nil {
		return err
	}
	if err := s.brokers.ProduceSync(ctx, records...).FirstErr(); errors.Is(err, kerr.MessageTooLarge) {
		return fmt.Errorf("raise the topic's max.message.bytes to %d: %w", 2*ledger.MaxPayloadBytes, err)
	} else if err != nil {
		return err
	}
	if err := s.savePlace(ctx, metadata); err != nil {
		return fmt.Errorf("committing the offset of the group %s: %w", s.id, err)
	}
	return s.brokers.EndTransaction(ctx, kgo.TryCommit)
}

// records converts as many of the first entries as one transaction takes.
func (s *kafkaShard) records(entries []client.Entry) (records []*kgo.Record, bytes int) {
	era := strconv.AppendUint(nil, s.lease.Era, 10)
	for i := range entries {
		e := &entries[i]
		size := recordBytes + len(e.Key) + len(e.Payload) + len(e.Origin) + len(e.System)
		if bytes+size > s.maxBytes && i > 0 {
			break
		}
		bytes += size
		// An empty key is not a nil one, so entries with no key share a partition, and keep their order.
		records = append(records, &kgo.Record{Key: []byte(e.Key), Value: e.Payload, Headers: []kgo.RecordHeader{
			{Key: "id", Value: []byte(consumer.ID(e))},
			{Key: "position", Value: strconv.AppendUint(nil, uint64(e.Position), 10)},
			{Key: "time", Value: strconv.AppendInt(nil, e.Time.UnixMilli(), 10)},
			{Key: "origin", Value: []byte(e.Origin)},
			{Key: "system", Value: []byte(e.System)},
			{Key: "era", Value: era},
		}})
		if link, isHalf := s.lease.Link(e); isHalf {
			text, _ := json.Marshal(link) // strings and numbers cannot fail
			records[i].Headers = append(records[i].Headers, kgo.RecordHeader{Key: "link", Value: text})
		}
	}
	return records, bytes
}

// savePlace adds the place to the open transaction. It gives the epoch under which the last place was read,
// so it fails if another holder has come between, even if the client has since taken a new epoch by itself.
func (s *kafkaShard) savePlace(ctx context.Context, place []byte) error {
	add := kmsg.AddOffsetsToTxnRequest{TransactionalID: s.id, ProducerID: s.producer, ProducerEpoch: s.epoch, Group: s.id}
	added, err := add.RequestWith(ctx, s.brokers)
	if err != nil {
		return err
	}
	if err := kerr.ErrorForCode(added.ErrorCode); err != nil {
		return err
	}
	offset := kmsg.NewTxnOffsetCommitRequestTopicPartition()
	offset.Metadata = new(string(place))
	commit := kmsg.NewPtrTxnOffsetCommitRequest()
	commit.TransactionalID, commit.Group = s.id, s.id
	commit.ProducerID, commit.ProducerEpoch = s.producer, s.epoch
	commit.Topics = []kmsg.TxnOffsetCommitRequestTopic{{Topic: s.Topic, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{offset}}}
	committed, err := commit.RequestWith(ctx, s.brokers)
	if err != nil {
		return err
	}
	if len(committed.Topics) != 1 || len(committed.Topics[0].Partitions) != 1 {
		return errOtherPartitions
	}
	return kerr.ErrorForCode(committed.Topics[0].Partitions[0].ErrorCode)
}

func (s *kafkaShard) Close() { s.hangUp() }
