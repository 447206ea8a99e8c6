package ledger_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Off, so that the test checks the files and does not rewrite them: turn it on after a change that is meant. It has no gain to measure. No journal entry
// names it.
var update = flag.Bool("update", false, "rewrite the test vectors, which is a change of format")

const vectorDir = "../testdata/vectors"

// A vector is one line of cases.jsonl. docs/reference/formats.md describes the fields.
type vector struct {
	File     string           `json:"file"`
	Genesis  string           `json:"genesis"`
	Valid    bool             `json:"valid"`
	Position *ledger.Position `json:"position,omitempty"`
	Named    []named          `json:"named,omitempty"`
	Reason   string           `json:"reason,omitempty"`
}

type named struct {
	Node    string         `json:"node"`
	Offence ledger.Offence `json:"offence"`
}

// judge works out a vector's verdict from its files alone.
func judge(t *testing.T, v vector, files map[string][]byte) vector {
	genesis, err := ledger.ParseGenesis(files[v.Genesis])
	if err != nil {
		t.Fatal(err)
	}
	var receipt ledger.Receipt
	var verdict ledger.Verdict
	file := files[v.File]
	if filepath.Dir(v.File) == "receipts" {
		if err = verifyReceipt(genesis, file); err == nil {
			err, v.Position = json.Unmarshal(file, &receipt), &receipt.Position
		}
	} else if filepath.Dir(v.File) == "refusals" {
		err = verifyRefusal(genesis, file)
	} else if err = verifyProof(ledger.NewLineage(genesis), file); err == nil {
		err = json.Unmarshal(file, &verdict)
	}
	for _, p := range verdict {
		for _, e := range p.Accused {
			v.Named = append(v.Named, named{e.Name, p.Offence})
		}
	}
	if v.Valid = err == nil; !v.Valid {
		v.Reason = err.Error()
	}
	return v
}

// respellings are faults of a file's text, each in a file that is otherwise valid.
var respellings = []struct{ name, of, old, with string }{
	{"receipts/json-other-format", "receipts/plain", "receipt-2", "receipt-1"},
	{"receipts/json-unknown-field", "receipts/plain", `{"format"`, `{"note":"","format"`},
	{"receipts/json-second-payload", "receipts/plain", `"payload":`, `"payload":"eA==","Payload":`},
	{"receipts/json-loose-base64", "receipts/plain", `"ZA=="`, `"ZB=="`},
	{"receipts/json-fraction", "receipts/plain", `"position":3`, `"position":3.0`},
	{"receipts/json-empty-key", "receipts/plain", `"payload":`, `"key":"","payload":`},
	{"receipts/json-null-path", "receipts/key-and-condition", `"path":[]`, `"path":null`},
	{"receipts/json-loose-mark", "receipts/key-and-condition", `"unchanged_since":"3"`, `"unchanged_since":"0:3"`},
	{"refusals/json-as-receipt", "refusals/conflict", "refusal-2", "receipt-2"},
	{"proofs/json-unknown-field", "proofs/double-vote-one-height", `"role"`, `"note":"","role"`},
	{"proofs/json-other-role", "proofs/double-vote-one-height", `"node"`, `"operator"`},
}

