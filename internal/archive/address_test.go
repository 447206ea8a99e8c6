package archive

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/ledger"
)

func TestBadAddressesAreRefused(t *testing.T) {
	const store = "s3://orders?endpoint=http://127.0.0.1:9"
	for _, address := range []string{
		"", "/path", "file://relative/path", "s3://", "s3://orders?endpoint=host:9000", "ftp://x", "s3://me:hunter2@orders",
		"s3://orders?sse=yes", "s3://orders?kms_key=k", "s3://orders?see=s3", "file:///a?sse=s3", "file:///a?expire=30d", "file:///a?from=x",
		"file:///a?lost=5", "file:///a?lost=9-5", "file:///a?lost=1-2,4-5",
		"file:///a?from=12,000", "file:///a?from=0x10", "file:///a?lost=1-2@", "file:///a?from=1&from=2", "file:///a#b?expire=1h", "s3://orders/log&sse=s3",
		store + "/tenant", store + "?sse=s3", store + "9999999", store + "&region=north?sse=s3", store + "&secret=hunter2",
		"s3://orders?endpoint=http://me:hunter2@127.0.0.1", "s3://orders?endpoint=", "s3://127.0.0.1:9000/orders", "s3://b",
		"s3://orders?endpoint=http://me:a&hunter2@127.0.0.1", "s3://orders?hunter2", "s3://orders?hunter2==", "s3://orders?lost=hunter2", "s3://orders?from=hunter2",
	} {
		if _, err := ParseAddress(address); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", address, err)
		}
	}
	if a, err := ParseAddress(store + "/&from=010&lost=1-2&lost=4-5"); err != nil || len(a.writeOffs) != 3 || a.writeOffs[0].blocks.High != 9 {
		t.Errorf("got %+v, %v", a, err)
	}
}

// clearAWS leaves only the given settings, of which FILE stands for the configuration file's text.
func clearAWS(t *testing.T, settings map[string]string) {
	for _, name := range strings.Fields("ENDPOINT_URL ENDPOINT_URL_S3 PROFILE ACCESS_KEY ACCESS_KEY_ID SECRET_KEY SECRET_ACCESS_KEY") {
		t.Setenv("AWS_"+name, settings[name])
	}
	file := filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file+".none")
	if text, ok := settings["FILE"]; ok {
		check(t, os.WriteFile(file, []byte(text), 0o600))
	}
}

// No request is sent.
func TestAnAddressWithNoEndpointTakesThatOfTheAWSSettings(t *testing.T) {
	const right, wrong = "http://127.0.0.1:1", "http://127.0.0.1:2"
	for _, c := range []struct {
		query    string
		settings map[string]string
	}{
		{"", map[string]string{"ENDPOINT_URL": right, "FILE": "[default]\nendpoint_url = " + wrong}},
		{"", map[string]string{"ENDPOINT_URL_S3": right, "ENDPOINT_URL": wrong}},
		{"", map[string]string{"FILE": "[default]\nendpoint_url = " + right}},
		{"", map[string]string{"PROFILE": "site", "FILE": "[default]\nendpoint_url = " + wrong + "\n[profile site]\nendpoint_url = " + right}},
		{"?endpoint=" + right, map[string]string{"ENDPOINT_URL": wrong}},
	} {
		clearAWS(t, c.settings)
		a, err := Open("s3://orders/log"+c.query, ledger.Hash{})
		check(t, err)
		if got := a.bucket.(*s3).client.EndpointURL().String(); got != right {
			t.Errorf("with %v the endpoint is %s", c, got)
		}
	}
	for _, settings := range []map[string]string{{"ENDPOINT_URL": "127.0.0.1:1"}, {"FILE": "[default]\nservices = site"}} {
		clearAWS(t, settings)
		if _, err := Open("s3://orders/log", ledger.Hash{}); err == nil {
			t.Errorf("%v is passed over", settings)
		}
	}
}

func TestNoRequestIsSentWithoutKeys(t *testing.T) {
	var requests atomic.Int64
	address := serveS3(t, func(http.ResponseWriter, *http.Request) bool { requests.Add(1); return false })
	markerWith := func(settings map[string]string) error {
		clearAWS(t, settings)
		a, err := Open(address, ledger.Hash{})
		check(t, err)
		_, err = a.Marker(t.Context())
		return err
	}
	const keys = "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"
	for says, settings := range map[string]map[string]string{
		`no AWS file has`:        nil,
		"set both":               {"ACCESS_KEY_ID": "id", "FILE": keys},
		`has the profile "site"`: {"PROFILE": "site", "FILE": keys},
		"needs both":             {"FILE": "[default]\naws_access_key_id = id\n"},
		"there are no keys":      {"FILE": "[default]\nregion = north\n"},
	} {
		if err := markerWith(settings); !errors.Is(err, errNoKeys) || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), says) || requests.Load() > 0 {
			t.Errorf("with %v there are %d requests, and: %v", settings, requests.Load(), err)
		}
	}
	if err := markerWith(map[string]string{"FILE": keys}); !errors.Is(err, ErrNoMarker) {
		t.Errorf("with keys in the file: %v", err)
	}
}
