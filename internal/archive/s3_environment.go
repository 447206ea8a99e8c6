package archive

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const amazonEndpoint = "https://s3.amazonaws.com"

// usualEndpoint returns the store that AWS's own tools would use here. A site that has pointed those at its own store must not reach Amazon.
// An empty profile means the environment's. One that is named comes before the variables, which are set for another store.
func usualEndpoint(profile string) (*url.URL, error) {
	source := "AWS_ENDPOINT_URL_S3"
	if os.Getenv(source) == "" {
		source = "AWS_ENDPOINT_URL"
	}
	text := os.Getenv(source)
	if text == "" || profile != "" {
		settings, err := readAWSProfile(profileName(profile))
		if err != nil {
			return nil, fmt.Errorf("%w: mend it, or give endpoint=URL", err)
		} else if settings["services"] != "" {
			return nil, errors.New("the AWS profile has a services section, which Kestrel does not read: give endpoint=URL")
		} else if settings["endpoint_url"] != "" {
			source, text = "endpoint_url in the AWS profile", settings["endpoint_url"]
		}
	}
	endpoint, err := parseEndpoint(cmp.Or(text, amazonEndpoint))
	if err != nil {
		return nil, fmt.Errorf("it has no endpoint=, and %s %w", source, err)
	}
	return endpoint, nil
}

var errNoKeys = errors.New("there are no keys for the store")

// newKeys takes keys from the AWS environment variables, or else from the AWS files. A profile that is named comes before the variables.
func newKeys(profile string) *credentials.Credentials {
	if inEnvironment, _ := new(credentials.EnvAWS).Retrieve(); profile == "" && inEnvironment.AccessKeyID+inEnvironment.SecretAccessKey != "" {
		return credentials.New(keys{new(credentials.EnvAWS)})
	}
	return credentials.New(keys{&fileKeys{profile: profileName(profile)}})
}

// keys fails unless its source has a whole key. The client's own chain of sources would hide why one has failed, and send the request unsigned.
type keys struct{ credentials.Provider }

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

// fileKeys reads the AWS files for each request, so a key can be rotated with no restart. Its errors hold no text of those files.
type fileKeys struct {
	profile string
	issuer  *credentials.FileAWSCredentials // nil unless the last key came from a credential_process or from SSO
}

func (f *fileKeys) IsExpired() bool { return f.issuer == nil || f.issuer.IsExpired() }

func (f *fileKeys) Retrieve() (credentials.Value, error) { return f.RetrieveWithCredContext(nil) }

func (f *fileKeys) RetrieveWithCredContext(c *credentials.CredContext) (value credentials.Value, _ error) {
	f.issuer = nil
	settings, err := readAWSProfile(f.profile)
	id, secret := settings[awsKeyID], settings[awsSecret]
	switch {
	case err != nil:
		return value, err
	case settings == nil:
		return value, fmt.Errorf("no AWS file has the profile %q", f.profile)
	case id != "" && secret != "":
		return credentials.Value{AccessKeyID: id, SecretAccessKey: secret, SessionToken: settings[awsToken], SignerType: credentials.SignatureV4}, nil
	case id+secret != "" || settings["credential_process"]+settings["sso_role_name"] == "":
		return value, fmt.Errorf("the profile %q needs both %s and %s, each with its value on the same line", f.profile, awsKeyID, awsSecret)
	}
	issuer := &credentials.FileAWSCredentials{Profile: f.profile}
	if value, err = issuer.RetrieveWithCredContext(c); err != nil { // that error may quote the files, or what the process printed
		return value, fmt.Errorf("the credential_process or the SSO of the profile %q gave no key: try it with aws configure export-credentials", f.profile)
	}
	f.issuer = issuer
	return value, nil
}