func vectorFiles(t *testing.T) map[string][]byte {
	l, files := longLog(), map[string][]byte{}
	for name, genesis := range map[string]*ledger.Genesis{"genesis.json": l.Genesis, "other-genesis.json": ledgertest.NewAt(ledger.FirstProtocol, 1, 3, 2).Genesis} {
		files[name], _ = json.MarshalIndent(genesis, "", "  ")
	}
	add := func(name string, file []byte, fault string, genesis *ledger.Genesis) {
		v := vector{File: name + ".json", Genesis: "genesis.json"}
		if genesis.ID() != l.ID {
			v.Genesis = "other-genesis.json"
		}
		files[v.File] = file
		if v = judge(t, v, files); v.Valid != (fault == "") {
			t.Errorf("%s: valid is %v", name, v.Valid)
		}
		files["cases.jsonl"] = append(append(files["cases.jsonl"], toJSON(t, v)...), '\n')
	}
	for _, c := range slices.Concat(receiptCases(), charterCases(), anchorCases(), eraCases()) {
		add("receipts/"+c.name, toJSON(t, c.receipt), c.fault, c.genesis)
	}
	for _, c := range refusalCases() {
		add("refusals/"+c.name, toJSON(t, c.refusal), c.fault, l.Genesis)
	}
	proofs := append(proofCases(), eraProofCases()...)
	for _, c := range proofs {
		add("proofs/"+c.name, toJSON(t, ledger.Verdict{c.proof}), c.fault, l.Genesis)
	}
	add("proofs/none", toJSON(t, ledger.Verdict{}), "empty", l.Genesis)
	add("proofs/two", toJSON(t, ledger.Verdict{proofs[0].proof, doubleVote(l)}), "", l.Genesis)
	add("proofs/one-bad-of-two", toJSON(t, ledger.Verdict{doubleVote(l), proofs[4].proof}), honest, l.Genesis)
	for _, r := range respellings {
		add(r.name, bytes.Replace(files[r.of+".json"], []byte(r.old), []byte(r.with), 1), "text", l.Genesis)
	}
	// A careless parser reads U+FFFD for both of these, which is what this name has.
	odd := l.Enrol(ledger.RoleNode, "n\ufffd\U0001f985\\ud800")
	lie := func(hash byte) *ledger.Statement {
		return new(l.Sign(odd.Seat, vote(court{l}.tip(5, 7, hash))))
	}
	oddProof := toJSON(t, ledger.Verdict{ledger.ProveLie(odd.Enrolment, lie(1), lie(2))})
	add("proofs/json-escapes", []byte(strings.NewReplacer("\ufffd", `\uFFFD`, "\U0001f985", `\ud83e\uDD85`).Replace(string(oddProof))), "", l.Genesis)
	add("proofs/json-not-utf8", bytes.Replace(oddProof, []byte("\ufffd"), []byte{0xff}, 1), "text", l.Genesis)
	add("proofs/json-half-surrogate", bytes.Replace(oddProof, []byte("\ufffd"), []byte(`\ud800`), 1), "text", l.Genesis)
	files["messages.json"], _ = json.MarshalIndent(messages(l), "", "  ")
	for _, r := range []audit.Record{{Charter: l.Charters[0]}, {Charter: l.Charters[1]}, {Commit: l.Commit(1, 4)}} {
		files["sample.evidence"] = audit.AppendRecord(files["sample.evidence"], r)
	}
	return files
}

// messages gives, in hex, the steps at which another implementation is likeliest to stumble.
func messages(l *ledgertest.Log) map[string]string {
	head, charter, entry := l.Head(), l.Charters[1], ledger.Marshal(&l.Receipt(3).Entry)
	leaf, group, header, hash := ledger.LeafHash(entry), charter.Acceptors.Hash(), head.Hash(), charter.Hash()
	values := map[string][]byte{
		"genesis encoded": ledger.Marshal(l.Genesis), "genesis hash": l.ID[:], "entry encoded": entry, "entry leaf hash": leaf[:],
		"group encoded": ledger.Marshal(&charter.Acceptors), "group hash": group[:],
		"header encoded": ledger.Marshal(&head.Header), "header hash": header[:], "charter hash": hash[:],
	}
	placement := l.Receipt(3).Pack
	id := placement.ID()
	values["pack header encoded"], values["pack id"], values["placement encoded"] = ledger.Marshal(&placement.PackHeader), id[:], ledger.Marshal(placement)
	certificate, next := l.Certificate(4), byStops(l)
	for _, s := range []ledger.Statement{
		head.Statement(), certificate.Statements()[0], next.Promises[0].Statements[0], charter.Yields[0], charter.Matches.Statements[0],
		next.Stops[0].Statements[0], l.Sign(l.Seat(0), ledger.Statement{Kind: ledger.KindReady, Round: next.Round}),
	} {
		values[s.Kind.String()+" encoded"], values[s.Kind.String()+" message"] = ledger.Marshal(&s), s.Message(l.ID)
	}
	text := map[string]string{}
	for name, value := range values {
		text[name] = hex.EncodeToString(value)
	}
	return text
}

func TestVectorsArePinned(t *testing.T) {
	for name, want := range vectorFiles(t) {
		path := filepath.Join(vectorDir, name)
		if *update {
			wantFault(t, name, os.MkdirAll(filepath.Dir(path), 0o755), "")
			wantFault(t, name, os.WriteFile(path, want, 0o644), "")
		}
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s is not what the code now writes (%v). If that is meant, change docs/reference/formats.md and run with -update", name, err)
		}
	}
}
