package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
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
// It also fails a listing or a put that has the status of a success and the body of something else, which the client would accept.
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
	switch {
	case succeeded && request.URL.Query().Has("list-type"):
		err = expectDocument(response, func(root string) bool { return root == "ListBucketResult" })
	case succeeded && request.Method == http.MethodPut:
		err = expectDocument(response, func(root string) bool { return root != "Error" && root != "html" })
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// expectDocument judges an answer by the name of its first element, which is empty if it has none. The body can still be read.
func expectDocument(response *http.Response, expected func(root string) bool) error {
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	if !expected(firstElement(body)) {
		return fmt.Errorf("the store, or a proxy before it, claims success with another answer than was asked for: %.200q", body)
	}
	return nil
}

func firstElement(document []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(document)); ; {
		token, err := decoder.RawToken()
		if err != nil {
			return ""
		} else if start, ok := token.(xml.StartElement); ok {
			return start.Name.Local
		}
	}
}

// isOutage reports whether an error says that a store could not judge a request, as opposed to refusing it.
func isOutage(err error) bool {
	passing := []int{
		http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
	}
	return errors.As(err, new(*url.Error)) || slices.Contains(passing, minio.ToErrorResponse(err).StatusCode)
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

// get does not take one answer's word that an object is missing or of the wrong size, since a proxy's page looks just so.
// The listing must agree. Only the marker and the probe lie in no folder, and their size is not known beforehand.
func (b *s3) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	data, err := b.getWith(ctx, name, maxBytes, minio.GetObjectOptions{})
	dir, _, inFolder := strings.Cut(name, "/")
	seemsLost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || err == nil && uint64(len(data)) != maxBytes
	if !seemsLost || !inFolder {
		return data, err
	}
	near, listErr := b.list(ctx, dir, name[:len(name)-1], firstListed)
	if listErr != nil {
		return nil, fmt.Errorf("it seems lost, and the archive cannot be listed: %w", listErr)
	} else if slices.Contains(near, listed{name, int64(maxBytes)}) { //nolint:gosec // bounded
		return nil, fmt.Errorf("%w, though it lists it, so try again first", ErrWithheld)
	}
	return data, err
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
	var data []byte
	most := int64(maxBytes) //nolint:gosec // bounded
	switch {
	case info.Size < 0: // a proxy may leave out the length
		data, err = io.ReadAll(io.LimitReader(body, most+1))
	case info.Size <= most:
		data = make([]byte, info.Size)
		_, err = io.ReadFull(body, data)
	}
	if max(info.Size, int64(len(data))) > most {
		return nil, fmt.Errorf("%w: it is not an object of at most %d bytes", ErrDamaged, maxBytes)
	}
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
