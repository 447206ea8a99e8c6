package client

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// Honest nodes repeat the leader's account of what is waited for. A command that gets nowhere should end all the same.
func TestKnownBugALeaderWithEverNewWordsKeepsACommandWaiting(t *testing.T) {
	heard := wordings{}
	broken := errors.New("ten thousand wordings have each put the timeout off")
	for minutes := 10_000; minutes > 0; minutes-- {
		report := &api.SubmitResponse{Detail: fmt.Sprintf("n4 is copying history: about %d minutes to go", minutes)}
		if !heard.news(report.Detail, []*api.SubmitResponse{report, report}, 2) {
			broken = nil
		}
	}
	knownbug.Expect(t, broken, "put the timeout off")
}
