package sink

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
)

// checkRetries lets a wrong address or password fail in seconds.
const checkRetries = 3

// Check requires that a broker answer, and have a topic that keeps every record.
func (k Kafka) Check(ctx context.Context) error {
	brokers, err := k.newClient(kgo.RequestRetries(checkRetries))
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	defer brokers.Close()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &k.Topic}}
	response, err := request.RequestWith(ctx, brokers)
	if err != nil {
		return fmt.Errorf("cannot connect to Kafka: %w", err)
	}
	for _, topic := range response.Topics {
		// A broker that is starting may not yet know a topic, or who may write to it. Only a bad name is beyond cure by waiting.
		switch err := kerr.ErrorForCode(topic.ErrorCode); {
		case errors.Is(err, kerr.InvalidTopicException):
			return fmt.Errorf("%w: %s cannot be a topic's name: %w", client.ErrInvalid, k.Topic, err)
		case errors.Is(err, kerr.UnknownTopicOrPartition), errors.Is(err, kerr.TopicAuthorizationFailed):
			return fmt.Errorf("create the topic %s, and let this user write to it: %w", k.Topic, err)
		case err != nil:
			return fmt.Errorf("the broker cannot serve the topic %s yet: %w", k.Topic, err)
		}
	}
	return k.checkCleanup(ctx, brokers)
}

// checkCleanup refuses a compacted topic. A record's key is its patient, so the broker would keep only each patient's last entry.
func (k Kafka) checkCleanup(ctx context.Context, brokers *kgo.Client) error {
	const policy = "cleanup.policy"
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: k.Topic, ConfigNames: []string{policy}},
	}
	response, err := request.RequestWith(ctx, brokers)
	if err != nil {
		return fmt.Errorf("reading the settings of the topic %s: %w", k.Topic, err)
	}
	for _, topic := range response.Resources {
		if err := kerr.ErrorForCode(topic.ErrorCode); err != nil {
			return fmt.Errorf("reading the settings of the topic %s, which takes the right DescribeConfigs: %w", k.Topic, err)
		}
		for _, setting := range topic.Configs {
			if setting.Name == policy && setting.Value != nil && strings.Contains(*setting.Value, "compact") {
				return fmt.Errorf("%w: the topic %s is compacted, and would keep only each key's last entry: set its %s to delete",
					client.ErrInvalid, k.Topic, policy)
			}
		}
	}
	return nil
}

// A kafkaShape says which entries a shard's place has passed. Its zero value says nothing.
type kafkaShape struct {
	Shards int    `json:"shards,omitempty"`
	Filter string `json:"filter,omitempty"` // a hash, so that it names no patient
}

func (k Kafka) shapeOf(shards int) kafkaShape {
	sorted := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q %+q", sorted(k.Filter.Origins), sorted(k.Filter.Keys)))
	return kafkaShape{shards, hex.EncodeToString(sum[:16])}
}

// Shards returns the number of shards that the consumer's places in Kafka are of, or else the wanted one, which may be 0.
// Those places outlive a restore that loses the consumer's records. Under other shards or another filter they would repeat or hide entries.
func (k Kafka) Shards(ctx context.Context, wanted int) (int, error) {
	had, err := k.loadShape(ctx)
	switch {
	case err != nil:
		return 0, fmt.Errorf("reading the consumer's places in Kafka: %w", err)
	case had.Shards == 0:
		return wanted, nil
	case had != k.shapeOf(had.Shards) || wanted != 0 && wanted != had.Shards:
		return 0, fmt.Errorf("%w: the consumer %s has written to the topic %s with %d shards and one filter: "+
			"give the same --shards, --hospital and --key, or choose another name", client.ErrInvalid, k.Name, k.Topic, had.Shards)
	}
	return had.Shards, nil
}

// loadShape asks for every shard that there can be, since one that has had no entry has no place.
func (k Kafka) loadShape(ctx context.Context) (kafkaShape, error) {
	brokers, err := k.newClient() // with the usual retries, since a new cluster takes seconds to name its first coordinator
	if err != nil {
		return kafkaShape{}, err
	}
	defer brokers.Close()
	request := kmsg.NewPtrOffsetFetchRequest()
	for shard := range consumer.MaxShards {
		group := kmsg.NewOffsetFetchRequestGroup()
		group.Group = k.idOf(shard)
		group.Topics = []kmsg.OffsetFetchRequestGroupTopic{{Topic: k.Topic, Partitions: []int32{0}}}
		request.Groups = append(request.Groups, group)
	}
	response, err := request.RequestWith(ctx, brokers)
	if err != nil {
		return kafkaShape{}, err
	}
	for _, group := range response.Groups {
		if err := kerr.ErrorForCode(group.ErrorCode); err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
			return kafkaShape{}, err
		}
		for _, topic := range group.Topics {
			for _, offset := range topic.Partitions {
				var shape kafkaShape
				if offset.Metadata != nil && json.Unmarshal([]byte(*offset.Metadata), &shape) == nil && shape.Shards > 0 {
					return shape, nil
				}
			}
		}
	}
	return kafkaShape{}, nil
}
