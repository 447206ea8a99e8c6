package volume

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mockSys lays out devices as sysfs does, and puts a folder on the one named top.
func mockSys(t *testing.T, folder, top string) Sys {
	sys := t.TempDir()
	device := func(name, file, content string, below ...string) {
		dir := filepath.Join(sys, "devices", name)
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, file), []byte(content+"\n"), 0o600))
		if file != "partition" {
			must(t, os.Mkdir(filepath.Join(dir, "slaves"), 0o700))
		}
		for _, lower := range below {
			must(t, os.Symlink("../../"+lower, filepath.Join(dir, "slaves", filepath.Base(lower))))
		}
	}
	device("sda", "size", "1")
	device("sda/sda1", "partition", "1")
	device("sdb", "size", "1")
	device("loop0", "loop/backing_file", "/disk")
	device("luks", "dm/uuid", "CRYPT-LUKS2-0f3c-data", "sda/sda1")
	device("luks1", "dm/uuid", "CRYPT-LUKS1-77aa-old", "sdb")
	device("integrity", "dm/uuid", "CRYPT-INTEGRITY-data", "sdb")
	device("lvm-on-luks", "dm/uuid", "LVM-a", "luks", "luks1")
	device("lvm-half-plain", "dm/uuid", "LVM-b", "luks", "sdb")
	device("lvm", "dm/uuid", "LVM-c", "sdb")
	device("luks-on-lvm", "dm/uuid", "CRYPT-LUKS2-1b2c-data", "lvm")
	device("raid", "md/level", "raid1", "luks", "luks1")
	device("raid/raidp1", "partition", "1")
	device("circle", "dm/uuid", "LVM-d", "circle")
	number, err := deviceOf(folder)
	must(t, err)
	must(t, os.MkdirAll(filepath.Join(sys, "dev/block"), 0o700))
	must(t, os.Symlink("../../devices/"+top, filepath.Join(sys, "dev/block", number)))
	return Sys(sys)
}

func TestAVolumeIsEncryptedOnlyIfEveryPathToADiskIs(t *testing.T) {
	folder := t.TempDir()
	for want, tops := range map[Answer]string{
		Encrypted:  "luks luks1 lvm-on-luks luks-on-lvm raid raid/raidp1",
		Plain:      "sdb sda/sda1 lvm lvm-half-plain integrity",
		CannotTell: "loop0 absent circle",
	} {
		for top := range strings.FieldsSeq(tops) {
			if got, _ := mockSys(t, folder, top).Judge(Warn, filepath.Join(folder, "yet/to/be/made")); got != want {
				t.Errorf("%s is %s, want %s", top, got, want)
			}
		}
	}
}

func TestOnlyTheOperatorsWordEndsADoubt(t *testing.T) {
	folder := t.TempDir()
	plain, encrypted := mockSys(t, folder, "sdb"), mockSys(t, folder, "luks")
	for policy, want := range map[Policy]Answer{Warn: Plain, Required: Plain, No: Plain, Declared: OnTrust} {
		got, _ := plain.Judge(policy, folder)
		if doubted := plain.Doubt(policy, folder) != nil; got != want || doubted != (policy == Warn || policy == Required) {
			t.Errorf("with %q, a plain volume is %s, and doubted: %v", policy, got, doubted)
		}
		must(t, encrypted.Doubt(policy, folder))
	}
	unreadable := filepath.Join(string(encrypted), "devices/sda/size/data") // below a file
	if err := encrypted.Doubt(Required, folder, unreadable); err == nil || !strings.Contains(err.Error(), unreadable) {
		t.Errorf("one folder passes for both: %v", err)
	}
}
