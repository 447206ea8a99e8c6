package archive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"example.com/kestrel/ledger"
)

var (
	commonSettings = []string{"expire", "from", "lost"}
	s3Settings     = []string{"endpoint", "region", "profile", "sse", "kms_key"}

	// likeASetting matches the names that an error may repeat. Any other may be a piece of a password.
	likeASetting = regexp.MustCompile(`^[a-z_]{1,12}$`)
)

// An Address says where an archive is: file:///PATH or s3://BUCKET/PREFIX, with the settings of docs/design/archive.md as its query.
type Address struct {
	bucket string // empty for a folder
	path   string

	endpoint   *url.URL // nil if the address names none
	region     string
	profile    string             // in the AWS files; empty for the usual keys
	encryption encrypt.ServerSide // may be nil

	expire    time.Duration
	writeOffs []writeOff
}

// IsFolder reports whether the archive is in a file system.
func (a *Address) IsFolder() bool { return a.bucket == "" }

// ParseAddress checks all of an address, and does no I/O. Its errors repeat no value, since a mistaken one may be a secret.
func ParseAddress(text string) (*Address, error) {
	u, err := url.Parse(text)
	isFolder := err == nil && u.Scheme == "file" && u.Host == "" && strings.HasPrefix(u.Path, "/")
	isBucket := err == nil && u.Scheme == "s3" && u.Host != ""
	switch {
	case !isFolder && !isBucket, u.User != nil:
		return nil, errors.New("it must be file:///PATH or s3://BUCKET/PREFIX, with no password in it")
	case strings.Contains(text, "#"):
		return nil, errors.New("what follows its # would be ignored: take that out, or write # as %23")
	case strings.Contains(u.EscapedPath(), "&"):
		return nil, errors.New("its settings must begin with ?, not with &: write an & of the path as %26")
	}
	a := &Address{bucket: u.Host, path: u.Path}
	known := commonSettings
	if isBucket {
		known = slices.Concat(commonSettings, s3Settings)
	}
	query, err := parseSettings(u.RawQuery, known)
	if err == nil {
		err = a.setCommon(query)
	}
	if err == nil && isBucket {
		err = a.setS3(query)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// parseSettings refuses a setting that it does not know, since a mistyped one might have asked for encryption.
func parseSettings(rawQuery string, known []string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil { // its error quotes the text
		return nil, errors.New("its settings have a ; or a stray %: put & between settings, and write % as %25")
	}
	for setting, values := range query {
		switch {
		case !slices.Contains(known, setting) && (values[0] == "" || !likeASetting.MatchString(setting)):
			return nil, fmt.Errorf("its query has something that is no setting: there are %s", strings.Join(known, ", "))
		case !slices.Contains(known, setting):
			return nil, fmt.Errorf("it has no setting %q: there are %s", setting, strings.Join(known, ", "))
		case len(values) > 1 && setting != "lost":
			return nil, fmt.Errorf("it has %s more than once: keep one", setting)
		case strings.ContainsAny(values[0], "? "):
			return nil, fmt.Errorf("its %s has a ? or a space: put & between settings", setting)
		}
	}
	return query, nil
}

func (a *Address) setCommon(query url.Values) (err error) {
	if query.Has("expire") {
		if a.expire, err = time.ParseDuration(query.Get("expire")); err != nil || a.expire <= 0 {
			return errors.New("expire must be a length of time, such as 720h")
		}
	}
	for _, name := range []string{"from", "lost"} {
		for _, value := range query[name] {
			w, err := parseWriteOff(name, value)
			if err != nil {
				return err
			}
			a.writeOffs = append(a.writeOffs, w)
		}
	}
	return nil
}

func (a *Address) setS3(query url.Values) (err error) {
	a.region, a.profile = query.Get("region"), query.Get("profile")
	if query.Has("profile") && a.profile == "" {
		return errors.New("profile must name one in the AWS credentials file")
	}
	if query.Has("endpoint") {
		if a.endpoint, err = parseEndpoint(query.Get("endpoint")); err != nil {
			return fmt.Errorf("its endpoint %w", err)
		}
	}
	switch sse, key := query.Get("sse"), query.Get("kms_key"); {
	case sse == "kms":
		a.encryption, err = encrypt.NewSSEKMS(key, nil)
	case sse == "s3" && key == "":
		a.encryption = encrypt.NewSSE()
	case query.Has("sse") || key != "":
		err = errors.New("ask for encryption with sse=s3, or with sse=kms and perhaps kms_key=ID")
	}
	if err == nil && (s3utils.CheckValidBucketName(a.bucket) != nil || strings.Contains(a.bucket, ":")) {
		return errors.New("s3:// must be followed by a bucket's name, of 3 to 63 characters: give the store's host as endpoint=URL")
	}
	return err
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" {
		return nil, errors.New("must be an https or http URL")
	}
	if strings.TrimSuffix(text[len(u.Scheme+"://"):], "/") != u.Host {
		return nil, errors.New("may have only a host and a port: take out the rest")
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return nil, errors.New("must have a port from 1 to 65535")
	}
	return u, nil
}

// Open is for a command, which waits out a store's passing errors for some seconds. It does not touch the archive, which may be down.
func Open(address string, log ledger.Hash) (*Archive, error) {
	return open(nil, commandTries, address, log)
}

// A Dial makes a connection to an S3 store.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// OpenThrough is Open for a node, which soon reports a failure and tries again by itself. Unless dial is nil, it stands in for TCP.
func OpenThrough(dial Dial, address string, log ledger.Hash) (*Archive, error) {
	return open(dial, nodeTries, address, log)
}

func open(dial Dial, tries int, text string, log ledger.Hash) (*Archive, error) {
	address, err := ParseAddress(text)
	if err != nil {
		return nil, fmt.Errorf("the archive's address: %w", err)
	}
	a := &Archive{Expire: address.expire, writeOffs: address.writeOffs, log: log}
	dir := fmt.Sprintf("%x", log[:])
	if address.IsFolder() {
		a.bucket = newFolder(address.path + "/" + dir)
	} else if a.bucket, err = openS3(address, dir, dial, tries); err != nil {
		return nil, fmt.Errorf("the archive's address: %w", err)
	}
	return a, nil
}
