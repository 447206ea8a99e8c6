package bucket

import (
	"bytes"
	"crypto/md5" //nolint:gosec // S3's tag for an object
	"crypto/rand"
	"io"
	"strings"
	"sync"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const largeBytes = 64 << 10

// A store is s3mem, with the large objects kept apart. S3mem hashes each object under its one lock, which bounds
// it to about 200 MB/s. So it is given only a random stub of a large object, and the stub's tag finds the bytes.
type store struct {
	*s3mem.Backend
	large sync.Map // by the stub's tag
}

func (s *store) bytesOf(tag string) ([]byte, bool) {
	found, _ := s.large.Load(tag)
	data, ok := found.([]byte)
	return data, ok
}

func (s *store) PutObject(bucket, key string, meta map[string]string, input io.Reader, size int64, conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	if size < largeBytes {
		return s.Backend.PutObject(bucket, key, meta, input, size, conditions)
	}
	data, err := gofakes3.ReadAll(input, size)
	if err != nil {
		return gofakes3.PutObjectResult{}, err
	}
	stub := rand.Text()
	sum := md5.Sum([]byte(stub)) //nolint:gosec // as above
	tag := gofakes3.FormatETag(sum[:])
	s.large.Store(tag, data)
	result, err := s.Backend.PutObject(bucket, key, meta, strings.NewReader(stub), int64(len(stub)), conditions)
	if err != nil {
		s.large.Delete(tag)
	}
	return result, err
}

func (s *store) HeadObject(bucket, key string) (*gofakes3.Object, error) {
	object, err := s.Backend.HeadObject(bucket, key)
	if err != nil {
		return nil, err
	}
	if data, ok := s.bytesOf(gofakes3.FormatETag(object.Hash)); ok {
		object.Size = int64(len(data))
	}
	return object, nil
}

func (s *store) GetObject(bucket, key string, part *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	object, err := s.Backend.HeadObject(bucket, key)
	if err != nil {
		return nil, err
	}
	data, ok := s.bytesOf(gofakes3.FormatETag(object.Hash))
	if !ok {
		return s.Backend.GetObject(bucket, key, part)
	}
	object.Size = int64(len(data))
	if object.Range, err = part.Range(object.Size); err != nil {
		return nil, err
	} else if object.Range != nil {
		data = data[object.Range.Start:][:object.Range.Length]
	}
	object.Contents = io.NopCloser(bytes.NewReader(data))
	return object, nil
}

func (s *store) ListBucket(bucket string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	list, err := s.Backend.ListBucket(bucket, prefix, page)
	if err != nil {
		return nil, err
	}
	for _, object := range list.Contents {
		if data, ok := s.bytesOf(object.ETag); ok {
			object.Size = int64(len(data))
		}
	}
	return list, nil
}

// DeleteObject removes the stub first, so that no reader is given a stub.
func (s *store) DeleteObject(bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	if object, err := s.Backend.HeadObject(bucket, key); err == nil {
		defer s.large.Delete(gofakes3.FormatETag(object.Hash))
	}
	return s.Backend.DeleteObject(bucket, key)
}
