// Package mutate shows that the tests bite. It takes one check or one statement at a time out
// of the code that safety rests on, and requires that a test then fails. The edits reach the
// compiler as an overlay, so the tree is not touched. It is for the lab, and is never shipped.
package mutate

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/lab/faults/plant"
)

// testTimeout ends a mutant that hangs, which counts as noticed.
const testTimeout = "2m"

// A Target is code to mutate, and the tests that must notice.
type Target struct {
	Name  string
	files []string // patterns, from the root of the tree
	only  []string // if set, the only functions to mutate
	kind  func(*mutator, ast.Node)
	tests []string // arguments of go test
}

// A Mutant is the code with one thing taken out.
type Mutant struct {
	Place   string `json:"place"` // file and line
	Func    string `json:"func"`
	Removed string `json:"removed"`
	// Excuse says why no test can notice, if that is known.
	Excuse string `json:"excuse,omitempty"`

	edit  plant.Edit
	tests []string
}

// Mutants lists the target's mutants. The working folder must be inside the source tree.
func (t Target) Mutants(ctx context.Context) (mutants []Mutant, _ error) {
	root, err := plant.Root(ctx)
	if err != nil {
		return nil, err
	}
	for _, pattern := range t.files {
		paths, err := filepath.Glob(filepath.Join(root, pattern))
		if len(paths) == 0 {
			return nil, fmt.Errorf("no file matches %s: %w", pattern, err)
		}
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			found, err := t.mutantsOf(root, strings.TrimPrefix(path, root+"/"))
			if err != nil {
				return nil, err
			}
			mutants = append(mutants, found...)
		}
	}
	return mutants, nil
}

func (t Target) mutantsOf(root, path string) ([]Mutant, error) {
	source, err := os.ReadFile(filepath.Join(root, path))
	if err != nil {
		return nil, err
	}
	m := &mutator{path: path, source: string(source), positions: token.NewFileSet(), tests: t.tests}
	file, err := parser.ParseFile(m.positions, path, source, 0)
	if err != nil {
		return nil, err
	}
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && (t.only == nil || slices.Contains(t.only, f.Name.Name)) {
			m.function = f.Name.Name
			ast.Inspect(f, func(n ast.Node) bool { t.kind(m, n); return true })
		}
	}
	return m.mutants, nil
}

// Check requires that the target's tests pass with nothing taken out.
func (t Target) Check(ctx context.Context) error { return plant.Go(ctx, nil, "test", t.tests...) }

// Noticed reports whether a test fails with the mutant. It returns an error if the mutant does not compile.
func (m *Mutant) Noticed(ctx context.Context) (bool, error) {
	err := plant.Go(ctx, []plant.Edit{m.edit}, "test", append([]string{"-vet=off", "-failfast", "-timeout", testTimeout}, m.tests...)...)
	switch {
	case err == nil:
		return false, nil
	case ctx.Err() != nil, strings.Contains(err.Error(), "[build failed]"), !strings.Contains(err.Error(), "FAIL"):
		return false, fmt.Errorf("%s: %w", m.Place, err)
	}
	return true, nil
}

// A mutator collects the mutants of one file. Each keeps the text that it takes out, behind a
// condition that is never true, so that no variable or import goes unused.
type mutator struct {
	path, source, function string
	positions              *token.FileSet
	tests                  []string
	skip                   ast.Node
	mutants                []Mutant
}

func (m *mutator) replace(n ast.Node, format string) {
	from, to := m.positions.Position(n.Pos()), m.positions.Position(n.End())
	text := m.source[from.Offset:to.Offset]
	removed := strings.Join(strings.Fields(text), " ")
	m.mutants = append(m.mutants, Mutant{
		Place: fmt.Sprintf("%s:%d", m.path, from.Line), Func: m.function, Removed: removed, Excuse: excuseFor(m.function, removed), tests: m.tests,
		edit: plant.Edit{File: m.path, Old: m.source, New: m.source[:from.Offset] + fmt.Sprintf(format, text) + m.source[to.Offset:]},
	})
}

// everything takes out each call and assignment that is a statement, and each term of each condition.
func everything(m *mutator, node ast.Node) {
	var statements []ast.Stmt
	switch n := node.(type) {
	case *ast.BlockStmt:
		statements = n.List
	case *ast.CaseClause:
		statements = n.Body
		for _, condition := range n.List {
			m.terms(condition, token.LOR)
		}
	case *ast.IfStmt:
		m.terms(n.Cond, token.LOR)
	case *ast.ReturnStmt:
		for _, result := range n.Results {
			if b, ok := result.(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
				m.terms(b, b.Op)
			}
		}
	}
	for _, statement := range statements {
		assignment, assigns := statement.(*ast.AssignStmt)
		if _, calls := statement.(*ast.ExprStmt); calls || assigns && assignment.Tok != token.DEFINE {
			m.replace(statement, "if false { %s }")
		}
	}
}

// terms takes out each term of a condition: one of several alternatives becomes false, and one of several requirements true.
func (m *mutator) terms(condition ast.Expr, within token.Token) {
	if b, ok := ast.Unparen(condition).(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
		m.terms(b.X, b.Op)
		m.terms(b.Y, b.Op)
	} else if within == token.LAND {
		m.replace(condition, "(true || (%s))")
	} else {
		m.replace(condition, "(false && (%s))")
	}
}

// syncs takes out each call that syncs a file or a folder, and returns only an error.
func syncs(m *mutator, node ast.Node) {
	if assignment, ok := node.(*ast.AssignStmt); ok && len(assignment.Lhs) > len(assignment.Rhs) {
		m.skip = assignment.Rhs[0]
	}
	if call, ok := node.(*ast.CallExpr); ok && node != m.skip {
		if method, ok := call.Fun.(*ast.SelectorExpr); ok && slices.Contains([]string{"Sync", "SyncDir", "Fdatasync", "sync", "syncPath"}, method.Sel.Name) {
			m.replace(call, "func() error { if false { return %s }; return nil }()")
		}
	}
}
