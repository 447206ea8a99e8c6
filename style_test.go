package kestrel_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// notProduct matches tests, their helpers and the lab.
var notProduct = regexp.MustCompile(`_test\.go$|(^|/)(lab|kestrel-lab|compare|outside|examples|testdata|\w+test)/`)

// A reader skims the header of an if or a switch for its condition, and misses work that is done there.
func TestNoHeaderHidesASideEffect(t *testing.T) {
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || notProduct.MatchString(filepath.ToSlash(path)) {
			return err
		}
		source := token.NewFileSet()
		file, err := parser.ParseFile(source, path, nil, parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for _, at := range hiddenEffects(file) {
			t.Errorf("%s: move the statement in this header to a line of its own", source.Position(at))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestHiddenEffectsAreFound(t *testing.T) {
	for header, want := range map[string]int{
		"if x := f(); x > 0":            0,
		"if s.x, err = f(); err != nil": 0,
		"if f(); x > 0":                 1,
		"if x++; x > 0":                 1,
		"if s.x = f(); s.x > 0":         1,
		"if s.x = err; err != nil":      1,
		"switch x = f(); x":             1,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; func _() { "+header+" {} }", 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(hiddenEffects(file)); got != want {
			t.Errorf("%s: found %d effects, want %d", header, got, want)
		}
	}
}

// hiddenEffects finds the headers that do more than declare variables, or check a call's err or ok.
func hiddenEffects(file *ast.File) (found []token.Pos) {
	for node := range ast.Preorder(file) {
		var first ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			first = node.Init
		case *ast.SwitchStmt:
			first = node.Init
		}
		if first != nil && !declaresOrChecks(first) {
			found = append(found, first.Pos())
		}
	}
	return found
}

func declaresOrChecks(statement ast.Stmt) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok {
		return false
	}
	_, isCall := assignment.Rhs[0].(*ast.CallExpr)
	last := types.ExprString(assignment.Lhs[len(assignment.Lhs)-1])
	return assignment.Tok == token.DEFINE || isCall && (last == "err" || last == "ok")
}
