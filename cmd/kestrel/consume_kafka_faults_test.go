package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/sink"
	"example.com/kestrel/internal/tools/cli"
)

// sinkOf returns a sink to the topic, and all of a cluster's entries.
func (k kafkaTopic) sinkOf(c cluster) (_ sink.Kafka, entries []client.Entry) {
	profile, err := client.LoadProfile(c.ProfilePath())
	check(k.t, err)
	log, err := client.Dial(deadline(k.t), profile, client.Options{})
	check(k.t, err)
	k.t.Cleanup(func() { _ = log.Close() })
	for e, err := range log.Read(deadline(k.t), client.Query{Fresh: true}) {
		check(k.t, err)
		entries = append(entries, e)
	}
	return sink.Kafka{Log: log, Name: "warehouse", Topic: "orders", Options: []kgo.Opt{kgo.SeedBrokers(k.fake.ListenAddrs()...)}}, entries
}

// The first copy could otherwise arrive within a later transaction.
func TestKafkaRepeatsNoCommitUnderOneEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.run("a\n", "append --key ann").exits(0)
	for _, request := range []kmsg.Key{kmsg.EndTxn, kmsg.TxnOffsetCommit} {
		topic := startKafka(t)
		kafka, entries := topic.sinkOf(c)
		topic.fake.ControlKey(request.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, net.ErrClosed, true })
		for _, breaks := range []bool{true, false} {
			s, err := kafka.Open(deadline(t), consumer.Lease{})
			check(t, err)
			if _, err := s.Deliver(deadline(t), entries); (err != nil) != breaks {
				t.Errorf("the connection broke at %s: %v; the delivery gave %v", request.Name(), breaks, err)
			}
			s.Close()
		}
		topic.has(map[string]string{"ann": "a\n"})
	}
}

func TestKafkaFailsOnlyForARecordThatIsRefusedAlone(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "2000"})), startCluster(t, 1, 0)
	const sound = 200
	var lines string
	for range sound {
		lines += rand.Text() + "\n"
	}
	c.run(lines+strings.ReplaceAll(lines, "\n", "")+"\nlast\n", "append --key ann").exits(0)
	kafka, entries := topic.sinkOf(c)
	s, err := kafka.Open(deadline(t), consumer.Lease{})
	check(t, err)
	for taken := 0; err == nil; taken, err = s.Deliver(deadline(t), entries) {
		entries = entries[taken:]
	}
	s.Close()
	if entries[0].Position != sound || !errors.Is(err, kerr.MessageTooLarge) {
		t.Fatalf("position %d fails with %v", entries[0].Position, err)
	}
	s, err = kafka.Open(deadline(t), consumer.Lease{}) // which ends the failed transaction
	check(t, err)
	s.Close()
	topic.has(map[string]string{"ann": lines})
}

// The two orders are too large for one transaction, so the sink reads its place again before they are in.
func TestKafkaGetsWhatAWebhookLeftWaiting(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "4000"})), startCluster(t, 1, 0)
	const orderBytes = 2500
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > orderBytes {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	t.Cleanup(webhook.Close)
	var orders string
	for range 2 {
		var order string
		for len(order) < orderBytes {
			order += rand.Text()
		}
		orders += order + "\n"
	}
	c.run(orders, "append --key ann").exits(0)
	c.run("first\n", "append --key bob").exits(0)
	first, _ := c.instance("consume warehouse --shards 1 --webhook " + webhook.URL)
	await(t, "the orders wait, and the place is past them", func() bool {
		var status consumer.Status
		return json.Unmarshal([]byte(c.run("", "consume --status --json warehouse").stdout), &status) == nil &&
			len(status.Shards) == 1 && status.Shards[0].Next > 2
	})
	check(t, first.Process.Kill())
	c.run("second\n", "append --key bob").exits(0)
	c.instance("consume warehouse " + topic.flags())
	c.caughtUp("warehouse")
	topic.has(map[string]string{"ann": orders, "bob": "second\n"})
}

func TestKafkaGivesUpADeliveryWhenItsTimeEnds(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("a\nb\n", "append --key ann").exits(0)
	kafka, entries := topic.sinkOf(c)
	s, err := kafka.Open(deadline(t), consumer.Lease{})
	check(t, err)
	defer s.Close()
	_, err = s.Deliver(deadline(t), entries[:1])
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	topic.fake.Control(func(kmsg.Request) (kmsg.Response, error, bool) {
		topic.fake.KeepControl()
		cancel()
		return nil, net.ErrClosed, true
	})
	ended := make(chan error, 1)
	go func() {
		_, err := s.Deliver(ctx, entries[1:])
		ended <- err
	}()
	await(t, "the delivery has ended", func() bool { return len(ended) > 0 })
	if <-ended == nil {
		t.Error("a broker that answers nothing has taken the entry")
	}
}

