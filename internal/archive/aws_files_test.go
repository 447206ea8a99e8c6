package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

func writeCredentials(t *testing.T, text string) {
	check(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte(text), 0o600))
}

func TestNoErrorQuotesAnAWSFile(t *testing.T) {
	printer := filepath.Join(t.TempDir(), "printer")
	check(t, os.WriteFile(printer, []byte(`echo '{"Expiration": "hunter2"}'`), 0o600))
	for text, says := range map[string]string{
		"[default]\naws_access_key_id = id\naws_secret_access_key =\nhunter2\n":   "line 4",
		"[default]\naws_access_key_id = id\naws_secret_access_key =\nhunter2==\n": "needs both",
		"[default\naws_secret_access_key = hunter2\n":                             "line 1",
		"[default]\n[hunter2\n":                                "line 2",
		"[default]\n= hunter2\n":                               "line 2",
		"[default]\ncredential_process = sh " + printer + "\n": "gave no key",
		"[default]\ncredential_process = /hunter2 x\n":         "gave no key",
	} {
		for _, inConfig := range []bool{true, false} {
			if inConfig {
				clearAWS(t, map[string]string{"FILE": text})
			} else {
				clearAWS(t, nil)
				writeCredentials(t, text)
			}
			_, err := newKeys("").GetWithContext(nil)
			if err == nil || strings.Contains(err.Error(), "hunter2") || !strings.Contains(err.Error(), says) {
				t.Errorf("the keys of %q: %v", text, err)
			}
			if _, err := Open("s3://orders", ledger.Hash{}); err != nil && strings.Contains(err.Error(), "hunter2") {
				t.Errorf("the endpoint of %q: %v", text, err)
			}
		}
	}
}

func TestASecretIsTakenAsWritten(t *testing.T) {
	clearAWS(t, map[string]string{"FILE": "[default]\naws_access_key_id = old\naws_secret_access_key = old\naws_session_token = old\n"})
	keys := newKeys("")
	for _, secret := range []string{"a#b", "a;b", "a #b", `ab\`, `"ab"`, "`ab`", `"""ab`, "a=b:c", "%(aws_access_key_id)s"} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			writeCredentials(t, strings.Join([]string{"\ufeff# ours", "[default]", "aws_secret_access_key = " + secret, "AWS_ACCESS_KEY_ID=id", ""}, end))
			if got, err := keys.GetWithContext(nil); err != nil || got.SecretAccessKey != secret || got.AccessKeyID != "id" || got.SessionToken != "" {
				t.Errorf("%q is read as %+v, %v", secret, got, err)
			}
		}
	}
}

func TestKeysMayComeFromAProcess(t *testing.T) {
	printer := filepath.Join(t.TempDir(), "printer")
	check(t, os.WriteFile(printer, []byte(`echo '{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "secret"}'`), 0o600))
	clearAWS(t, map[string]string{"FILE": "[default]\ncredential_process = sh " + printer})
	if got, err := newKeys("").GetWithContext(nil); err != nil || got.SecretAccessKey != "secret" {
		t.Errorf("got %+v, %v", got, err)
	}
}

// No request is sent.
func TestTheCredentialsFileMayNameTheEndpoint(t *testing.T) {
	clearAWS(t, nil)
	writeCredentials(t, "[default]\nendpoint_url = http://127.0.0.1:1\n")
	if got, err := usualEndpoint(""); err != nil || got.Host != "127.0.0.1:1" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestANamedProfileComesBeforeTheVariables(t *testing.T) {
	clearAWS(t, map[string]string{"ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "usual"})
	writeCredentials(t, "[second]\naws_access_key_id = id\naws_secret_access_key = other\n")
	if got, err := newKeys("second").GetWithContext(nil); err != nil || got.SecretAccessKey != "other" {
		t.Errorf("got %+v, %v", got, err)
	}
}
