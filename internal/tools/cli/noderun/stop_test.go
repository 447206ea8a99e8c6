package noderun

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatHangsStillStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{})
		defer close(hung)
		told, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		err := obeyStop(told, func() error { <-hung; return nil })
		if took := time.Since(began); err == nil || took != time.Hour+stopLimit {
			t.Errorf("after %v it gave %v", took, err)
		}
	})
}