func TestKafkaRefusesACompactedTopic(t *testing.T) {
	t.Parallel()
	topic := startKafka(t)
	kafka, _ := topic.sinkOf(startCluster(t, 1, 0))
	for i, policy := range []string{"compact", "compact,delete"} {
		kafka.Topic = fmt.Sprint("latest-", i)
		check(t, topic.fake.CreateTopic(kafka.Topic, 1, map[string]string{"cleanup.policy": policy}))
		_, opening := kafka.Open(deadline(t), consumer.Lease{})
		for _, err := range []error{kafka.Check(deadline(t)), opening} {
			if !strings.Contains(fmt.Sprint(err), "is compacted") {
				t.Errorf("the policy %s gives %v", policy, err)
			}
		}
	}
}

// An unspecifiedListener listens on loopback, and advertises its port at 0.0.0.0.
type unspecifiedListener struct{ net.Listener }

func (l unspecifiedListener) Addr() net.Addr {
	_, port, _ := net.SplitHostPort(l.Listener.Addr().String())
	address, _ := net.ResolveTCPAddr("tcp4", "0.0.0.0:"+port)
	return address
}

func TestKafkaSendsNothingInTheClearToAnAdvertisedAddress(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp4", anyLoopbackPort)
	check(t, err)
	startKafka(t, kfake.NumBrokers(1), kfake.ListenFn(func(string, string) (net.Listener, error) { return unspecifiedListener{listener}, nil }))
	for _, insecure := range []bool{false, true} {
		f := sinkFlags{brokers: []string{listener.Addr().String()}, topic: "orders", mechanism: "PLAIN", insecure: insecure}
		check(t, f.check(false))
		brokers, err := kgo.NewClient(f.kafka...)
		check(t, err)
		_, err = brokers.Broker(0).Request(deadline(t), kmsg.NewPtrMetadataRequest()) // at the address that the seed gives
		brokers.Close()
		if (err == nil) != insecure || err != nil && !strings.Contains(err.Error(), "not be encrypted") {
			t.Errorf("with --insecure=%v the request gives %v", insecure, err)
		}
	}
}

func TestKafkaIsWaitedForAfterARestore(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	restore := c.backup()
	c.instance("consume warehouse " + topic.flags())
	c.caughtUp("warehouse")
	const manyTries = 10 // more than a check makes
	var tries atomic.Int32
	topic.fake.Control(func(kmsg.Request) (kmsg.Response, error, bool) {
		topic.fake.KeepControl()
		return nil, net.ErrClosed, tries.Add(1) <= manyTries
	})
	restore()
	c.run("a\n", "append --key ann").exits(0)
	c.caughtUp("warehouse")
	topic.has(map[string]string{"ann": "a\n"})
}

func TestKafkasPlacesKeepTheirShardsAndFilterAcrossARestore(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	want := map[string]string{"ann": "a\n", "bob": "b\n", "cy": "c\n"}
	for key, line := range want {
		c.run(line, "append --key "+key).exits(0)
	}
	restore := c.backup()
	command := "consume warehouse " + topic.flags()
	first, _ := c.instance(command + " --shards 1")
	c.caughtUp("warehouse")
	check(t, first.Process.Kill())
	restore()
	c.run("", command+" --shards 2").exits(cli.ExitUsage, "with 1 shards")
	c.run("", command+" --key ann").exits(cli.ExitUsage, "one filter")
	c.instance(command)
	c.caughtUp("warehouse")
	topic.has(want)
}

func TestKafkaRepeatsNothingAfterARestoreThatLostALaterOne(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("kept\n", "append --key ann").exits(0)
	restore := c.backup()
	c.run("lost\n", "append --key ann").exits(0)
	command := "consume warehouse --shards 1 " + topic.flags()
	first, _ := c.instance(command)
	c.caughtUp("warehouse")
	check(t, first.Process.Kill())
	restore()
	c.run("new\n", "append --key ann").exits(0)
	c.instance(command)
	c.caughtUp("warehouse")
	topic.has(map[string]string{"ann": "kept\nlost\nnew\n"})
}

