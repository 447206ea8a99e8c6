package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestOnePatientInTwentyIsSeenAtSeveralHospitals(t *testing.T) {
	hospitalsOf := map[string]int{}
	for hospital := range Hospitals {
		for patient := range 2048 {
			hospitalsOf[patientKey(hospital, patient)]++
		}
	}
	seenAt := map[int]float64{}
	for key, hospitals := range hospitalsOf {
		seenAt[hospitals] += 1 / float64(len(hospitalsOf))
		if isShared(key) != (hospitals > 1) {
			t.Fatalf("%s is seen at %d hospitals", key, hospitals)
		}
	}
	if math.Abs(seenAt[1]-0.95) > 0.002 || seenAt[2] < 0.025 || seenAt[20] == 0 {
		t.Errorf("the shares of the patients, by how many hospitals see them, are %v", seenAt)
	}
}

func TestAccountsShowAnOmissionAndALeak(t *testing.T) {
	const shared = sharedPrefix + "1"
	log := []ledger.Entry{
		{Origin: "south", Key: shared}, {Origin: "north", Key: shared}, {Origin: "south", Key: shared},
		{Origin: "south", Key: "patient-2"}, {Origin: "north", Key: "patient-3"}, {Origin: "south", Key: shared},
	}
	for name, c := range map[string]struct {
		north []ledger.Position
		wrong uint64
	}{
		"all that is owed":          {[]ledger.Position{1, 2, 4, 5}, 0},
		"a reader that has stopped": {[]ledger.Position{1, 2, 4}, 0},
		"an omission":               {[]ledger.Position{1, 4, 5}, 1},
		"before the scope":          {[]ledger.Position{0, 1, 2, 4, 5}, 1},
		"another's patient":         {[]ledger.Position{1, 2, 3, 4, 5}, 1},
	} {
		l := &Load{checker: newChecker(0)}
		for hospital, positions := range map[string][]ledger.Position{"north": c.north, "south": {0, 1, 2, 3, 5}} {
			a := &Account{Hospital: hospital, Keys: map[string]*keyTale{}}
			l.accounts = append(l.accounts, a)
			for _, position := range positions {
				l.seeScoped(a, &client.Entry{Position: position, Entry: log[position]})
			}
		}
		verdict := l.checker.finish(true)
		judgeAccounts(l.accounts, &verdict)
		if verdict.Wrong != c.wrong {
			t.Errorf("%s: the verdict is %+v", name, verdict)
		}
	}
}

func TestDeliveriesAreNotJudgedWithoutEveryHospitalsAccount(t *testing.T) {
	l := &Load{checker: newChecker(0)}
	north := &Account{Hospital: "north", Keys: map[string]*keyTale{}}
	for position, origin := range []string{"north", "south"} {
		l.seeScoped(north, &client.Entry{Position: ledger.Position(position), Entry: ledger.Entry{Origin: origin, Key: sharedPrefix + "1"}})
	}
	shares := []*Result{{Tally: &Tally{Account: north}}}
	if sum := Add(shares, 2); sum.Wrong > 0 || sum.Err() == nil || !strings.Contains(sum.Err().Error(), "cannot judge the scoped deliveries") {
		t.Errorf("without south's account, %d are wrong: %v", sum.Wrong, sum.Err())
	}
	if sum := Add(shares, 1); sum.Wrong != 1 {
		t.Errorf("with an entry that no hospital wrote, %d are wrong", sum.Wrong)
	}
}

