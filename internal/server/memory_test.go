package server_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/server"
)

// deaf makes the caller's streams take one byte of an answer, until it is read.
func (c *caller) deaf() *caller {
	c.http.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	return c
}

// leave makes a call, and leaves its answer unread.
func (c *caller) leave(method, path string) error {
	req, err := http.NewRequestWithContext(c.Context(), method, c.url+path, strings.NewReader(""))
	c.must(err)
	req.Header.Set("Content-Type", "application/json")
	_, err = c.http.Do(req) //nolint:bodyclose // that is the point
	return err
}

func TestUnreadRefusalsAreLimitedForEachClient(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetStallTimeout(time.Hour) })
	c := n.system("north").deaf()
	for held := int64(0); c.leave(http.MethodPost, "/kestrel.v1.Admin/Vouch") == nil; held++ {
		if held > server.HospitalRefusals/2 {
			t.Fatal("refusals have no limit")
		}
	}
	n.system("north").post("Admin/Vouch", `{}`, 403)
}

func TestUnreadAnswersAreLimitedForEachClient(t *testing.T) {
	large := make([]byte, 8<<20)
	n := start(t, func(c *server.Config) {
		c.SetStallTimeout(time.Hour)
		c.Monitor = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(large) })
	})
	c := n.system("north").deaf()
	for held := int64(0); c.leave(http.MethodGet, "/metrics") == nil; held += int64(len(large)) {
		if held > server.HospitalAnswerBytes/2 {
			t.Fatal("answers have no limit")
		}
	}
	c.post("Log/Members", `{}`, 200)
	if status, err := n.system("north").get("/metrics"); status != 200 {
		t.Error(status, err)
	}
}
