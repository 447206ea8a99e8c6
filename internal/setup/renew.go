package setup

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/textfile"
)

// checkRenewal refuses to replace a certificate with one that cannot be used. It reports whether the new one takes a restart.
func (j *Joiner) checkRenewal(key ed25519.PrivateKey, issued map[string][]byte) (restart bool, _ error) {
	held, err := enrol.ReadCertificate(filepath.Join(j.Dir, certificateFile))
	if err != nil {
		return false, nil //nolint:nilerr // there is none to lose
	}
	root, rootErr := enrol.ParseCertificate(issued[rootFile])
	certificate, err := enrol.ParseCertificate(issued[certificateFile])
	var renewed *enrol.Credentials
	if err = errors.Join(rootErr, err); err == nil {
		renewed, err = enrol.NewCredentials(key, enrol.Grant{Root: root, Certificate: certificate})
	}
	if err != nil {
		return false, fmt.Errorf("the old certificate is kept, since the new one cannot be used, as when the registrar's clock is wrong: %w", err)
	}
	id, err := enrol.IdentityOf(held)
	return err == nil && id.NeedsRestart(renewed.Identity), nil
}

var addressesBegin = regexp.MustCompile(`(?m)^[ \t]*["']?addresses["']?[ \t]*=[ \t]*\[`)

var enrolmentLine = regexp.MustCompile(`(?m)^[ \t]*["']?enrolment["']?[ \t]*=.*\n?`)

// renewProfile returns the text of a client's profile, with the addresses that only the issued one has, and an enrolment just if that has one. The client's own settings and comments stay.
func renewProfile(path string, issuedText []byte) ([]byte, error) {
	var held, issued struct {
		Enrolment string
		Addresses []string
	}
	text, err := textfile.Read(path)
	if err = errors.Join(err, toml.Unmarshal(text, &held)); err != nil {
		return nil, inputf("%s: %w: mend it, or move it away to get a new one", path, err)
	}
	if err := toml.Unmarshal(issuedText, &issued); err != nil {
		return nil, fmt.Errorf("the registrar's profile: %w", err)
	}
	if held.Enrolment == "" && issued.Enrolment != "" {
		text = fmt.Appendf(text, "\nenrolment = %q\n", enrolmentFile)
	} else if issued.Enrolment == "" { // an operator's enrolment goes with no other certificate
		text = enrolmentLine.ReplaceAll(text, nil)
	}
	added := slices.DeleteFunc(issued.Addresses, func(address string) bool { return slices.Contains(held.Addresses, address) })
	list, err := config.Value(added)
	if err != nil || len(added) == 0 {
		return text, err
	}
	if at := addressesBegin.FindIndex(text); at != nil { // the new ones go first, since the old ones may be gone
		return slices.Insert(text, at[1], []byte(strings.TrimSuffix(list[1:], "]")+", ")...), nil
	}
	return fmt.Appendf(text, "\naddresses = %s\n", list), nil
}
