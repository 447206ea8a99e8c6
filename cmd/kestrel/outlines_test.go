package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const stranger, strangersOrder = "a-stranger", "the stranger's order"

// startWithAStranger has the scoped hospital owed positions 2 and 3 of five. Position 0 is from before ann was its patient.
func startWithAStranger(t *testing.T, options dev.Options) scopedCluster {
	options.Dir, options.Acceptors, options.Scoped, options.DieWithParent = t.TempDir(), 3, 1, true
	whole := startClusterWith(t, options)
	c := scopedCluster{whole, whole.Scoped()[0]}
	c.run("earlier\n", "append --key ann").exits(0)
	c.run(strangersOrder+"\n", "append --key "+stranger).exits(0)
	c.runScoped("order\n", "append --key ann").exits(0)
	c.run("cancellation\n", "append --key ann").exits(0)
	c.run(strangersOrder+"\n", "append --key "+stranger).exits(0)
	return c
}

// turnOutlinesOff returns once the given nodes have the block that does so.
func (c scopedCluster) turnOutlinesOff(nodes ...string) {
	check(c.t, c.TurnOutlinesOff(deadline(c.t)))
	for _, name := range nodes {
		n := c.callNode(c.ProfilePath(), name)
		await(c.t, name+" has turned outlines off", func() bool {
			members, _ := n.Members(deadline(c.t), new(api.MembersRequest))
			return members.GetOutlinesOff()
		})
	}
}

// says requires success, and some words on standard output.
func (o outcome) says(words ...string) {
	o.t.Helper()
	for _, word := range words {
		if !strings.Contains(o.exits(0).stdout, word) {
			o.t.Fatalf("the output lacks %q:\n%s", word, o.stdout)
		}
	}
}

func tellsOfTheStranger(data []byte) bool {
	hash := pack.HashKey(stranger)
	return bytes.Contains(data, hash[:]) || bytes.Contains(data, []byte(stranger)) || bytes.Contains(data, []byte(strangersOrder))
}

// A callClass says why a call tells a scoped key nothing of another hospital's patient, once outlines are off.
type callClass int

const (
	noPatients    callClass = iota + 1 // its answer has no key of an entry, and no hash of one
	ownEntries                         // only entries that the caller's hospital has sent
	owedEntries                        // only entries that the hospital is owed
	recorded                           // anything else is limited, and goes in the record of access
	refusedScoped                      // a scoped key is refused
)

// callClasses has every call of the API. Before you add one, make sure that its class is true, and give it requests in requestsFor.
var callClasses = map[string]callClass{
	"Append": ownEntries, "AppendBatch": ownEntries, "AppendStream": ownEntries, "LastSequence": ownEntries, "Trace": ownEntries,
	"Read": owedEntries, "ReadPage": owedEntries, "Receipt": owedEntries, "Feed": owedEntries, "CopyCharts": owedEntries, "Disclosures": owedEntries,
	"Lookup":  recorded,
	"Entries": refusedScoped, "CopyIndex": refusedScoped, "IndexBucket": refusedScoped, "CopyPatients": refusedScoped,

	"CompareFeeds": noPatients, "Gaps": noPatients, "Head": noPatients, "Report": noPatients, "Lineage": noPatients, "Evidence": noPatients,
	"Members": noPatients, "Status": noPatients, "Submit": noPatients, "SubmitOwnDrain": noPatients, "Vouch": noPatients, "ShutOut": noPatients,
	"Actions": noPatients, "Linkers": noPatients, "OutlineReaders": noPatients,
	"KeepRecords": noPatients, "FlushRecords": noPatients, "ImportRecords": noPatients, "ExchangeCertificates": noPatients,
}