// The place is as release 0a5b7b2 writes it.
func TestKafkaGoesOnFromAPlaceThatHasNoShards(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("a\nb\n", "append --key ann").exits(0)
	kafka, entries := topic.sinkOf(c)
	landmark, err := json.Marshal(entries[0].Landmark())
	check(t, err)
	offset := kmsg.NewOffsetCommitRequestTopicPartition()
	offset.Metadata = new(`{"era":0,` + string(landmark[len("{"):]))
	commit := kmsg.NewPtrOffsetCommitRequest()
	commit.Group = firstGroupOf(kafka)
	commit.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "orders", Partitions: []kmsg.OffsetCommitRequestTopicPartition{offset}}}
	brokers, err := kgo.NewClient(append(kafka.Options, kgo.MaxVersions(kversion.V3_7_0()))...)
	check(t, err)
	defer brokers.Close()
	_, err = commit.RequestWith(deadline(t), brokers)
	check(t, err)
	c.instance("consume warehouse --shards 1 " + topic.flags())
	c.caughtUp("warehouse")
	topic.has(map[string]string{"ann": "b\n"})
}

func TestKafkaRepeatsNothingOnceItHasForgottenThePlace(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("a\nb\n", "append --key ann").exits(0)
	kafka, entries := topic.sinkOf(c)
	brokers, err := kgo.NewClient(kafka.Options...)
	check(t, err)
	defer brokers.Close()
	forget := kmsg.DeleteGroupsRequest{Groups: []string{firstGroupOf(kafka)}}
	other := kafka
	other.Name = "other"
	for _, try := range []struct {
		sink.Kafka
		entries []client.Entry
	}{{kafka, entries[:1]}, {other, entries[1:]}, {kafka, entries}} { // each instance crashes before it has saved its place in the log
		s, err := try.Open(deadline(t), consumer.Lease{})
		check(t, err)
		for rest := try.entries; len(rest) > 0; {
			taken, err := s.Deliver(deadline(t), rest)
			check(t, err)
			rest = rest[taken:]
		}
		s.Close()
		_, err = forget.RequestWith(deadline(t), brokers)
		check(t, err)
	}
	topic.has(map[string]string{"ann": "a\nb\nb\n"}) // one is the other consumer's
}

func firstGroupOf(kafka sink.Kafka) string {
	return fmt.Sprintf("kestrel.%.16s.%s.%s.0", kafka.Log.Genesis().ID().String(), kafka.Log.Hospital(), kafka.Name)
}

func TestTLSFilesMayHaveAByteOrderMark(t *testing.T) {
	file, _ := selfSigned(t)
	text, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, append([]byte("\ufeff"), text...), 0o600))
	check(t, (&sinkFlags{certificate: file, key: file, ca: file}).readTLS())
	_, err = (&bridgeSecurity{certificate: file, key: file, ca: file}).tlsConfig()
	check(t, err)
}

// The scoped instance has got further in Kafka than the consumer's records say.
func TestAWidenedKafkaConsumerSaysWhereTheWholeLogBegins(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("a\nb\n", "append --key ann").exits(0)
	dir, consortium := t.TempDir(), filepath.Join(filepath.Dir(c.ProfilePath()), "consortium")
	kestrel(t, "", "profile", "init", "--dir", dir, "--name", "narrow").exits(0)
	kestrel(t, "", "consortium", "enrol", "--dir", consortium, "--hospital", "hospital-01", "--rights", "reader,writer,scoped", filepath.Join(dir, setup.RequestFile)).exits(0)
	check(t, setup.Deliver(c.Consortium().Issued("narrow"), dir))
	profile, err := client.LoadProfile(filepath.Join(dir, "profile.toml"))
	check(t, err)
	kafka, entries := topic.sinkOf(c)
	kafka.Log, err = client.Dial(deadline(t), profile, client.Options{})
	check(t, err)
	defer func() { _ = kafka.Log.Close() }()
	s, err := kafka.Open(deadline(t), consumer.Lease{Shards: 1})
	check(t, err)
	_, err = s.Deliver(deadline(t), entries)
	check(t, err)
	s.Close()

	c.instance("consume warehouse " + topic.flags())
	c.caughtUp("warehouse")
	if log := c.run("", "read --fresh --raw").exits(0).stdout; !strings.Contains(log, `"from":2,`) {
		t.Errorf("the log has:\n%s", log)
	}
}
