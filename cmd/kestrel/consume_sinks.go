package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	waiting "example.com/kestrel/internal/await"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/sink"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
)

const brokerDialTimeout = 10 * time.Second // as in franz-go's own dialer

// sinkFlags say where `kestrel consume` delivers.
type sinkFlags struct {
	webhook, topic              string
	brokers                     []string
	user, mechanism, secretFile string
	certificate, key, ca        string
	insecure                    bool

	warn func(error) // of files that were renewed badly

	// Set by check. The functions follow the files.
	secret func() string      // nil for none
	tls    func() *tls.Config // nil for none
	kafka  []kgo.Opt

	reachedKafka bool
}

func (f *sinkFlags) add(cmd *cobra.Command) {
	f.warn = warnOfRenewal(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.webhook, "webhook", "", "POST each entry to this `URL`, as JSON")
	flags.StringSliceVar(&f.brokers, "kafka", nil, "deliver to the Kafka cluster with these `BROKERS`, each HOST:PORT")
	flags.StringVar(&f.topic, "topic", "", "the `NAME` of the Kafka topic")
	flags.StringVar(&f.user, "kafka-user", "", "log in to Kafka under this `NAME`")
	flags.StringVar(&f.mechanism, "kafka-sasl", "SCRAM-SHA-512", "the `MECHANISM` to log in with: SCRAM-SHA-512, SCRAM-SHA-256 or PLAIN")
	flags.StringVar(&f.secretFile, "secret-file", "", "the `FILE` with the webhook's bearer token, or the Kafka user's password")
	flags.StringVar(&f.ca, "tls-ca", "", "the PEM `FILE` of the authority that must have signed the receiver's certificate (default: the system's)")
	flags.StringVar(&f.certificate, "tls-cert", "", "show the receiver the certificate in this PEM `FILE`")
	flags.StringVar(&f.key, "tls-key", "", "the PEM `FILE` with that certificate's key")
	// Serves receivers that have no TLS. Off, since orders would cross the network in the clear; turn it on only on a network that is
	// protected otherwise. See journal/design/consumers.md.
	flags.BoolVar(&f.insecure, "insecure", false, "deliver beyond loopback without TLS")
}

