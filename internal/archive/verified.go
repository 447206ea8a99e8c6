package archive

import "sync"

// maxVerified is two objects for each of 16,384 segments, and takes about 5 MB.
const maxVerified = 1 << 15

// verified is the objects that a reader has found sound. A lookup takes one block from each of many segments,
// and would otherwise check thousands of signatures for each of its entries, every time.
//
// A name holds the hash of its object, and the evidence holds the name of its outlines. An object is compared with its name
// whenever it is read, so a check is skipped only for the very bytes that have passed it. A copy from another object is always checked.
type verified struct {
	mu      sync.Mutex
	objects map[segmentObject]struct{}
}

type segmentObject struct {
	segment Name
	kind    Kind
}

// check runs verify on an object that has just been read, unless it has passed before. It remembers no failure.
func (v *verified) check(segment Name, kind Kind, verify func() error) error {
	object := segmentObject{segment, kind}
	if v.has(object) {
		return nil
	}
	err := verify()
	if err == nil {
		v.add(object)
	}
	return err
}

func (v *verified) has(object segmentObject) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, found := v.objects[object]
	return found
}

func (v *verified) add(object segmentObject) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.objects == nil || len(v.objects) >= maxVerified {
		v.objects = map[segmentObject]struct{}{}
	}
	v.objects[object] = struct{}{}
}