func TestFoldedAccountsAreJudgedAsWholeOnesAre(t *testing.T) {
	const length, unfolded = 400, 50
	hospitals := []string{"north", "south", "east"}
	random := rand.New(rand.NewPCG(1, 2))
	var log []client.Entry
	for position := range length { // the hospitals come to the key one after another
		origin := hospitals[random.IntN(min(len(hospitals), 1+position/60))]
		log = append(log, client.Entry{Position: ledger.Position(position), Entry: ledger.Entry{Origin: origin, Key: sharedPrefix + "1"}})
	}
	judge := func(omitted, southEnds int) (v Verdict) {
		l := &Load{checker: newChecker(0)}
		for _, hospital := range hospitals {
			a := &Account{Hospital: hospital, Keys: map[string]*keyTale{}}
			for i := slices.IndexFunc(log, func(e client.Entry) bool { return e.Origin == hospital }); i < length; i++ {
				if hospital != "south" || i != omitted && i < southEnds {
					l.seeScoped(a, &log[i])
				}
			}
			a.fold(unfolded)
			if k := a.Keys[log[0].Key]; len(k.Folded) > len(hospitals) || len(k.Own) > unfolded+1 {
				t.Fatalf("%s's account is %+v", hospital, k)
			}
			l.accounts = append(l.accounts, a)
		}
		judgeAccounts(l.accounts, &v)
		return v
	}
	if v := judge(-1, length); v.Wrong+v.Unchecked > 0 {
		t.Errorf("with all that is owed, the verdict is %+v", v)
	}
	for omitted := 100; omitted < length-1; omitted++ {
		if v := judge(omitted, length); log[omitted].Origin != "south" && v.Wrong == 0 {
			t.Errorf("without position %d, the verdict is %+v", omitted, v)
		}
	}
	if v := judge(-1, length/2); v.Unchecked == 0 {
		t.Errorf("with a reader that ended half way, the verdict is %+v", v)
	}
}

func TestAScopedHospitalIsOwedAnUnscopedOnesEntries(t *testing.T) {
	log := []client.Entry{{Entry: ledger.Entry{Origin: "north"}}, {Entry: ledger.Entry{Origin: "south"}}, {Entry: ledger.Entry{Origin: "north"}}}
	for wrong, given := range [][]int{{0, 1, 2}, {0, 2}} {
		l := &Load{config: Config{Scoped: true, Watch: []string{"north's"}}, checker: newChecker(0)}
		l.accounts = []*Account{{Hospital: "north", Keys: map[string]*keyTale{}}, {Hospital: "south", Keys: map[string]*keyTale{}}}
		for i := range log {
			log[i].Position, log[i].Key = ledger.Position(i), sharedPrefix+"1"
		}
		l.unscopedAccounts()["south"].wrote(&log[1])
		for _, i := range given {
			l.seeScoped(l.accounts[0], &log[i])
		}
		var v Verdict
		if judgeAccounts(l.accounts, &v); v.Wrong != uint64(wrong) {
			t.Errorf("given %v, the verdict is %+v", given, v)
		}
	}
}

func TestWhatAShortReadersHospitalWroteLaterIsUncheckedAndNotWrong(t *testing.T) {
	entry := func(position ledger.Position, origin string) client.Entry {
		return client.Entry{Position: position, Entry: ledger.Entry{Origin: origin, Key: sharedPrefix + "1"}}
	}
	log := []client.Entry{entry(10, "north"), entry(20, "south"), entry(30, "south"), entry(40, "south"), entry(50, "north")}
	for name, c := range map[string]struct {
		north            []client.Entry
		short            bool
		wrong, unchecked uint64
	}{
		"all that is owed":                {log, true, 0, 1},
		"south's reader was not short":    {log, false, 1, 0},
		"a known entry is omitted":        {[]client.Entry{log[0], log[1], log[4]}, true, 1, 0},
		"a later one takes its place":     {[]client.Entry{log[0], log[1], log[3], log[4]}, true, 1, 0},
		"a surplus where south's is read": {[]client.Entry{log[0], log[1], entry(25, "south"), log[2], log[4]}, true, 1, 0},
	} {
		l := &Load{checker: newChecker(0)}
		for hospital, given := range map[string][]client.Entry{"north": c.north, "south": log[1:3]} {
			a := &Account{Hospital: hospital, Keys: map[string]*keyTale{}, Short: c.short && hospital == "south"}
			for i := range given {
				l.seeScoped(a, &given[i])
			}
			l.accounts = append(l.accounts, a)
		}
		var v Verdict
		if judgeAccounts(l.accounts, &v); v.Wrong != c.wrong || v.Unchecked != c.unchecked {
			t.Errorf("%s: the verdict is %+v", name, v)
		}
	}
}
