package faults_test

import (
	"os"
	"testing"

	"example.com/kestrel/internal/faults"
)

func TestMain(m *testing.M) {
	faults.Divert()
	os.Exit(m.Run())
}
