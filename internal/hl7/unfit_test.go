package hl7

import (
	"strings"
	"testing"
)

func TestAStoredMessageIsNotRefusedByAStricterBridge(t *testing.T) {
	sound := strings.Replace(anOrder, "|ann", "|ann^^^NHS", 1)
	for name, text := range map[string]string{
		"no last carriage return": sound + "RXE||warfarin",
		"mixed line ends":         sound + "ORC|NW\nRXE||warfarin\r",
		"for training":            strings.Replace(sound, "|P|", "|T|", 1),
		"a scoped mark":           sound + "ZKC|S1\r",
		"no authority":            anOrder,
	} {
		t.Run(name, func(t *testing.T) {
			l := new(lateLog)
			s := l.bridge()
			s.RequireFinalCR, s.Authority = true, "NHS"
			s.wants(t, text, "AE")
			l.add("south", text)
			s.wants(t, text, "AE")
			l.add("north", text)
			s.wants(t, text, "AA")
			batch := batchOf(text+"\r", strings.Replace(sound, "|17|", "|18|", 1))
			s.wants(t, batch, "AA AA")
			l.archivedTo = 2
			s.wants(t, text, "AR")
			s.wants(t, batch, "AR AR")
			if len(l.entries) != 3 {
				t.Errorf("the log has %d entries, want 3", len(l.entries))
			}
		})
	}
}

func TestALineThatMayBeASegmentOrTextIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"ZPI": "AE", "ROL ": "AE", "  ": "AE", "BID|not with aspirin": "AE", "PV1 ": "AE",
		"ZPI|1": "AA", "ROL|1": "AA", "PV1": "AA", "with food": "AA", "": "AA",
	} {
		text := anOrder + "RXE||warfarin|5||mg\r" + line + "\r"
		new(lateLog).bridge().wants(t, strings.ReplaceAll(text, "\r", "\n"), want)
		new(lateLog).bridge().wants(t, strings.ReplaceAll(text, "\r", "\r\n"), "AA")
	}
}

func TestAMessageThatHidesAnotherIsRefused(t *testing.T) {
	for rest, want := range map[string]string{
		" MSH|$~\\&|CPOE\r": "AE", "MSH#$~\\&#CPOE\rPID#1##bob\r": "AE", "RXE||warfarinMSH|$~\\&|CPOE\r": "AE", "\tPID|1||bob\r": "AE",
		"PV1|1|I|4W^1^^MSH||||\r": "AA", "ORC|NW|7^MSH^^|\r": "AA", "NTE|1||history of PID|\r": "AA",
	} {
		new(lateLog).bridge().wants(t, anOrder+rest, want)
	}
}

func TestAnEmptyIdentifierIsPassedOverButNoExpiredOne(t *testing.T) {
	const header = "MSH|^~\\&|CPOE|NORTH|||20270104120000||RDE^O11|17|P|2.5\rPID|1||"
	for field, want := range map[string]string{
		"900^^^NHS^MR^^20100101^20150101~1001^^^NHS^MR^^20150102": "",
		"1001^^^NHS^MR^^^2030~900^^^NHS^MR^^^202612":              "",
		`^^^NHS^MR~1001^^^NHS~""^^^NHS`:                           "1001",
		"^^^NHS~900^^^NHS^MR^^^2015":                              "900",
		"900^^^NHS^MR^^^20270104~1001^^^NHS":                      "",
		"900^^^NHS^MR^^^2015\rPID|2||1001^^^NHS":                  "",
		"^^^NHS\rPID|2||1001^^^NHS":                               "",
		"^^^NHS":                                                  "",
	} {
		if key, err := split(header+field).patient("NHS", ""); key != want {
			t.Errorf("%q has the key %q, want %q: %v", field, key, want, err)
		}
	}
}

func TestAMarkShowsThatAnOrderIsOfItsNumbersSecondPlacing(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", about("ORM", "1", "NW"))
	x.add("north", about("ORM", "2", "CA"))
	x.wants(t, about("RDE", "4", "NW")+"\rZKC|2", "AE ZKW|1|2|north")
	x.add("north", about("ORM", "3", "NW"))
	x.wants(t, about("RDE", "4", "NW")+"\rZKC|2", "AE ZKW|1|2|north")
	x.wants(t, about("RDE", "4", "NW")+"\rZKC|3", "append since 3")
}

func TestANotesLineThatIsASegmentsNameIsText(t *testing.T) {
	for _, name := range []string{"MRG", "DSC", "MSH", "PID"} {
		noted := anOrder + "NTE|1||today:\n" + name + "\nreview in a week\r"
		new(lateLog).bridge().wants(t, noted, "AA")
		if got := delivered(noted); got != noted {
			t.Errorf("%q is delivered as %q", noted, got)
		}
		new(lateLog).bridge().wants(t, anOrder+name+"|1||bob\r", "AE")
		new(lateLog).bridge().wants(t, anOrder+"NTE|1\n"+name+"|1||bob\r", "AE")
	}
	new(lateLog).bridge().wants(t, anOrder+"DSC\r", "AE")
}

func TestASecondPIDWithoutTheSharedIdentifierIsRefused(t *testing.T) {
	if key, err := (message{"PID|1||1001^^^NHS", "PID|2||77^^^NORTH"}).patient("NHS", ""); err == nil {
		t.Errorf("both patients have the key %s", key)
	}
}