// check refuses bad flags before anything is written to the log, and reads the files that they name.
func (f *sinkFlags) check(onlyStatus bool) error {
	toWebhook, toKafka := f.webhook != "", len(f.brokers) > 0
	switch {
	case toWebhook && toKafka, onlyStatus == (toWebhook || toKafka):
		return errors.New("give one of --webhook, --kafka and --status")
	case toKafka != (f.topic != ""):
		return errors.New("--kafka and --topic go together")
	case (f.user != "") != (toKafka && f.secretFile != ""):
		return errors.New("for Kafka, --kafka-user and --secret-file go together")
	case (f.certificate == "") != (f.key == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	if err := errors.Join(f.readSecret(), f.readTLS()); err != nil {
		return err
	}
	if toWebhook {
		return f.checkWebhook()
	}
	return f.checkKafka()
}

func (f *sinkFlags) readSecret() error {
	if f.secretFile == "" {
		return nil
	}
	renewed, err := textfile.Renew(func(texts [][]byte) (string, error) {
		secret := strings.TrimSpace(string(texts[0]))
		if secret == "" || strings.ContainsFunc(secret, unicode.IsControl) {
			return "", fmt.Errorf("%s must hold one line of text", f.secretFile)
		}
		return secret, nil
	}, f.warn, f.secretFile)
	if err == nil {
		f.secret = renewed.Get
	}
	return err
}

func (f *sinkFlags) readTLS() error {
	if f.ca+f.certificate == "" {
		return nil
	}
	renewed, err := tlsFiles{f.certificate, f.key, f.ca}.renew(f.warn, nil)
	if err == nil {
		f.tls = renewed.Get
	}
	return err
}

func onThisMachine(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (f *sinkFlags) checkWebhook() error {
	address, err := url.Parse(f.webhook)
	switch {
	case err != nil || address.Hostname() == "" || address.Scheme != "http" && address.Scheme != "https":
		return errors.New("--webhook takes a URL such as https://pharmacy.example/orders")
	case address.Scheme == "https":
	case f.tls != nil:
		return errors.New("--tls-ca and --tls-cert need a webhook that begins with https://")
	case !f.insecure && !onThisMachine(address.Hostname()):
		return fmt.Errorf("%s is not a loopback address, and plain HTTP is not encrypted: use https://, or give --insecure", address.Hostname())
	}
	return nil
}

func (f *sinkFlags) checkKafka() error {
	for _, broker := range f.brokers {
		host, _, err := net.SplitHostPort(broker)
		if err != nil || strings.Contains(broker, "@") { // no error may quote a password
			return errors.New("--kafka takes HOST:PORT, with no user or password: give those as --kafka-user and --secret-file")
		}
		if f.tls == nil && !f.insecure && !onThisMachine(host) {
			f.tls = func() *tls.Config { return &tls.Config{MinVersion: tls.VersionTLS12} }
		}
	}
	f.kafka = []kgo.Opt{kgo.SeedBrokers(f.brokers...), kgo.ClientID("kestrel"), kgo.Dialer(f.dialBroker)}
	login := func(context.Context) (scram.Auth, error) { return scram.Auth{User: f.user, Pass: f.secret()}, nil }
	mechanism := map[string]sasl.Mechanism{
		"SCRAM-SHA-512": scram.Sha512(login),
		"SCRAM-SHA-256": scram.Sha256(login),
		"PLAIN":         plain.Plain(func(context.Context) (plain.Auth, error) { return plain.Auth{User: f.user, Pass: f.secret()}, nil }),
	}[f.mechanism]
	if mechanism == nil {
		return errors.New("--kafka-sasl must be SCRAM-SHA-512, SCRAM-SHA-256 or PLAIN")
	}
	if f.user != "" {
		f.kafka = append(f.kafka, kgo.SASL(mechanism))
	}
	return nil
}

func (f *sinkFlags) dialBroker(ctx context.Context, _, address string) (net.Conn, error) {
	dialer := dial.Dialer{Timeout: brokerDialTimeout, Unpinned: true}
	if f.tls != nil {
		return dial.TLS(ctx, dialer.Dial, address, f.tls(), brokerDialTimeout)
	}
	if !f.insecure {
		dialer.Control = refuseBeyondLoopback
	}
	return dialer.Dial(ctx, address)
}

// refuseBeyondLoopback judges each connection that has no TLS, since a broker names the others, and itself, by any address.
func refuseBeyondLoopback(_, address string, _ syscall.RawConn) error {
	if host, _, _ := net.SplitHostPort(address); !onThisMachine(host) {
		return errors.New("a broker is beyond loopback, and the connection would not be encrypted: " +
			"give --kafka that broker's name, or give --tls-ca, to use TLS, or give --insecure")
	}
	return nil
}

// opener also gives the consumer the number of shards that its places in Kafka have.
// Only its first call fails for a broker that is away. Later ones follow a restore, and wait.
func (f *sinkFlags) opener(cmd *cobra.Command, c *client.Client, config *consumer.Config) (consumer.Opener, error) {
	if f.webhook != "" {
		return sink.Webhook{URL: f.webhook, Token: f.secret, TLS: f.tls}.Opener(), nil
	}
	config.InOrder = true
	kafka := sink.Kafka{Log: c, Name: config.Name, Filter: config.Filter, Topic: f.topic, Options: f.kafka}
	for {
		shards, err := f.askKafka(cmd, kafka, config.Shards)
		if err == nil {
			config.Shards, f.reachedKafka = shards, true
			return kafka.Open, nil
		} else if !f.reachedKafka || errors.Is(err, client.ErrInvalid) {
			return nil, err
		}
		cli.Progress(cmd, "connecting again: %v", err)
		if !waiting.Sleep(cmd.Context(), redialAfter) {
			return nil, client.ErrNewEra // which the caller takes for no failure, once it is told to stop
		}
	}
}

func (f *sinkFlags) askKafka(cmd *cobra.Command, kafka sink.Kafka, wantedShards int) (shards int, _ error) {
	ctx := cmd.Context()
	if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if !f.reachedKafka {
		if err := kafka.Check(ctx); err != nil {
			return 0, err
		}
	}
	return kafka.Shards(ctx, wantedShards)
}
