package main

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

func TestTheProbeFindsWhatElseWouldLoseObjectsInMinIO(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", nodeKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", nodeSecret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	const bucket, sound = "versioned", "<nil>"
	s := startMinIO(t)
	want := func(given, settings, outcome string) {
		t.Helper()
		a, err := archive.Open(s.address(bucket)+settings, ledger.Hash{})
		check(t, err)
		if err := a.Probe(deadline(t)); !strings.Contains(fmt.Sprint(err), outcome) {
			t.Errorf("given %s, a probe gives %v, want %q", given, err, outcome)
		}
	}
	s.applyPolicy(strings.ReplaceAll(nodePolicy(t), "/*/marker", "/*"))
	want("puts under any name", "", "a put hid a folder")
	s.applyPolicy(strings.ReplaceAll(nodePolicy(t), "s3:GetLifecycleConfiguration", "s3:GetBucketPolicy"))
	want("rules that cannot be read", "", "lack s3:GetLifecycleConfiguration")
	s.applyPolicy(nodePolicy(t))
	want("the runbook's policy", "", sound)

	folder := path.Dir(s.objects(t, bucket, "/probe")[0].Key)
	month := func(prefix string) lifecycle.Rule {
		return lifecycle.Rule{RuleFilter: lifecycle.Filter{Prefix: prefix}, Expiration: lifecycle.Expiration{Days: 30}}
	}
	const flawed = `lifecycle rule "tidy"`
	for given, c := range map[string]struct {
		rule              lifecycle.Rule
		settings, outcome string
	}{
		"the whole bucket":      {month(""), "&expire=720h", flawed},
		"evidence":              {month(folder + "/evidence/"), "&expire=720h", flawed},
		"bodies that must stay": {month(folder + "/bodies/"), "", flawed},
		"bodies, too soon":      {month(folder + "/bodies/"), "&expire=721h", flawed},
		"bodies, when they may": {month(folder + "/bodies/"), "&expire=720h", sound},
		"another folder":        {month("scans/"), "", sound},
		"earlier versions":      {lifecycle.Rule{NoncurrentVersionExpiration: lifecycle.NoncurrentVersionExpiration{NoncurrentDays: 30}}, "", flawed},
	} {
		c.rule.ID, c.rule.Status = "tidy", "Enabled"
		check(t, s.admin.SetBucketLifecycle(deadline(t), bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{c.rule}}))
		want("a rule for "+given, c.settings, c.outcome)
	}
}
