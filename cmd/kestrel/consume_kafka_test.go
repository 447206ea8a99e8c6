package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/sink"
	"example.com/kestrel/internal/tools/cli"
)

// A kafkaTopic is on franz-go's mock brokers, and is read by kcat, which shares no code with the producer.
type kafkaTopic struct {
	t    *testing.T
	fake *kfake.Cluster
}

func startKafka(t *testing.T, options ...kfake.Opt) kafkaTopic {
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("needs kcat")
	}
	fake, err := kfake.NewCluster(append(options, kfake.SeedTopics(4, "orders"))...)
	check(t, err)
	t.Cleanup(fake.Close)
	return kafkaTopic{t: t, fake: fake}
}

func (k kafkaTopic) flags() string { return "--kafka " + k.fake.ListenAddrs()[0] + " --topic orders" }

// has requires each key's committed values, one on a line.
func (k kafkaTopic) has(want map[string]string) {
	k.t.Helper()
	if got := k.committed(); !maps.Equal(got, want) {
		k.t.Fatalf("the topic has %.500q, want %.500q", got, want)
	}
}

func (k kafkaTopic) committed() map[string]string { return k.shown(`%k %s\n`) }

// shown returns each key's committed records, in one of kcat's formats that begins with the key.
func (k kafkaTopic) shown(format string) map[string]string {
	k.t.Helper()
	args := []string{"-C", "-b", k.fake.ListenAddrs()[0], "-t", "orders", "-e", "-q", "-X", "isolation.level=read_committed", "-f", format}
	kcat := exec.CommandContext(deadline(k.t), "kcat", args...)
	kcat.Stderr = os.Stderr
	out, err := kcat.Output()
	check(k.t, err)
	got := map[string]string{}
	for line := range strings.Lines(string(out)) {
		key, value, _ := strings.Cut(line, " ")
		got[key] += value
	}
	return got
}

func TestKafkaGetsEachEntryOnceWhileInstancesFail(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	want := map[string]string{}
	round := 0
	load := func() {
		round++
		for patient := range 6 {
			key := fmt.Sprint("SECRET-", patient)
			var lines strings.Builder
			for i := range 20 {
				fmt.Fprintf(&lines, "%d.%d\n", round, i)
			}
			c.run(lines.String(), "append --key "+key).exits(0)
			want[key] += lines.String()
		}
	}
	command := "consume warehouse --shards 4 " + topic.flags()
	c.run("", command+"x").exits(cli.ExitFailed, "create the topic")
	first, _ := c.instance(command)
	second, _ := c.instance(command)
	c.caughtUp("warehouse")
	load()
	check(t, first.Process.Signal(syscall.SIGSTOP))
	load()
	c.caughtUp("warehouse")
	check(t, first.Process.Signal(syscall.SIGCONT))
	load()
	check(t, second.Process.Kill())
	load()
	c.caughtUp("warehouse")
	topic.has(want)
}

func TestKafkaNamesALinkInAHeader(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startLinkingCluster(t, 0)
	c.run("warfarin\n", "append --key ann").exits(0)
	c.run("", "link ann bob"+byClerk).exits(0)
	c.instance("consume warehouse --shards 1 " + topic.flags())
	c.caughtUp("warehouse")
	for _, key := range []string{"ann", "bob"} {
		if headers := topic.shown(`%k %h\n`)[key]; strings.Count(headers, `link={"old":"ann","survivor":"bob","undo":false,`) != 1 {
			t.Errorf("the records of %s have %q", key, headers)
		}
	}
}

func TestKafkaWithALogin(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t, kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "kestrel", "SECRET")), startCluster(t, 1, 0)
	password := filepath.Join(t.TempDir(), "password")
	check(t, os.WriteFile(password, []byte("SECRET\n"), 0o600))
	c.run("a\n", "append").exits(0)
	c.run("", "consume warehouse --kafka-user another --secret-file "+password+" "+topic.flags()).exits(cli.ExitFailed, "cannot connect to Kafka")
	c.instance("consume warehouse --kafka-user kestrel --secret-file " + password + " " + topic.flags())
	c.caughtUp("warehouse")
}

func TestKafkaTakesTheLargestEntryAndKeepsTheOrderOfThoseWithNoKey(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	lines := "a\n" + strings.Repeat("x", 1<<20) + "\nb\n"
	c.run(lines, "append").exits(0)
	c.instance("consume warehouse " + topic.flags())
	c.caughtUp("warehouse")
	topic.has(map[string]string{"": lines})
}

// A holder commits a transaction and saves no place in the log. Its successor is given the same entries, and then the first wakes.
func TestKafkaFencesAnOldHolderAndLeavesOutWhatItCommitted(t *testing.T) {
	t.Parallel()
	topic, c := startKafka(t), startCluster(t, 1, 0)
	c.run("a\nb\nc\n", "append --key ann").exits(0)
	ctx := deadline(t)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	log, err := client.Dial(ctx, profile, client.Options{})
	check(t, err)
	defer func() { _ = log.Close() }()
	var entries []client.Entry
	for e, err := range log.Read(ctx, client.Query{Fresh: true}) {
		check(t, err)
		entries = append(entries, e)
	}
	open := func() consumer.Sink {
		s, err := sink.Kafka{Log: log, Name: "warehouse", Topic: "orders", Options: []kgo.Opt{kgo.SeedBrokers(topic.fake.ListenAddrs()...)}}.Open(ctx, consumer.Lease{})
		check(t, err)
		t.Cleanup(s.Close)
		return s
	}
	deliver := func(s consumer.Sink, entries []client.Entry) {
		for len(entries) > 0 {
			taken, err := s.Deliver(ctx, entries)
			check(t, err)
			entries = entries[taken:]
		}
	}
	old := open()
	deliver(old, entries[:1])
	deliver(open(), entries[:2])
	if _, err := old.Deliver(ctx, entries[1:]); err == nil {
		t.Error("the old holder has committed")
	}
	deliver(open(), entries[1:])
	topic.has(map[string]string{"ann": "a\nb\nc\n"})
}
