package api_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

// Off, so that the test checks the files and does not rewrite them: turn it on after a change that is meant. It has no gain to measure. No journal entry
// names it.
var update = flag.Bool("update", false, "write the API reference")

const (
	schemaPath    = "../../proto/kestrel/v1/kestrel.proto"
	referencePath = "../../docs/reference/api-reference.md"

	referenceHead = `# API reference

Generated from [the schema](../../proto/kestrel/v1/kestrel.proto) by ` + "`go generate ./internal/api`" + `. [api.md](../use/api.md) shows it in use.
In JSON, bytes are in base64, 64-bit numbers come back as strings, and enumerations as their names.
The calls that only nodes make are in the schema alone.
`
)

var (
	openingLine = regexp.MustCompile(`^(service|message|enum) (\w+) \{(\})?$`)
	callLine    = regexp.MustCompile(`^rpc (\w+)\((.*)\) returns \((.*)\);$`)
	fieldLine   = regexp.MustCompile(`^(.*?) ?(\w+) = \d+;$`)
	typeName    = regexp.MustCompile(`\b[A-Z]\w+`)

	// A call's comment ends with who may make it.
	nodesOnly = regexp.MustCompile(`\. A (scoped )?node( of the same hospital)?\.$`)
)

func TestReferenceIsUpToDate(t *testing.T) {
	schema, err := os.ReadFile(schemaPath)
	if err != nil {
		t.Fatal(err)
	}
	want := reference(t, string(schema))
	if *update {
		if err := os.WriteFile(referencePath, []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(referencePath); err != nil || string(got) != want {
		t.Errorf("%s is out of date (%v): run go test ./internal/api -update", referencePath, err)
	}
}

// reference reads the schema as text, because the generated code has lost its comments.
func reference(t *testing.T, schema string) string {
	linked := func(types string) string {
		return typeName.ReplaceAllStringFunc(types, func(name string) string { return fmt.Sprintf("[%s](#%s)", name, strings.ToLower(name)) })
	}
	heads := map[string]string{
		"service": "| POST to | Request | Response | |\n|---|---|---|---|\n",
		"message": "| Field | Type | |\n|---|---|---|\n",
		"enum":    "| Value | |\n|---|---|\n",
	}
	text, omitted, comment, name := referenceHead, "", "", ""
	for line := range strings.Lines(schema) {
		line = strings.TrimSpace(line)
		if more, ok := strings.CutPrefix(line, "//"); ok {
			comment = strings.TrimSpace(comment + more)
			continue
		}
		switch opening, call, field := openingLine.FindStringSubmatch(line), callLine.FindStringSubmatch(line), fieldLine.FindStringSubmatch(line); {
		case opening != nil && opening[3] != "":
			text += fmt.Sprintf("\n### %s\n\n%s\n", opening[2], strings.TrimSpace(comment+" It has no fields."))
		case opening != nil:
			name = opening[2]
			text += fmt.Sprintf("\n### %s\n\n%s", name, strings.TrimLeft(comment+"\n\n"+heads[opening[1]], "\n"))
		case call != nil && nodesOnly.MatchString(comment):
			omitted += linked(call[2]) + linked(call[3])
		case call != nil:
			text += fmt.Sprintf("| `/kestrel.v1.%s/%s` | %s | %s | %s |\n", name, call[1], linked(call[2]), linked(call[3]), comment)
		case field != nil && field[1] == "":
			text += fmt.Sprintf("| `%s` | %s |\n", field[2], comment)
		case field != nil:
			text += fmt.Sprintf("| `%s` | %s | %s |\n", field[2], linked(field[1]), comment)
		case name != "" && line != "" && line != "}" && !strings.HasPrefix(line, "reserved "):
			t.Errorf("the reference would leave out: %s", line)
		}
		comment = ""
	}
	return withoutTypesOf(omitted, text)
}

// withoutTypesOf removes from text the section of each type that only the omitted text links to, directly or through another such type.
func withoutTypesOf(omitted, text string) string {
	const heading = "\n### "
	for _, section := range strings.Split(text, heading)[1:] {
		name, _, _ := strings.Cut(section, "\n")
		link := "[" + name + "]"
		if strings.Contains(omitted, link) && !strings.Contains(text, link) {
			return withoutTypesOf(omitted+section, strings.Replace(text, heading+section, "", 1))
		}
	}
	return text
}