// requestsFor returns those of a call's requests that reach furthest. Every call is also sent an empty one.
func requestsFor(call string, head *ledger.Header) []proto.Message {
	tip := head.Hash()
	switch call {
	case "Read", "ReadPage":
		var all []proto.Message
		for form := range 8 {
			for _, filter := range []*api.Filter{{}, {Key: stranger}, {Origin: "hospital-01"}} {
				all = append(all, &api.ReadRequest{From: 1, Spans: true, Outlined: filter, Witnessed: form&1 > 0, OrUnlisted: form&2 > 0, Whole: form&4 > 0})
			}
		}
		return append(all, &api.ReadRequest{Spans: true}, &api.ReadRequest{Spans: true, Selections: true}, &api.ReadRequest{Key: stranger})
	case "Receipt":
		return []proto.Message{&api.ReceiptRequest{Position: 1}, &api.ReceiptRequest{Position: 2}}
	case "Lookup":
		return []proto.Message{&api.LookupRequest{Key: stranger, Links: true, Selections: true}, &api.LookupRequest{Key: "ann", From: 2}}
	case "Disclosures":
		return []proto.Message{&api.DisclosuresRequest{Key: stranger}, &api.DisclosuresRequest{Key: "ann"}}
	case "CopyPatients":
		return []proto.Message{&api.CopyPatientsRequest{Height: uint64(head.Height), Tip: tip[:]}}
	case "CopyIndex":
		return []proto.Message{&api.CopyIndexRequest{Height: uint64(head.Height), Tip: tip[:], Until: uint64(head.End())}}
	case "CopyCharts":
		return []proto.Message{&api.CopyChartsRequest{Low: 1, High: uint64(head.Height), Tip: uint64(head.Height)}}
	}
	return nil
}

// everyCall lists the calls of every service in the API's schema.
func everyCall() (calls []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("kestrel.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				calls = append(calls, file.Services().Get(i).Methods().Get(j))
			}
		}
		return true
	})
	return calls
}

// rawCaller returns a function that makes any call with a folder's key, and gives the bytes of the answer. It reads a stream for a second at most.
func (c scopedCluster) rawCaller(dir, node string) func(protoreflect.MethodDescriptor, proto.Message) (status int, answer []byte) {
	credentials, err := enrol.Load(enrol.Files{
		Root: filepath.Join(dir, "root.pem"), Certificate: filepath.Join(dir, "certificate.pem"), Key: filepath.Join(dir, "key.pem"),
	})
	check(c.t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS(), DisableCompression: true}}
	c.t.Cleanup(web.CloseIdleConnections)
	n, err := c.Node(node)
	check(c.t, err)
	return func(call protoreflect.MethodDescriptor, request proto.Message) (int, []byte) {
		body, err := proto.Marshal(request)
		check(c.t, err)
		form := "application/proto"
		if call.IsStreamingServer() {
			form, body = "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		}
		ctx, cancel := context.WithCancel(deadline(c.t))
		defer cancel()
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, n.ClientURL+"/"+string(call.Parent().FullName())+"/"+string(call.Name()), bytes.NewReader(body))
		check(c.t, err)
		r.Header.Set("Content-Type", form)
		res, err := web.Do(r)
		check(c.t, err)
		defer res.Body.Close()
		if call.Name() == "Feed" {
			defer time.AfterFunc(time.Second, cancel).Stop()
		}
		answer, _ := io.ReadAll(res.Body) // a feed has no end
		return res.StatusCode, answer
	}
}

func TestWithOutlinesOffNoCallTellsAScopedKeyOfAStranger(t *testing.T) {
	t.Parallel()
	c := startWithAStranger(t, dev.Options{Replicas: 1, Light: true})
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	res, err := c.callN1(c.ProfilePath()).Head(deadline(t), &api.HeadRequest{Fresh: true})
	check(t, err)
	var head ledger.Commit
	check(t, ledger.Unmarshal(res.Commit, &head))
	reader, node := filepath.Dir(c.scoped.Profile), filepath.Join(filepath.Dir(c.ProfilePath()), c.scoped.Node)
	sibling := c.enrol("sibling", "writer,reader,operator,auditor,monitor,scoped") // of the hospital of n1, and owed the stranger's entries

	// The search must be able to find a leak.
	for _, call := range everyCall() {
		if from := map[protoreflect.Name]string{"ReadPage": reader, "Read": reader, "CopyPatients": node}[call.Name()]; from != "" {
			ask := c.rawCaller(from, "n1")
			await(t, string(call.Name())+" tells of the stranger while outlines are on", func() bool {
				_, answer := ask(call, requestsFor(string(call.Name()), &head.Proposals[0].Header)[0])
				return tellsOfTheStranger(answer)
			})
		}
	}

	c.turnOutlinesOff("n1", "n4")
	for _, at := range []string{"n1", "n4", c.scoped.Node} {
		for _, from := range []string{reader, node, sibling} {
			ask := c.rawCaller(from, at)
			for _, call := range everyCall() {
				name := string(call.Name())
				if callClasses[name] == 0 {
					t.Fatalf("the call %s has no class: say in callClasses why it tells a scoped key nothing of another hospital's patients", name)
				} else if from == sibling && callClasses[name] != noPatients {
					continue
				}
				for _, request := range append(requestsFor(name, &head.Proposals[0].Header), nil) {
					status, answer := ask(call, request)
					if tellsOfTheStranger(answer) {
						t.Errorf("%s at %s tells %s of the stranger, when asked %v", name, at, filepath.Base(from), request)
					}
					if callClasses[name] == refusedScoped && from == node && at != c.scoped.Node && !bytes.Contains(answer, []byte("run it as a light node")) {
						t.Errorf("%s at %s gives a scoped node %d: %q", name, at, status, answer)
					}
				}
			}
		}
	}
}

