package archive

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// The pause between tries doubles, and each is cut by up to a half at random. The client adds up to 0.2 s of its own.
	firstPause   = 50 * time.Millisecond
	longestPause = 2 * time.Second

	nodeTries    = 4  // about 0.7 s in all
	commandTries = 10 // about 8 s in all: a command that gives up loses all its work
)

var (
	passingStatuses = []int{
		http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
		499, 520, // nginx's and Cloudflare's, for a broken connection
	}
	// passingCodes may come with the status of a refusal.
	passingCodes = []string{
		"RequestTimeout", "SlowDown", "Throttling", "ThrottlingException", "KMS.ThrottlingException", "RequestLimitExceeded",
		"InternalError", "OperationAborted", "ConditionalRequestConflict", "BadDigest", "IncompleteBody", "ExpiredToken",
	}
	// callerCodes have the status of a refusal too. They are about the caller, and say nothing of an object or a policy.
	callerCodes = []string{
		skewCode, "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "AuthorizationHeaderMalformed",
	}

	errCutOff = errors.New("the store's answer was cut off")
)

const skewCode = "RequestTimeTooSkewed"

// answerOf returns the store's error within err, or the zero one.
func answerOf(err error) minio.ErrorResponse {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer
}

// isPassing reports whether the same request may well succeed in a moment.
func isPassing(err error) bool {
	if errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(*http.MaxBytesError)) {
		return false
	}
	answer := answerOf(err)
	broken := errors.As(err, new(net.Error)) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errCutOff)
	return broken || slices.Contains(passingStatuses, answer.StatusCode) || slices.Contains(passingCodes, answer.Code)
}

// mayBeRot reports whether a get has failed as it does when the store cannot read its own copy. MinIO then answers 503 SlowDownRead,
// or breaks off if it has begun to send.
func mayBeRot(err error) bool {
	answer := answerOf(err)
	unreadable := answer.StatusCode == http.StatusInternalServerError || answer.StatusCode == http.StatusServiceUnavailable && answer.Code != "SlowDown"
	return unreadable || errors.Is(err, errCutOff)
}

// isRefusal reports whether the store has judged a request, and will not do it.
func isRefusal(err error) bool {
	answer := answerOf(err)
	refusing := answer.StatusCode/100 == 4 || answer.StatusCode == http.StatusNotImplemented
	return refusing && !isPassing(err) && !slices.Contains(callerCodes, answer.Code)
}

// retry repeats a call that meets a passing error. The client's own retries would not cover an answer that breaks off.
func (b *s3) retry(ctx context.Context, call func() error) error {
	pause := b.firstPause
	for try := 1; ; try++ {
		err := call()
		if silence, ok := errors.AsType[net.Error](err); ok && silence.Timeout() {
			b.closeIdle() // a firewall that has forgotten one connection has probably forgotten all
		}
		if answerOf(err).Code == skewCode {
			return fmt.Errorf("set this machine's clock, which must be within 15 minutes of the store's: %w", err)
		} else if try == b.tries || ctx.Err() != nil || !isPassing(err) {
			return err
		}
		select {
		case <-time.After(pause - rand.N(pause/2)): //nolint:gosec // only spreads the load
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
		pause = min(2*pause, longestPause)
	}
}
