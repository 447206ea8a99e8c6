package server

import (
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
)

// A slowResponse takes 20 KB a second, until its deadline.
type slowResponse struct {
	http.ResponseWriter
	deadline time.Time
}

func (r *slowResponse) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *slowResponse) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / 20_000)
	if time.Now().After(r.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(p), nil
}

func TestALongAnswerHasTimeForEachPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(slowResponse)
		w := &timedWriter{ResponseWriter: r, control: http.NewResponseController(r), check: func() error { return nil }, timeout: stallTimeout}
		w.answers = newUsages(1<<32).allowance(enrol.Identity{Hospital: "north"}, answerBytes)
		if n, err := w.Write(make([]byte, 1<<20)); n != 1<<20 || err != nil {
			t.Errorf("it wrote %d bytes: %v", n, err)
		}
	})
}
