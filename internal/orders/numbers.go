package orders

// A Number names an order among one hospital's for one patient. It holds hashes, which are 0 for an empty value.
// Senders do not always repeat the namespace.
type Number struct{ ID, Namespace uint64 }

// Contradicts reports whether two numbers differ in a part that both have.
func (n Number) Contradicts(other Number) bool {
	differ := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return differ(n.ID, other.ID) || differ(n.Namespace, other.Namespace)
}

func (n Number) filledFrom(other Number) Number {
	if n.ID == 0 || n.Namespace == 0 && other.ID != 0 {
		return other
	}
	return n
}

// Numbers are those that the prescriber and the pharmacy have given an order.
type Numbers struct{ Placer, Filler Number }

// Same needs one number in common, and none at odds: the children of an order may share the placer's.
func (n Numbers) Same(other Numbers) bool {
	shared := n.Placer.ID != 0 && other.Placer.ID != 0 || n.Filler.ID != 0 && other.Filler.ID != 0
	return shared && !n.Placer.Contradicts(other.Placer) && !n.Filler.Contradicts(other.Filler)
}

// NamesAll reports whether n has each kind of number that the other has.
func (n Numbers) NamesAll(other Numbers) bool {
	return (n.Placer.ID != 0 || other.Placer.ID == 0) && (n.Filler.ID != 0 || other.Filler.ID == 0)
}

func (n Numbers) isEmpty() bool { return n.Placer.ID == 0 && n.Filler.ID == 0 }
