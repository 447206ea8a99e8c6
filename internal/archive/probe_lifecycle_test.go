package archive

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestALifecycleRuleMustBeKnownToLeaveObjectsReadable(t *testing.T) {
	var rule atomic.Value
	a, err := Open(serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("lifecycle") {
			_, _ = io.WriteString(w, "<LifecycleConfiguration><Rule>"+rule.Load().(string)+"</Rule></LifecycleConfiguration>")
		}
		return r.URL.Query().Has("lifecycle")
	}), ledger.Hash{})
	check(t, err)
	bucket := a.bucket.(*s3)
	moves := func(days, class string) string {
		return "<Transition><Days>" + days + "</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	under := func(prefix string) string { return "<Filter><Prefix>" + prefix + "</Prefix></Filter>" }
	const aborts = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	for text, passes := range map[string]bool{
		moves("90", "GLACIER"):                                       false,
		moves("0", "DEEP_ARCHIVE"):                                   false,
		moves("90", "SOME_OTHER_CLASS"):                              false,
		moves("90", "GLACIER") + moves("30", "STANDARD_IA"):          false,
		moves("30", "STANDARD_IA") + moves("90", "GLACIER_IR"):       true,
		moves("90", "GLACIER") + "<Status>Disabled</Status>":         true,
		moves("90", "GLACIER") + under("scans/"):                     true,
		moves("30", "GLACIER") + under(bucket.prefix+string(Bodies)): true,
		moves("29", "GLACIER") + under(bucket.prefix+string(Bodies)): false,
		strings.ReplaceAll(strings.ReplaceAll(moves("90", "GLACIER"), "Transition", "NoncurrentVersionTransition"), "Days", "NoncurrentDays"): false,

		aborts: true,
		"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>": true,
		"<Action><Delete/></Action><Condition><Age>30</Age></Condition>":                       false,
		"<Status>Enabled</Status>":               false,
		aborts + "<Shred><Days>1</Days></Shred>": false,
	} {
		rule.Store(text)
		if err := bucket.checkLifecycle(t.Context(), 720*time.Hour); passes && err != nil || !passes && !errors.Is(err, ErrDeletable) {
			t.Errorf("the rule %s: %v", text, err)
		}
	}
}
