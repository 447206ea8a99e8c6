package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/internal/textfile"
)

// The AWS files hold secrets, and errors about the archive reach every hospital's status.
// So an error here names a file and a line's number, and never any text of the file.

const (
	awsKeyID  = "aws_access_key_id"
	awsSecret = "aws_secret_access_key" //nolint:gosec // a setting's name
	awsToken  = "aws_session_token"     //nolint:gosec // likewise
)

// An awsProfile is the settings of one section of an AWS file.
type awsProfile map[string]string

// profileName returns the name of the AWS profile to use, where the caller may have chosen none.
func profileName(chosen string) string { return cmp.Or(chosen, os.Getenv("AWS_PROFILE"), "default") }

// readAWSProfile returns a profile of the configuration file, overridden by that of the credentials file. It is nil if neither has one.
func readAWSProfile(name string) (profile awsProfile, _ error) {
	config, err := readAWSFile("AWS_CONFIG_FILE", "config")
	if err != nil {
		return nil, err
	}
	credentials, err := readAWSFile("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	if err != nil {
		return nil, err
	}
	for _, section := range []awsProfile{config[name], config["profile "+name], credentials[name]} {
		if section == nil {
			continue
		} else if profile == nil {
			profile = awsProfile{}
		}
		if section[awsKeyID]+section[awsSecret] != "" { // a key's parts come from one section
			delete(profile, awsKeyID)
			delete(profile, awsSecret)
			delete(profile, awsToken)
		}
		maps.Copy(profile, section)
	}
	return profile, nil
}

// readAWSFile returns the sections of the file that a variable names, or else of the one in ~/.aws. A missing file has none.
func readAWSFile(variable, usualName string) (map[string]awsProfile, error) {
	path := os.Getenv(variable)
	if home, err := os.UserHomeDir(); path == "" && err == nil {
		path = filepath.Join(home, ".aws", usualName)
	}
	text, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sections, err := parseAWSFile(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return sections, nil
}

// parseAWSFile takes each value as written, but for the white space around it. Only a whole line can be a comment.
func parseAWSFile(text string) (map[string]awsProfile, error) {
	sections := map[string]awsProfile{}
	section := awsProfile{} // settings before the first heading belong to no profile
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		line = strings.TrimSpace(line)
		switch end, equals := strings.Index(line, "]"), strings.IndexAny(line, "=:"); {
		case line == "", line[0] == '#', line[0] == ';':
		case line[0] == '[' && end > 0:
			name := strings.Join(strings.Fields(line[1:end]), " ")
			if sections[name] == nil {
				sections[name] = awsProfile{}
			}
			section = sections[name]
		case equals > 0:
			section[strings.ToLower(strings.TrimSpace(line[:equals]))] = strings.TrimSpace(line[equals+1:])
		default:
			return nil, fmt.Errorf("line %d is neither [PROFILE] nor NAME = VALUE", i+1)
		}
	}
	return sections, nil
}
