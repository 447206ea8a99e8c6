package recovery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The archive has blocks that the last folder lacks, and its store answers each listing with an error and the status of a success.
func TestARestoreDoesNotTakeAFailedListingForAnEmptyArchive(t *testing.T) {
	l, snapshot := sample()
	dir := survivor{top: 7}.write(t, l, snapshot)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			fmt.Fprint(w, "<Error><Code>InternalError</Code></Error>")
			return
		}
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		fmt.Fprintf(w, "layout 2 %x\n", marker[:])
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, []string{"s3://orders/log?region=test&endpoint=" + server.URL})
	if err == nil {
		defer survivors.Close()
		var draft *Draft
		if draft, err = survivors.Draft(t.Context(), false); err == nil {
			t.Fatalf("the log goes on from block %d, and is said to have ended at %d", draft.Base().Height, survivors.Top.Height)
		}
	}
	if !strings.Contains(err.Error(), "InternalError") {
		t.Errorf("it fails for another reason than the listing: %v", err)
	}
}
