package sample

import (
	"os"
	"testing"
)

func TestPasses(t *testing.T) {
	if _, err := os.Stat("sample_test.go"); err != nil {
		t.Fatal(err)
	}
}

func TestFails(t *testing.T) { t.Error("the cause of the failure") }

func TestExitsEarly(*testing.T) { os.Exit(0) }

func TestSkips(t *testing.T) { t.Skip() }

func TestOmitted(t *testing.T) { t.Error("an omitted test ran") }