func TestTwoHospitalsTurnOutlinesOffOnceNoProgramAsksForThem(t *testing.T) {
	t.Parallel()
	c := startWithAStranger(t, dev.Options{})
	second, err := c.OperatorFor("hospital-02")
	check(t, err)
	c.runScoped("", "read --fresh --raw").exits(0).prints("order\ncancellation\n")
	c.run("", "outlines").says("Outlines are on", "must become light nodes: "+c.scoped.Node)
	c.run("", "outlines off").says("Not yet changed")
	c.run("", "status").says("hospital-01 has asked to turn outlines off")
	c.run("", "outlines keep").exits(0)

	// This is how a program of an earlier release reads.
	n1, old := c.callN1(c.scoped.Profile), &api.ReadRequest{Spans: true, Follow: true, Outlined: new(api.Filter)}
	stream, err := n1.Read(deadline(t), old)
	check(t, err)
	defer stream.Close()
	for stream.Receive() && len(stream.Msg().Span) == 0 { //nolint:revive // until outlines come
	}
	check(t, stream.Err())
	c.run("", "outlines off").exits(cli.ExitFailed, c.scoped.Hospital+"/"+c.scoped.Hospital+".scoped asked for outlines, at n1", "--anyway")
	kestrel(t, "", "outlines", "off", "--anyway", "--profile", second, "--timeout", "1m").says("Not yet changed")
	c.run("", "outlines off --anyway").says("Outlines are off")
	c.run("", "outlines keep").exits(cli.ExitUsage, "for good")

	c.run("later\n", "append --key ann").exits(0)
	for stream.Receive() {
		if len(stream.Msg().GetProved().GetEntries()) > 0 && stream.Msg().Next > 5 {
			t.Fatal("an open stream was sent the outline of a later block")
		}
	}
	_, again := n1.ReadPage(deadline(t), old)
	for _, err := range []error{stream.Err(), again} {
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("a read of outlines ends with %v", err)
		}
	}
	c.runScoped("", "read --fresh --raw").exits(0).prints("order\ncancellation\nlater\n")
}

// readWhole returns the payloads that a read yields, and the position that it finds outside the scope, or -1.
func (c scopedCluster) readWhole(node string, query client.Query) (got string, outside int) {
	profile, err := client.LoadProfile(c.scoped.Profile)
	check(c.t, err)
	conn, err := client.Dial(deadline(c.t), profile, client.Options{Node: node, Timeout: time.Minute})
	check(c.t, err)
	defer conn.Close()
	query.Whole, query.Fresh = true, true
	for e, err := range conn.Read(deadline(c.t), query) {
		if refused, ok := errors.AsType[*client.ScopeError](err); ok {
			return got, int(refused.Position)
		}
		check(c.t, err)
		got += string(e.Payload) + " "
	}
	return got, -1
}

