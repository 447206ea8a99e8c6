package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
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

	// Set by check.
	secret string
	tls    *tls.Config // nil for none
	kafka  []kgo.Opt

	reachedKafka bool
}

func (f *sinkFlags) add(cmd *cobra.Command) {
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
	text, err := textfile.Read(f.secretFile)
	f.secret = strings.TrimSpace(string(text))
	if err == nil && (f.secret == "" || strings.ContainsFunc(f.secret, unicode.IsControl)) {
		return fmt.Errorf("%s must hold one line of text", f.secretFile)
	}
	return err
}

func (f *sinkFlags) readTLS() error {
	if f.ca+f.certificate == "" {
		return nil
	}
	f.tls = &tls.Config{MinVersion: tls.VersionTLS12}
	if f.certificate != "" {
		pair, err := readKeyPair(f.certificate, f.key)
		if err != nil {
			return err
		}
		f.tls.Certificates = []tls.Certificate{pair}
	}
	if f.ca == "" {
		return nil
	}
	authorities, err := textfile.Read(f.ca)
	f.tls.RootCAs = x509.NewCertPool()
	if err == nil && !f.tls.RootCAs.AppendCertsFromPEM(authorities) {
		return fmt.Errorf("%s holds no certificate", f.ca)
	}
	return err
}

func readKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, badCertificate := textfile.Read(certificateFile)
	key, badKey := textfile.Read(keyFile)
	pair, badPair := tls.X509KeyPair(certificate, key)
	if err := cmp.Or(badCertificate, badKey, badPair); err != nil {
		return pair, fmt.Errorf("reading %s and %s: %w", certificateFile, keyFile, err)
	}
	return pair, nil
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
			f.tls = &tls.Config{MinVersion: tls.VersionTLS12}
		}
	}
	f.kafka = []kgo.Opt{kgo.SeedBrokers(f.brokers...), kgo.ClientID("kestrel"), kgo.DialTLSConfig(f.tls)}
	if f.tls == nil && !f.insecure {
		f.kafka = append(f.kafka, kgo.Dialer((&net.Dialer{Timeout: brokerDialTimeout, Control: refuseBeyondLoopback}).DialContext))
	}
	login := scram.Auth{User: f.user, Pass: f.secret}
	mechanism := map[string]sasl.Mechanism{
		"SCRAM-SHA-512": login.AsSha512Mechanism(),
		"SCRAM-SHA-256": login.AsSha256Mechanism(),
		"PLAIN":         plain.Auth{User: f.user, Pass: f.secret}.AsMechanism(),
	}[f.mechanism]
	if mechanism == nil {
		return errors.New("--kafka-sasl must be SCRAM-SHA-512, SCRAM-SHA-256 or PLAIN")
	}
	if f.user != "" {
		f.kafka = append(f.kafka, kgo.SASL(mechanism))
	}
	return nil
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
