package faults

import (
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/machine"
)

// Stranger returns the bare API of a node, over a link that no fault of Clients touches.
func (c *Cluster) Stranger(name string, profile *client.Profile) (api.LogClient, error) {
	node, err := c.Node(name)
	if err != nil {
		return nil, err
	}
	credentials, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate})
	if err != nil {
		return nil, err
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(machine.StrangerIP)}}
	transport := &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: credentials.ClientTLS(), DisableKeepAlives: true}
	return api.NewLogClient(&http.Client{Transport: transport}, node.ClientURL), nil
}

// HospitalOf returns the hospital of node nK.
func HospitalOf(node string) string {
	k, _ := strconv.Atoi(strings.TrimPrefix(node, "n")) // every node has such a name
	return fmt.Sprintf("hospital-%02d", k)
}
