package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"

	// maxAnswerBytes bounds every answer but an object: a page of names, or an error.
	maxAnswerBytes = 4 << 20
)

var s3Settings = []string{"endpoint", "region", "sse", "kms_key"}

// An s3 is a bucket at s3://BUCKET/PREFIX. Its keys come from the AWS environment variables or credentials file.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
	encryption     encrypt.ServerSide // may be nil
}

func openS3(u *url.URL, dir string, dial Dial) (*s3, error) {
	query := u.Query()
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, errors.New("its endpoint must be an https or http URL")
	}
	b := &s3{bucket: u.Host, prefix: path.Join("/", u.Path, dir)[1:] + "/"}
	switch sse, key := query.Get("sse"), query.Get("kms_key"); {
	case sse == "kms":
		b.encryption, err = encrypt.NewSSEKMS(key, nil)
	case sse == "s3" && key == "":
		b.encryption = encrypt.NewSSE()
	case query.Has("sse") || key != "":
		err = errors.New("ask for encryption with sse=s3, or with sse=kms and perhaps kms_key=ID")
	}
	transport, transportErr := minio.DefaultTransport(endpoint.Scheme == "https")
	if err := errors.Join(err, transportErr); err != nil {
		return nil, err
	}
	if dial != nil {
		transport.DialContext = dial
		transport.Proxy = nil
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:      credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure:     endpoint.Scheme == "https",
		Region:     query.Get("region"),
		Transport:  boundedAnswers{transport},
		MaxRetries: 1, // callers retry, and report the failure meanwhile
	})
	return b, err
}

// boundedAnswers cuts off the answers that the S3 client would otherwise read to their end, however far that is.
type boundedAnswers struct{ http.RoundTripper }

func (t boundedAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return response, err
	}
	asksObject := request.Method == http.MethodGet && request.URL.RawQuery == ""
	succeeded := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent
	if !asksObject || !succeeded {
		response.Body = http.MaxBytesReader(nil, response.Body, maxAnswerBytes)
	}
	return response, err
}

func (b *s3) put(ctx context.Context, name string, data []byte, replace bool) error {
	// The body needs no digest of its own, since another node reads it back and verifies it.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, ServerSideEncryption: b.encryption}
	if !replace {
		options.SetMatchETagExcept("*")
	}
	_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return fs.ErrExist
	}
	return err
}

func (b *s3) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	return b.getWith(ctx, name, maxBytes, minio.GetObjectOptions{})
}

func (b *s3) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=%d-%d", p.offset, p.end()-1))
	data, err := b.getWith(ctx, name, p.bytes, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable || err == nil && uint64(len(data)) < p.bytes {
		return nil, errShort
	}
	return data, err
}

func (b *s3) getWith(ctx context.Context, name string, maxBytes uint64, options minio.GetObjectOptions) ([]byte, error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.prefix+name, options)
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case answer.StatusCode == http.StatusForbidden, answer.StatusCode == http.StatusBadRequest:
		return nil, fmt.Errorf("%w: %w", ErrWithheld, err)
	case err != nil:
		return nil, err
	}
	defer body.Close()
	if info.Size < 0 || uint64(info.Size) > maxBytes {
		return nil, fmt.Errorf("%w: it is not an object of at most %d bytes", ErrDamaged, maxBytes)
	}
	data := make([]byte, info.Size)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (b *s3) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{})
}

func (b *s3) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	var found []listed
	options := minio.ListObjectsOptions{Prefix: b.prefix + dir + "/", StartAfter: b.prefix + after, Recursive: true, MaxKeys: limit}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if minio.ToErrorResponse(object.Err).StatusCode == http.StatusForbidden {
			return nil, fmt.Errorf("%w: %w", fs.ErrPermission, object.Err)
		} else if object.Err != nil {
			return nil, object.Err
		}
		found = append(found, listed{strings.TrimPrefix(object.Key, b.prefix), object.Size})
		if len(found) == limit {
			break
		}
	}
	return found, ctx.Err()
}
