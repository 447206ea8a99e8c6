package sink

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A broker forgets a group's offset after some days, while the topic may keep its records for longer.
// So the last record of each transaction has the shard's place too.

const (
	// placeHeader holds the shard's id, a blank, and its place.
	placeHeader = "kestrel-place"
	// clockSlack allows for an instance whose clock, which dates its records, is behind the log's.
	clockSlack = time.Hour
	// latestOffset is the timestamp that asks for a partition's end.
	latestOffset = -1
)

// readBack returns the shard's last place among the records that were written since a time, or the zero place.
func (s *kafkaShard) readBack(ctx context.Context, since time.Time) (last kafkaPlace, _ error) {
	starts, err := s.offsetsAt(ctx, max(0, since.Add(-clockSlack).UnixMilli()))
	if err != nil {
		return last, err
	}
	ends, err := s.offsetsAt(ctx, latestOffset)
	if err != nil {
		return last, err
	}
	partitions := map[int32]kgo.Offset{}
	for partition, end := range ends {
		if start := starts[partition]; 0 <= start && start < end {
			partitions[partition] = kgo.NewOffset().At(start)
		} else {
			delete(ends, partition)
		}
	}
	if len(ends) == 0 {
		return last, nil
	}
	reader, err := s.newClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{s.Topic: partitions}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords()) // a partition may end in one
	if err != nil {
		return last, err
	}
	defer reader.Close()
	for len(ends) > 0 {
		polling, cancel := context.WithTimeout(ctx, 2*answerTimeout) // which outlasts another shard's open transaction
		fetches := reader.PollFetches(polling)
		cancel()
		if err := fetches.Err(); err != nil {
			return last, err
		}
		for record := range fetches.RecordsAll() {
			if place := s.placeOn(record); place.Era > last.Era || place.Era == last.Era && place.Next > last.Next {
				last = place
			}
			if record.Offset+1 >= ends[record.Partition] {
				delete(ends, record.Partition)
			}
		}
	}
	return last, nil
}

// placeOn returns the zero place unless a record ends one of this shard's transactions.
func (s *kafkaShard) placeOn(record *kgo.Record) kafkaPlace {
	for _, header := range record.Headers {
		if header.Key != placeHeader {
			continue
		}
		var place kafkaPlace
		if text, isOwn := strings.CutPrefix(string(header.Value), s.id+" "); isOwn && json.Unmarshal([]byte(text), &place) == nil {
			return place
		}
	}
	return kafkaPlace{}
}

// offsetsAt returns each partition's first offset from a time on, which is negative if it has none.
func (s *kafkaShard) offsetsAt(ctx context.Context, unixMs int64) (map[int32]int64, error) {
	ctx, done := s.bounded(ctx)
	defer done()
	describe := kmsg.NewPtrMetadataRequest()
	describe.Topics = []kmsg.MetadataRequestTopic{{Topic: &s.Topic}}
	metadata, err := describe.RequestWith(ctx, s.brokers)
	if err != nil {
		return nil, err
	} else if len(metadata.Topics) != 1 || len(metadata.Topics[0].Partitions) == 0 {
		return nil, fmt.Errorf("the broker lists no partitions of the topic %s", s.Topic)
	}
	topic := kmsg.ListOffsetsRequestTopic{Topic: s.Topic}
	for _, partition := range metadata.Topics[0].Partitions {
		wanted := kmsg.NewListOffsetsRequestTopicPartition()
		wanted.Partition, wanted.Timestamp = partition.Partition, unixMs
		topic.Partitions = append(topic.Partitions, wanted)
	}
	list := kmsg.NewPtrListOffsetsRequest()
	list.Topics = []kmsg.ListOffsetsRequestTopic{topic}
	listed, err := list.RequestWith(ctx, s.brokers)
	if err != nil {
		return nil, err
	} else if len(listed.Topics) != 1 || len(listed.Topics[0].Partitions) != len(topic.Partitions) {
		return nil, errOtherPartitions
	}
	offsets := map[int32]int64{}
	for _, partition := range listed.Topics[0].Partitions {
		if err := kerr.ErrorForCode(partition.ErrorCode); err != nil {
			return nil, err
		}
		offsets[partition.Partition] = partition.Offset
	}
	return offsets, nil
}
