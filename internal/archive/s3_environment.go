package archive

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const amazonEndpoint = "https://s3.amazonaws.com"

// usualEndpoint returns the store that AWS's own tools would use here. A site that has pointed those at its own store must not reach Amazon.
// A profile that the address names goes before the environment, which is set for another store.
func usualEndpoint(profile string) (*url.URL, error) {
	source := "AWS_ENDPOINT_URL_S3"
	if os.Getenv(source) == "" {
		source = "AWS_ENDPOINT_URL"
	}
	text := os.Getenv(source)
	if text == "" || profile != "" {
		ofProfile, err := profileEndpoint(profile)
		if err != nil {
			return nil, fmt.Errorf("%w: give endpoint=URL", err)
		} else if ofProfile != "" {
			source, text = "endpoint_url in the AWS profile", ofProfile
		}
	}
	endpoint, err := parseEndpoint(cmp.Or(text, amazonEndpoint))
	if err != nil {
		return nil, fmt.Errorf("it has no endpoint=, and %s %w", source, err)
	}
	return endpoint, nil
}

// profileEndpoint returns the endpoint that the AWS configuration file gives, or nothing.
func profileEndpoint(name string) (string, error) {
	home, _ := os.UserHomeDir() // with no home there is no such file
	file, err := ini.LooseLoad(cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")))
	if err != nil {
		return "", fmt.Errorf("the AWS configuration file cannot be read: %w", err)
	}
	name = cmp.Or(name, os.Getenv("AWS_PROFILE"), "default")
	for _, profile := range []*ini.Section{file.Section("profile " + name), file.Section(name)} {
		if profile.HasKey("services") {
			return "", errors.New("the AWS profile has a services section, which Kestrel does not read")
		} else if profile.HasKey("endpoint_url") {
			return profile.Key("endpoint_url").String(), nil
		}
	}
	return "", nil
}

var errNoKeys = errors.New("there are no keys for the store")

// keys come from the AWS environment variables, or else from the AWS files. The client's own
// chain of sources would hide why one has failed, and send the request unsigned.
type keys struct{ credentials.Provider }

// newKeys takes those of a profile from the files alone, so that two stores can have keys of their own.
func newKeys(profile string) *credentials.Credentials {
	if profile != "" {
		return credentials.New(keys{&credentials.FileAWSCredentials{Profile: profile}})
	}
	if inEnvironment, _ := new(credentials.EnvAWS).Retrieve(); inEnvironment.AccessKeyID != "" || inEnvironment.SecretAccessKey != "" {
		return credentials.New(keys{new(credentials.EnvAWS)})
	}
	return credentials.New(keys{new(credentials.FileAWSCredentials)})
}

func (k keys) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	const cure = "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or mend the AWS credentials file"
	value, err := k.Provider.RetrieveWithCredContext(c)
	if err != nil {
		return value, fmt.Errorf("%w: %s: %v", errNoKeys, cure, err) //nolint:errorlint // fs.ErrNotExist would say that an object is missing
	} else if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return value, fmt.Errorf("%w: %s", errNoKeys, cure)
	}
	return value, nil
}
