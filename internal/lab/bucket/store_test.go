package bucket

import (
	"io"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

func TestALargeObjectIsListedReadAndDeletedLikeASmallOne(t *testing.T) {
	for _, size := range []int{100, 3 * largeBytes} {
		s, data := &store{Backend: s3mem.New()}, strings.Repeat("5 mg", size/4)
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		must(s.CreateBucket(name))
		_, err := s.PutObject(name, "order", map[string]string{}, strings.NewReader(data), int64(size), nil)
		must(err)
		list, err := s.ListBucket(name, nil, gofakes3.ListBucketPage{})
		must(err)
		object, err := s.GetObject(name, "order", &gofakes3.ObjectRangeRequest{Start: 50, End: 59})
		must(err)
		part, err := io.ReadAll(object.Contents)
		must(err)
		if list.Contents[0].Size != int64(size) || object.Size != int64(size) || string(part) != data[50:60] {
			t.Errorf("%d bytes are listed as %d, and read as %d with %q", size, list.Contents[0].Size, object.Size, part)
		}
		_, err = s.DeleteObject(name, "order")
		must(err)
		for range s.large.Range {
			t.Error("a deleted object's bytes are kept")
		}
	}
}
