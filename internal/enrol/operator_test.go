package enrol_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func TestRenewingACertificateRenewsItsOperatorsEnrolment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		authority := enroltest.Authority(t)
		files := enroltest.Save(t, enroltest.Credentials(t, authority, enrol.Identity{Name: "ann", Hospital: "mercy", Operator: true, Writer: true}))
		running, err := enrol.Load(files)
		if err != nil {
			t.Fatal(err)
		}
		expired := func() bool { return running.OperatorEnrolment().Role.ExpiredAt(uint64(time.Now().UnixMilli())) }
		time.Sleep(3 * year)
		if !expired() {
			t.Error("the enrolment outlives its certificate")
		}
		renewed, err := authority.Issue(running.Identity)
		if err == nil {
			err = os.WriteFile(files.Certificate, enrol.EncodeCertificate(renewed.Certificate), 0o600)
		}
		if err == nil {
			err = running.OperatorEnrolment().Verify(authority.Key(), ledger.RoleOperator)
		}
		if err != nil || expired() || running.Signer().Role != ledger.RoleWriter {
			t.Errorf("after the renewal it has the roles %q and %q: %v", running.OperatorEnrolment().Role, running.Signer().Role, err)
		}
	})
}
