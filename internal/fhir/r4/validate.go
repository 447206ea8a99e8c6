package r4

import (
	"fmt"
	"slices"
	"strings"
)

// A Fault is one way in which a resource breaks the standard. It quotes no value.
type Fault struct {
	Path string // in FHIRPath, such as MedicationRequest.note[0].text
	Rule string // reads on from the path
}

func faultf(format string, args ...any) *Fault { return &Fault{Rule: fmt.Sprintf(format, args...)} }

func (f *Fault) within(step string) *Fault {
	f.Path = step + f.Path
	return f
}

// Validate returns a fault of the resource, if it has any in its elements' names, types, cardinalities or required codes.
// It does not check profiles, terminologies, or invariants other than those of extensions and narratives.
func Validate(resource Object) *Fault { return validate(resource, false) }

// ValidateStored is [Validate] for a resource that is in the log. It passes what a bridge of any release has taken, which must stay in sight:
// a comparator in a SimpleQuantity, the year 0000, and any blanks inside a code.
func ValidateStored(resource Object) *Fault { return validate(resource, true) }

// ValidateMember is [Validate] for one member of a resource that passes [ValidateStored].
func ValidateMember(resource Object, name string) *Fault {
	kind := resource.Text("resourceType")
	e := structures()[kind].elements[name]
	if e == nil { // the resourceType
		return nil
	}
	if fault := e.checkMember(resource, name, false); fault != nil {
		return fault.within(kind)
	}
	return nil
}

func validate(resource Object, stored bool) *Fault {
	if fault := checkResource(resource, stored); fault != nil {
		return fault.within(resource.Text("resourceType"))
	}
	return nil
}

func checkResource(resource Object, stored bool) *Fault {
	s := structures()[resource.Text("resourceType")]
	if s == nil || !s.isResource {
		return faultf("has no resourceType that the bridge knows: refer to the resource instead of containing it")
	}
	return s.check(resource, stored)
}

func (s *structure) check(object Object, stored bool) *Fault {
	chosen := make(map[string]string, len(object))
	for name := range object {
		if s.isResource && name == "resourceType" {
			continue
		}
		e := s.elements[name]
		if e == nil {
			return faultf("has no element %.64q in FHIR R4", name)
		}
		plain := strings.TrimPrefix(name, "_")
		if other := chosen[e.choice]; other != "" && other != plain {
			return faultf("must have only one %s", e.choice)
		}
		chosen[e.choice] = plain
		if fault := e.checkMember(object, name, stored); fault != nil {
			return fault
		}
	}
	for _, choice := range s.required {
		if chosen[choice] == "" {
			return faultf("must have %s", choice)
		}
	}
	return nil
}

func (e *element) checkMember(object Object, name string, stored bool) *Fault {
	value, plain := object[name], strings.TrimPrefix(name, "_")
	var fault *Fault
	switch {
	case !e.repeats:
		fault = e.check(value, stored)
	case name == plain:
		fault = e.checkList(value, object["_"+name], stored)
	default:
		fault = e.checkList(value, object[plain], stored)
	}
	if fault != nil {
		return fault.within("." + plain)
	}
	return nil
}

// checkList allows a null only where the twin has an item: repeated primitives and their extensions are in two lists, side by side.
func (e *element) checkList(value, twin any, stored bool) *Fault {
	items, _ := value.([]any)
	if len(items) == 0 {
		return faultf("must be an array with at least one item")
	}
	twins, _ := twin.([]any)
	for i, item := range items {
		if item == nil && i < len(twins) && twins[i] != nil {
			continue
		}
		if fault := e.check(item, stored); fault != nil {
			return fault.within(fmt.Sprintf("[%d]", i))
		}
	}
	return nil
}

func (e *element) check(value any, stored bool) *Fault {
	if code, _ := value.(string); len(e.codes) > 0 && !slices.Contains(e.codes, code) {
		return faultf("must be one of %s", strings.Join(e.codes, ", "))
	}
	if p := primitives[e.typeName]; p != nil {
		if !p.valid(value) || !stored && isOnlyStored(e.typeName, value) {
			return faultf("must be %s", p.looks)
		}
		return nil
	}
	object, _ := value.(Object)
	switch {
	case len(object) == 0:
		return faultf("must be an object of the type %s, and not an empty one", e.typeName)
	case e.typeName == "Resource":
		return checkResource(object, stored)
	case e.typeName == "SimpleQuantity" && stored:
		return structures()["Quantity"].check(object, stored)
	case e.typeName == "Extension" && hasValue(object) == (object["extension"] != nil):
		return faultf("must have either a value or extensions")
	}
	return structures()[e.typeName].check(object, stored)
}

func hasValue(extension Object) bool {
	for name := range extension {
		if strings.HasPrefix(strings.TrimPrefix(name, "_"), "value") {
			return true
		}
	}
	return false
}
