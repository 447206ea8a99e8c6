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

// readableClasses is the storage classes that are known to answer a plain read.
var readableClasses = []string{"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "INTELLIGENT_TIERING", "NEARLINE", "COLDLINE"}

// A lifecycleRule is one as the store gives it. The S3 client's own type keeps only the last transition, and nothing that it does not know.
type lifecycleRule struct {
	ID, Status, Prefix string
	Filter             lifecycle.Filter

	Expiration                     lifecycle.Expiration
	AllVersionsExpiration          lifecycle.AllVersionsExpiration
	NoncurrentVersionExpiration    lifecycle.NoncurrentVersionExpiration
	DelMarkerExpiration            lifecycle.DelMarkerExpiration
	AbortIncompleteMultipartUpload lifecycle.AbortIncompleteMultipartUpload
	Transition                     []transition
	NoncurrentVersionTransition    []transition

	Unknown []struct{} `xml:",any"`
}

// A transition on a date has no days.
type transition struct {
	StorageClass         string
	Days, NoncurrentDays int
}

// checkLifecycle fails with ErrDeletable if a rule of the bucket would take away what the log must keep, or if the rules are kept from these keys.
func (b *s3) checkLifecycle(ctx context.Context, expire time.Duration) error {
	var answer []byte
	err := b.retry(ctx, func() error {
		_, err := b.client.GetBucketLifecycle(keepingAnswer(ctx, &answer), b.bucket)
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
	var rules struct{ Rule []lifecycleRule }
	if err := xml.Unmarshal(answer, &rules); err != nil {
		return fmt.Errorf("its lifecycle rules: %w", err)
	}
	for i := range rules.Rule {
		if rule := &rules.Rule[i]; b.deletesTooSoon(rule, expire) {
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
func (b *s3) deletesTooSoon(rule *lifecycleRule, expire time.Duration) bool {
	filter := &rule.Filter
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
// A move to a class that may need a restore counts as deleting. So does, at once, a rule that is not wholly understood.
func deletionDays(rule *lifecycleRule) (ages []int) {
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
	harmless := rule.Expiration.IsDeleteMarkerExpirationEnabled() || rule.DelMarkerExpiration.Days > 0 || !rule.AbortIncompleteMultipartUpload.IsDaysNull()
	for _, move := range slices.Concat(rule.Transition, rule.NoncurrentVersionTransition) {
		if slices.Contains(readableClasses, move.StorageClass) {
			harmless = true
		} else if move != (transition{}) {
			ages = append(ages, max(move.Days, move.NoncurrentDays))
		}
	}
	if len(rule.Unknown) > 0 || len(ages) == 0 && !harmless {
		ages = append(ages, 0)
	}
	return ages
}
