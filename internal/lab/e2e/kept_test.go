package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/slowtest"
)

// plainCaller returns a system of a node's own hospital that calls that node, and verifies nothing.
func (s *story) plainCaller(hospital, node string) api.LogClient {
	p, err := s.cluster.Profile(hospital)
	s.must(err)
	credentials, err := enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate, Enrolment: p.Enrolment})
	s.must(err)
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(), ForceAttemptHTTP2: true}
	s.Cleanup(transport.CloseIdleConnections)
	return api.NewLogClient(&http.Client{Transport: transport}, s.node(node).ClientURL)
}

// keptCommits counts the commits in a stopped node's folder.
func (s *story) keptCommits(node string) (commits int) {
	paths, err := filepath.Glob(filepath.Join(s.dataDir(node), kept.NodeFolder, "*"))
	s.must(err)
	for _, path := range paths {
		file, err := os.Open(path)
		s.must(err)
		_, err = audit.ReadBundle(file, func(r audit.Record) {
			if r.Commit != nil {
				commits++
			}
		})
		s.must(err)
		s.must(file.Close())
	}
	return commits
}

func TestANodeLetsGoOfTheCommitsThatTheLogHas(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Replicas: 1}, 100)
	_, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	for node, hospital := range map[string]string{"n4": "hospital-04", "n5": "hospital-05"} {
		caller := s.plainCaller(hospital, node)
		var link string
		for i := range uint64(20) {
			request := &api.AppendRequest{Writer: "ward", Sequence: 1 + i, Link: link, Payload: []byte("5 mg")}
			s.await(func() error {
				res, err := caller.Append(s.ctx, request)
				link = res.GetLink()
				return err
			})
		}
		s.await(func() error {
			if waiting := s.metric(node, "unconfirmed_commits"); waiting > 0 {
				return fmt.Errorf("%s keeps %v commits", node, waiting)
			}
			return nil
		})
		s.must(s.cluster.Stop(node))
		if commits := s.keptCommits(node); commits != 1 {
			s.Errorf("%s has %d commits on its disk, and needs only the highest", node, commits)
		}
		s.start(node)
	}
	s.end("n1")
}

func TestAGatewayOnlyNodeGivesAPlainReaderWhatAnAcceptorDoes(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3}, 100)
	_, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	gateway, acceptor := s.plainCaller("hospital-04", "n4"), s.plainCaller("hospital-04", "n1")
	var first uint64
	var link string
	for i := range uint64(3) {
		request := &api.AppendRequest{Writer: "ward", Sequence: 1 + i, Link: link, Key: "patient 7", Payload: []byte("5 mg")}
		s.await(func() error {
			res, err := gateway.Append(s.ctx, request)
			link = res.GetLink()
			if i == 0 {
				first = res.GetPosition()
			}
			return err
		})
	}
	answers := map[api.LogClient]*api.LookupResponse{} // as a holder of entries and receipts
	for _, node := range []api.LogClient{gateway, acceptor} {
		found, err := node.Lookup(s.ctx, &api.LookupRequest{Key: "patient 7", Fresh: true, WithReceipts: true})
		s.must(err)
		got := &api.LookupResponse{Entries: found.Entries, Selections: found.Selections}
		for _, key := range []string{"", "patient 7"} {
			request := &api.ReadRequest{From: first, Limit: 1, Fresh: true, Key: key}
			page, err := node.ReadPage(s.ctx, request)
			s.must(err)
			got.Entries = append(got.Entries, page.Entries...)
			stream, err := node.Read(s.ctx, request)
			s.must(err)
			for stream.Receive() {
				got.Entries = append(got.Entries, stream.Msg().Entries...)
			}
			s.must(stream.Err())
		}
		_, err = node.Receipt(s.ctx, &api.ReceiptRequest{Position: first})
		s.must(err)
		if len(got.Entries) != 3+4 || len(found.Receipts) != 3 {
			s.Errorf("it gave %d entries and %d receipts", len(got.Entries), len(found.Receipts))
		}
		answers[node] = got
	}
	if !proto.Equal(answers[gateway], answers[acceptor]) {
		s.Errorf("the gateway gave %v, and the acceptor %v", answers[gateway], answers[acceptor])
	}
	s.end("n4")
}