func TestAScopedKeyReadsEverywhereWithOutlinesOff(t *testing.T) {
	t.Parallel()
	c := startWithAStranger(t, dev.Options{Light: true})
	gateway, err := c.AddGateway(deadline(t))
	check(t, err)
	c.turnOutlinesOff("n1", "n2", "n3")
	reads := func(node string) {
		where := only(node != "", " --node "+node)
		c.runScoped("", "read --fresh --raw"+where).exits(0).prints("order\ncancellation\n")
		c.runScoped("", "read --fresh --raw --key ann"+where).exits(0).prints("order\ncancellation\n")
		c.runScoped("", "read --fresh --raw --key "+stranger+where).exits(0).prints("")
		c.runScoped("", "read --raw --hospital hospital-01 --follow --limit 1"+where).exits(0).prints("cancellation\n")
		for _, query := range []client.Query{{Key: "ann", From: 1}, {From: 2, Before: 4}} {
			if got, outside := c.readWhole(node, query); got != "order cancellation " || outside >= 0 {
				t.Errorf("at %q, %+v gives %q, and finds position %d outside the scope", node, query, got, outside)
			}
		}
		if got, outside := c.readWhole(node, client.Query{Origin: c.scoped.Hospital}); got != "order " || outside >= 0 {
			t.Errorf("at %q, the hospital's own entries are %q, and position %d is outside the scope", node, got, outside)
		}
		for want, query := range map[int]client.Query{0: {Key: "ann"}, 1: {Key: stranger, Before: 3}, 4: {From: 2}} {
			if _, outside := c.readWhole(node, query); outside != want {
				t.Errorf("at %q, %+v finds position %d outside the scope, want %d", node, query, outside, want)
			}
		}
	}
	for _, node := range []string{"", c.scoped.Node, "n2", gateway.Name} {
		reads(node)
	}
	c.awaitDisclosure(stranger, "the read that told of an entry", func(d admin.Disclosure) bool {
		return d.Hospital == c.scoped.Hospital && d.Kind == admin.DisclosedByLookup
	})
	check(t, errors.Join(c.Stop(c.scoped.Node), c.Stop("n1")))
	reads("")
}

func TestConsumerAndBridgesWithOutlinesOff(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	c.turnOutlinesOff("n1", "n2", "n3")
	check(t, c.Stop(c.scoped.Node)) // the tests of light nodes cover the reads that it answers
	consumeAndBridge(t, c)
}

func TestOutlinesStayOffThroughARestoreThatGivesUpTheCommand(t *testing.T) {
	t.Parallel()
	c := startWithAStranger(t, dev.Options{Light: true})
	dir, here := filepath.Dir(c.ProfilePath()), " --node "+c.scoped.Node
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	check(t, c.Down())
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	up := func() {
		_, err := dev.Up(deadline(t), dev.Options{Dir: dir, DieWithParent: true})
		check(t, err)
	}
	up()
	c.run(strings.Repeat("lost", 1<<16)+"\n", "append --key ann").exits(0)
	c.turnOutlinesOff("n1", "n2", "n3")
	c.runScoped("", "read --fresh --raw"+here).says("cancellation\nlost")
	check(t, c.Down())
	for _, name := range []string{"n1", "n2", "n3"} { // the later blocks lose their entries, so the era ends before them
		packs := filepath.Join(name, "data", "packs")
		check(t, errors.Join(os.RemoveAll(filepath.Join(dir, packs)), os.CopyFS(filepath.Join(dir, packs), os.DirFS(filepath.Join(backup, packs)))))
	}
	kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", dir).says("Outlines are off")
	up()

	c.run("after\n", "append --key ann").exits(0).prints("5\n")
	c.run("", "outlines").says("Outlines are off")
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	for _, where := range []string{here, ""} {
		c.runScoped("", "read --fresh --raw"+where).exits(0).prints("order\ncancellation\nafter\n")
	}
	check(t, c.Down())
	hash := pack.HashKey(stranger)
	files, _ := filepath.Glob(filepath.Join(dir, "consortium", "scoped-recovery-*"))
	if leaks := append(filesWith(t, filepath.Join(dir, c.scoped.Node), string(hash[:])), files...); len(leaks) > 0 {
		t.Errorf("the scoped hospital is given %v", leaks)
	}
	kestrel(t, "", "node", "recover", "--config", filepath.Join(dir, c.scoped.Node, "node.toml"), filepath.Join(dir, "consortium", "recovery-1")).
		exits(cli.ExitUsage, "takes no recovery")
}

func TestALogThatIsFoundedWithOutlinesOffNeverGivesOne(t *testing.T) {
	t.Parallel()
	c := startWithAStranger(t, dev.Options{OutlinesOff: true})
	c.run("", "outlines").says("Outlines are off")
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node)) // it was set up as a replica
	c.runScoped("", "read --fresh --raw --node "+c.scoped.Node).exits(0).prints("order\ncancellation\n")
	check(t, c.Down())
	hash := pack.HashKey(stranger)
	if leaks := filesWith(t, filepath.Join(filepath.Dir(c.ProfilePath()), c.scoped.Node), string(hash[:])); len(leaks) > 0 {
		t.Errorf("the scoped node has %v", leaks)
	}
}
