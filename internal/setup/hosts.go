package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.com/kestrel/internal/enrol"
)

// hostsDir has a file for each node whose certificates name hosts beside those of its request, so that renewals keep them.
const hostsDir = "hosts"

var hostName = regexp.MustCompile(`^[a-z0-9_][a-z0-9_-]{0,62}(\.[a-z0-9_][a-z0-9_-]{0,62})*$`)

// CertifyHosts issues an enrolled node's certificates again, for the given host names and IP addresses as well as those
// that it has. With replace, it first drops those that were added before. It returns all that the certificates now name.
func (c *Consortium) CertifyHosts(name string, hosts []string, replace bool) ([]string, error) {
	if err := enrol.CheckName("name", name); err != nil {
		return nil, inputError{err}
	}
	node, err := c.holder(name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !node.Node {
		return nil, inputf("no node named %s is enrolled", name)
	} else if err != nil {
		return nil, err
	}
	further := []string{}
	if !replace {
		if further, err = c.furtherHosts(name); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		host = strings.ToLower(host)
		if ip, err := netip.ParseAddr(host); (err != nil || ip.Zone() != "") && !hostName.MatchString(host) {
			return nil, inputf("%q is not a host name or an IP address: give one with no port, such as log.mercy.example", host)
		}
		further = append(further, host)
	}
	slices.Sort(further)
	if err := writeFiles(filepath.Join(c.dir, hostsDir), jsonFile(name+".json", slices.Compact(further))); err != nil {
		return nil, err
	}
	if err := c.Enrol(node.request, node.Hospital, node.Rights()); err != nil {
		return nil, err
	}
	return c.hostsOf(node.request)
}

// hostsOf lists all that a holder's certificates are to name.
func (c *Consortium) hostsOf(request *enrol.Request) ([]string, error) {
	hosts := request.Hosts()
	further, err := c.furtherHosts(request.Name)
	further = slices.DeleteFunc(further, func(host string) bool { return slices.Contains(hosts, host) })
	return append(hosts, further...), err
}

func (c *Consortium) furtherHosts(name string) (hosts []string, _ error) {
	path := filepath.Join(c.dir, hostsDir, name+".json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &hosts); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return hosts, nil
}
