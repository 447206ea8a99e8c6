package ledger

import (
	"bytes"
	"errors"
	"testing"
)

type firstMessage struct{ Height uint64 }

func (m *firstMessage) Code(c *Codec) { Uint64(c, &m.Height) }

type secondMessage struct {
	firstMessage
	Site string
}

func (m *secondMessage) Code(c *Codec) {
	m.firstMessage.Code(c)
	Tagged(c, Field{2, m.Site != "", func(c *Codec) { c.String(&m.Site) }})
}

type thirdMessage struct {
	secondMessage
	Room, Age uint64
}

func (m *thirdMessage) Code(c *Codec) {
	m.firstMessage.Code(c)
	Tagged(c,
		Field{1, m.Room > 0, func(c *Codec) { Uint64(c, &m.Room) }},
		Field{2, m.Site != "", func(c *Codec) { c.String(&m.Site) }},
		Field{3, m.Age > 0, func(c *Codec) { Uint64(c, &m.Age) }})
}

func TestAReaderSkipsTheFieldsThatItDoesNotKnow(t *testing.T) {
	sent := thirdMessage{secondMessage{firstMessage{7}, "east"}, 8, 9}
	data := Marshal(&sent)
	var first firstMessage
	var second secondMessage
	var third thirdMessage
	if err := errors.Join(UnmarshalMessage(data, &first), UnmarshalMessage(data, &second), UnmarshalMessage(data, &third)); err != nil {
		t.Fatal(err)
	}
	if first != sent.firstMessage || second != sent.secondMessage || third != sent {
		t.Errorf("%v was read as %v, %v and %v", sent, first, second, third)
	}
	if err := Unmarshal(data, new(firstMessage)); !errors.Is(err, ErrMalformed) {
		t.Errorf("a strict reader gives %v", err)
	}
}

func TestAMessageWithNoTaggedFieldKeepsItsBytes(t *testing.T) {
	old := firstMessage{7}
	if got := Marshal(&thirdMessage{secondMessage: secondMessage{firstMessage: old}}); !bytes.Equal(got, Marshal(&old)) {
		t.Errorf("it is %x", got)
	}
}

func TestMalformedTaggedFieldsAreRefused(t *testing.T) {
	for name, tail := range map[string][]byte{
		"tag zero":             {0, 0, 0, 0, 0},
		"a repeated tag":       {5, 0, 0, 0, 0, 5, 0, 0, 0, 0},
		"falling tags":         {6, 0, 0, 0, 0, 5, 0, 0, 0, 0},
		"no length":            {5},
		"a short value":        {5, 0, 0, 0, 2, 1},
		"a known one, cut":     {2, 0, 0, 0, 1, 4},
		"a known one, too big": {2, 0, 0, 0, 3, 1, 'a', 'b'},
	} {
		if err := UnmarshalMessage(append(Marshal(&firstMessage{7}), tail...), new(secondMessage)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
