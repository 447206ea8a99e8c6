package server_test

import (
	"net/http"
	"strings"
	"testing"

	"example.com/kestrel/internal/server"
)

func TestAReadWithNoRoomForItsAnswerIsToldWhy(t *testing.T) {
	var usages server.Usages
	n := start(t, usages.Watch)
	n.fill(strings.Repeat("x", 64<<10))
	reader := n.system("north")
	free := usages.TakeAnswerBytes(reader.credentials.Identity)
	for _, http2 := range []bool{false, true} {
		for _, method := range []string{"Log/ReadPage", "Log/Receipt"} {
			n.with(reader.credentials, http2).post(method, `{}`, http.StatusTooManyRequests, "REASON_BUSY", "unread answers")
		}
	}
	free()
	reader.post("Log/Receipt", `{}`, http.StatusOK)
}
