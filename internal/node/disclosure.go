package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/server"
)

func (n *node) newDisclosures() *disclosure.Recorder {
	dial := n.link.Dialer(n.machine.Dial)
	calls := &server.Config{Credentials: n.config.Credentials, Dial: dial, Node: n, ForkDetector: n.forkDetector, Roster: n.roster}
	return disclosure.New(disclosure.Config{
		Credentials: n.config.Credentials, Lineage: n.lineage, Folder: n.dataFolder(), MaxBytes: n.config.AccessBytes,
		Keepers: n.keepers, Spare: n.link.Out.ReserveLink, Scopes: n.patients.Scopes, Dial: calls.DialAccess,
	})
}

// keepers goes by the roles, so that a newcomer is handed the records before its leaver is released.
func (n *node) keepers() (keepers []disclosure.Member) {
	if n.roster != nil {
		for _, contact := range n.roster.Contacts() {
			keepers = append(keepers, disclosure.Member{Key: contact.Key, Address: contact.ClientAddress})
		}
		return keepers
	}
	for _, m := range n.Status().Membership.Acceptors() {
		keepers = append(keepers, disclosure.MemberOf(m))
	}
	return keepers
}

func (n *node) collectGains(s scrape) {
	given := describe("patients_gained_total", "Patients on which this node has given a scoped hospital other hospitals' entries.", "hospital")
	delayed := describe("gains_delayed_total", "Calls that this node has held up, because a hospital gains patients too fast.", "hospital")
	gains, own := n.patients.Gains(), n.config.Credentials.Hospital
	if !slices.ContainsFunc(gains, func(g scope.Gain) bool { return g.Hospital == own }) {
		gains = append(gains, scope.Gain{Hospital: own}) // so that a dashboard finds the metrics before the first gain
	}
	for _, g := range gains {
		s <- prometheus.MustNewConstMetric(given, prometheus.CounterValue, float64(g.Given), g.Hospital)
		s <- prometheus.MustNewConstMetric(delayed, prometheus.CounterValue, float64(g.Delayed), g.Hospital)
	}
}
