//go:build unix

package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/sink"
)

// unread returns the end of a pipe whose reader has ended, or else has stalled and left it full.
func unread(t *testing.T, ended bool) *os.File {
	far, near, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { _, _ = far.Close(), near.Close() })
	if ended {
		check(t, far.Close())
		return near
	}
	for written := 0; written == 0; { // on a busy machine the deadline may come before the write
		check(t, near.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		written, _ = near.Write(make([]byte, 4<<20))
	}
	return near
}

func TestANodeServesWhateverBecomesOfItsOutput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	nodes, err := c.Nodes()
	check(t, err)
	check(t, c.Stop(nodes[0].Name))
	for _, ended := range []bool{true, false} {
		node := serviceCommand(t, "node", "run", "--config", nodes[0].Config)
		node.Stderr = unread(t, ended)
		check(t, node.Start())
		c.run("order\n", "append").exits(0)
		check(t, node.Process.Signal(syscall.SIGHUP))
		c.run("order\n", "append").exits(0)
		check(t, node.Process.Signal(syscall.SIGTERM))
		check(t, node.Wait())
	}
}

// serviceCommand has no terminal, as under systemd.
func serviceCommand(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program(t), args...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), asProgram+"=1"), &syscall.SysProcAttr{Setsid: true}
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func TestAConsumerFollowsItsSecretThoughNoOneReadsItsOutput(t *testing.T) {
	t.Parallel()
	c, secret := startCluster(t, 1, 0), filepath.Join(t.TempDir(), "token")
	var shown atomic.Value
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shown.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusServiceUnavailable) // so that the entry comes again
	}))
	t.Cleanup(receiver.Close)
	check(t, os.WriteFile(secret, []byte("old"), 0o600))
	c.run("order\n", "append").exits(0)
	consumer := serviceCommand(t, "consume", "ward", "--webhook", receiver.URL, "--secret-file", secret, "--profile", c.ProfilePath(), "--timeout", "1m")
	consumer.Stdout, consumer.Stderr = unread(t, true), unread(t, false)
	check(t, consumer.Start())
	await(t, "the token is shown", func() bool { return shown.Load() == "Bearer old" })
	check(t, os.WriteFile(secret, []byte("new"), 0o600))
	await(t, "the new token is shown", func() bool { return shown.Load() == "Bearer new" })
}

func TestABridgeFollowsItsCertificateAndItsAuthority(t *testing.T) {
	t.Parallel()
	file, _ := selfSigned(t)
	secure, err := (&bridgeSecurity{certificate: file, key: file, ca: file}).tlsConfig()
	check(t, err)
	listener, err := bridgeListener(t.Context(), anyLoopbackPort, secure)
	check(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte{1})
			_ = conn.Close()
		}
	}()
	senderWith := func(file string) *tls.Config {
		settings, err := tlsFiles{file, file, file}.renew(nil, nil)
		check(t, err)
		return settings.Get()
	}
	served := func(sender *tls.Config) bool {
		conn, err := (&tls.Dialer{Config: sender}).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			defer conn.Close()
			_, err = conn.Read(make([]byte, 1))
		}
		return err == nil
	}
	renewed, _ := selfSigned(t)
	before, after := senderWith(file), senderWith(renewed)
	if !served(before) || served(after) {
		t.Fatal("the first files are not in use")
	}
	check(t, os.Rename(renewed, file))
	await(t, "the renewed files are in use", func() bool { return served(after) })
	before.RootCAs = after.RootCAs
	if served(before) {
		t.Error("the old authority's sender is still served")
	}
}

func TestOnlyATopicsBadNameEndsAConsumerForGood(t *testing.T) {
	t.Parallel()
	for _, fault := range []*kerr.Error{kerr.LeaderNotAvailable, kerr.UnknownTopicOrPartition, kerr.InvalidTopicException} {
		fake, err := kfake.NewCluster(kfake.NumBrokers(1))
		check(t, err)
		t.Cleanup(fake.Close)
		fake.ControlKey(int16(kmsg.Metadata), func(request kmsg.Request) (kmsg.Response, error, bool) {
			fake.KeepControl()
			response := request.ResponseKind().(*kmsg.MetadataResponse)
			response.Topics = []kmsg.MetadataResponseTopic{{Topic: new("orders"), ErrorCode: fault.Code}}
			return response, nil, true
		})
		err = sink.Kafka{Topic: "orders", Options: []kgo.Opt{kgo.SeedBrokers(fake.ListenAddrs()...)}}.Check(deadline(t))
		if !errors.Is(err, fault) || errors.Is(err, client.ErrInvalid) == fault.Retriable {
			t.Errorf("%s gives %v", fault.Message, err)
		}
	}
}

func TestAServiceSaysThatItKeepsNoEvidence(t *testing.T) {
	c, dir := startCluster(t, 1, 0), t.TempDir()
	blocked := filepath.Join(dir, "file")
	check(t, os.WriteFile(blocked, nil, 0o600))
	t.Setenv("XDG_CACHE_HOME", blocked)
	t.Setenv("HOME", blocked)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	profile.KeptDir = filepath.Join(blocked, "kept")
	output, err := os.Create(filepath.Join(dir, "output"))
	check(t, err)
	defer output.Close()
	cmd := new(cobra.Command)
	cmd.SetErr(output)
	bridge, err := client.Dial(deadline(t), profile, client.Options{Logger: watchKept(cmd, profile)})
	check(t, err)
	defer bridge.Close()
	for _, words := range []string{"set kept in the profile", "commits are not being saved"} {
		await(t, fmt.Sprintf("the log says %q", words), func() bool {
			_, _ = bridge.End(deadline(t), true)
			text, _ := os.ReadFile(output.Name())
			return strings.Contains(string(text), words)
		})
	}
}
