package archive

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// checkLifecycle fails with ErrDeletable if a rule of the bucket would delete what the log must keep, or if the rules are kept from these keys.
func (b *s3) checkLifecycle(ctx context.Context, expire time.Duration) error {
	var rules *lifecycle.Configuration
	err := b.retry(ctx, func() (err error) {
		rules, err = b.client.GetBucketLifecycle(ctx, b.bucket)
		return err
	})
	switch {
	case hasNoRules(err):
		return nil
	case isRefusal(err):
		return deletable("its keys lack s3:GetLifecycleConfiguration")
	case err != nil:
		return err
	}
	for i := range rules.Rules {
		if rule := &rules.Rules[i]; b.deletesTooSoon(rule, expire) {
			return deletable(fmt.Sprintf("remove its lifecycle rule %.24q", rule.ID))
		}
	}
	return nil
}

// hasNoRules judges a failure to get the rules. A store that has no such feature says so, or takes the request for a listing.
func hasNoRules(err error) bool {
	answer := answerOf(err)
	other, _ := errors.AsType[xml.UnmarshalError](err)
	return answer.Code == "NoSuchLifecycleConfiguration" || answer.StatusCode == http.StatusNotImplemented || strings.Contains(string(other), "<ListBucketResult>")
}

// deletesTooSoon allows a rule to delete only outlines and bodies, and only at the age that the archive's address gives.
func (b *s3) deletesTooSoon(rule *lifecycle.Rule, expire time.Duration) bool {
	filter := &rule.RuleFilter
	prefix := cmp.Or(rule.Prefix, filter.Prefix, filter.And.Prefix)
	ages := deletionDays(rule)
	switch {
	case rule.Status == "Disabled", len(ages) == 0:
		return false
	case !filter.Tag.IsEmpty(), len(filter.And.Tags) > 0: // no object of an archive has a tag
		return false
	case strings.HasPrefix(prefix, b.prefix+string(Outlines)), strings.HasPrefix(prefix, b.prefix+string(Bodies)):
		return expire == 0 || 24*float64(slices.Min(ages)) < expire.Hours()
	}
	return strings.HasPrefix(b.prefix, prefix) || strings.HasPrefix(prefix, b.prefix)
}

// deletionDays returns the least age at which each action of a rule deletes a version. Any node can make a version noncurrent.
func deletionDays(rule *lifecycle.Rule) (ages []int) {
	if !rule.Expiration.IsDateNull() {
		ages = append(ages, 0)
	}
	if days := int(rule.Expiration.Days); days > 0 {
		ages = append(ages, days)
	}
	if days := rule.AllVersionsExpiration.Days; days > 0 {
		ages = append(ages, days)
	}
	if old := rule.NoncurrentVersionExpiration; old.NoncurrentDays > 0 || old.NewerNoncurrentVersions > 0 {
		ages = append(ages, int(old.NoncurrentDays))
	}
	return ages
}
