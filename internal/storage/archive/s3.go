package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const defaultEndpoint = "https://s3.amazonaws.com"

// An s3 is a bucket at s3://BUCKET/PREFIX?endpoint=URL&region=NAME. Its keys
// come from the AWS environment variables or credentials file.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(u *url.URL) (*s3, error) {
	endpoint, err := url.Parse(cmp.Or(u.Query().Get("endpoint"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, errors.New("its endpoint must be an https or http URL")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:      credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure:     endpoint.Scheme == "https",
		Region:     u.Query().Get("region"),
		MaxRetries: 1, // callers retry, and report the failure meanwhile
	})
	b := &s3{client: client, bucket: u.Host}
	if prefix := path.Clean("/" + u.Path)[1:]; prefix != "" {
		b.prefix = prefix + "/"
	}
	return b, err
}

func (b *s3) put(ctx context.Context, name string, data []byte) error {
	// The body needs no digest of its own, since every archive object is read back and verified.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *s3) get(ctx context.Context, name string) ([]byte, error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if info.Size < 0 || info.Size > maxObjectBytes {
		return nil, fmt.Errorf("%s claims %d bytes, which no archive object has", name, info.Size)
	}
	data := make([]byte, info.Size)
	_, err = io.ReadFull(body, data)
	return data, err
}

func (b *s3) list(ctx context.Context, dir, after string, limit int) ([]string, error) {
	var names []string
	options := minio.ListObjectsOptions{Prefix: b.prefix + dir + "/", StartAfter: b.prefix + after, Recursive: true, MaxKeys: limit}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
		if len(names) == limit {
			break
		}
	}
	return names, ctx.Err()
}
