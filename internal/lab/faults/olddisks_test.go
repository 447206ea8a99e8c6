package faults_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
)

// Four of seven acknowledge an order. Two of those then come back from backups, beside the three that never saw it, and two are silent.
// The five have no trace of the order, and cannot tell this from the death of the other two. So they must wait, and say so.
func TestTwoRestoredDisksAndTwoSilentOnesGetNoPositionAcknowledgedTwice(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 7})
	all := r.Names()
	restored, silent, behind := all[:2], all[2:4], all[4:]
	back := slices.Concat(restored, behind)
	r.must(r.WaitHealthy(r.ctx))
	r.must(errors.Join(r.BackUp(restored[0]), r.BackUp(restored[1]), r.Kill(behind...)))
	r.append(1, 100)
	r.must(r.operator.Close()) // it would show the five what it has seen
	r.must(errors.Join(r.Kill(restored...), r.Pause(silent...), r.RollBack(restored[0]), r.RollBack(restored[1])))
	r.must(r.Restart(r.ctx, back...))

	profile, err := r.Profile("stranger")
	r.must(err)
	stranger, err := client.Dial(r.ctx, profile, client.Options{Node: behind[0], Timeout: 5 * time.Second})
	r.must(err)
	rival, err := stranger.ResumeWriter("rival@0", 1)
	r.must(err)
	if receipt, err := rival.Append(r.ctx, "", []byte("a rival order")); err == nil {
		t.Fatalf("position %d is acknowledged, though %d entries were before", receipt.Position, len(r.acked))
	} else if !client.Retryable(err) {
		t.Fatal(err)
	}
	_ = stranger.Close() // it has nothing to confirm

	r.operator = r.dial(client.Options{})
	r.await("the status gives the command", func() bool {
		status, err := r.operator.Status(r.ctx)
		return err == nil && slices.Equal(status.AwaitsVouch, back) &&
			strings.HasSuffix(status.Advice[len(status.Advice)-1], "kestrel vouch n1 n2 n5 n6 n7")
	})
	r.await("a metric names the nodes", func() bool {
		return slices.ContainsFunc(back, func(name string) bool {
			return strings.Contains(r.metricsOf(name), `kestrel_awaits_vouch{claim_more="",nodes="n1 n2 n5 n6 n7"} 1`)
		})
	})

	r.must(r.Resume(silent...))
	r.must(r.WaitHealthy(r.ctx))
	var read [][]byte
	for e, err := range r.operator.Read(r.ctx, client.Query{Fresh: true}) {
		r.must(err)
		read = append(read, e.Payload)
	}
	if len(read) < len(r.acked) || !slices.EqualFunc(read[:len(r.acked)], r.acked, slices.Equal) {
		t.Errorf("the %d entries of the log do not begin with the %d that were acknowledged", len(read), len(r.acked))
	}
}

func (r *trial) metricsOf(name string) string {
	node, err := r.Node(name)
	r.must(err)
	req, err := http.NewRequestWithContext(r.ctx, http.MethodGet, node.MetricsURL, nil)
	r.must(err)
	res, err := http.DefaultClient.Do(req)
	r.must(err)
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	r.must(err)
	return string(text)
}
