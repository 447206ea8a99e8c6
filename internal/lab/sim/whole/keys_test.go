package whole

import "os"

// A node sends its store nothing without keys. These also keep any real ones from being used.
func init() {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		if err := os.Setenv(name, "lab"); err != nil {
			panic(err)
		}
	}
}
