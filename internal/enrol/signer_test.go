package enrol_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

func TestASignerThatHangsFailsOrLiesIssuesNothing(t *testing.T) {
	held, err := enrol.NewAuthority("test", enrol.NewKey())
	if err != nil {
		t.Fatal(err)
	}
	id := enrol.Identity{Name: "ward", Hospital: "mercy", Key: ledger.KeyOf(enrol.NewKey()), Writer: true}
	for _, c := range []struct {
		command, says string
		timeout       time.Duration
	}{
		{`sh -c 'exec sleep 600'`, "no answer in 100ms", 100 * time.Millisecond},
		{`yes`, "no answer", 100 * time.Millisecond},
		{`sh -c 'echo the token is out >&2; exit 7' hunter`, `exit status 7, saying "the token is out"`, time.Minute},
		{`./no-such-program`, "no-such-program", time.Minute},
		{`sh -c 'head -c 64 /dev/zero'`, "not a signature by that key", time.Minute},
		{`true`, "not a signature by that key", time.Minute},
	} {
		signer := &enrol.ExternalSigner{Command: c.command, Dir: t.TempDir(), Timeout: c.timeout}
		authority, err := signer.Authority(held.Root)
		if err != nil {
			t.Fatal(err)
		}
		_, issueErr := authority.Issue(id)
		_, twinErr := authority.IssueP256(id, twinPoint(t))
		_, endorseErr := authority.Endorse(id.Key)
		for _, err := range []error{issueErr, twinErr, endorseErr} {
			if !errors.Is(err, enrol.ErrSigner) || !strings.Contains(err.Error(), c.says) || strings.Contains(err.Error(), "hunter") {
				t.Errorf("%s: %v", c.command, err)
			}
		}
		if _, err := signer.Keys(); !errors.Is(err, enrol.ErrSigner) {
			t.Errorf("%s: its keys are taken: %v", c.command, err)
		}
	}
}

func twinPoint(t *testing.T) []byte {
	point, err := enrol.NewP256Key().PublicKey.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	return point
}
