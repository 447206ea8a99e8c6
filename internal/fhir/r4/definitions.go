package r4

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
)

// elementsText is made by generate.cjs. Each type's name is followed by a line for each of its elements,
// which has a tab, the name, the type, the cardinality, the choice that it is one of or "-", and the codes that it is bound to.
//
//go:embed elements.txt
var elementsText string

// A structure is a resource or a complex type.
type structure struct {
	isResource bool
	elements   map[string]*element
	required   []string // choices
}

type element struct {
	typeName string
	repeats  bool
	choice   string // such as medication[x], or else its own name
	codes    []string
}

var structures = sync.OnceValue(func() map[string]*structure {
	all := map[string]*structure{}
	var s *structure
	for line := range strings.Lines(elementsText) {
		words := strings.Fields(line)
		name := words[0]
		if line[0] != '\t' {
			s = &structure{isResource: len(words) > 1, elements: map[string]*element{}}
			all[name] = s
			continue
		}
		cardinality := words[2]
		e := &element{typeName: words[1], repeats: strings.HasSuffix(cardinality, "*"), choice: words[3], codes: words[4:]}
		if e.choice == "-" {
			e.choice = name
		}
		s.elements[name] = e
		if primitives[e.typeName] != nil { // a primitive's extensions stand beside it
			s.elements["_"+name] = &element{typeName: "Element", repeats: e.repeats, choice: e.choice}
		}
		if strings.HasPrefix(cardinality, "1") && !slices.Contains(s.required, e.choice) {
			s.required = append(s.required, e.choice)
		}
	}
	return all
})
