package protocol

import (
	"bytes"
	"errors"
	"testing"
)

func TestNewPathRefusesInvalidPaths(t *testing.T) {
	for _, routers := range [][]uint32{{}, {1, 2, 1}, {1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		if _, err := NewPath(routers...); !errors.Is(err, ErrInvalidPath) {
			t.Errorf("NewPath(%v) error = %v, expected ErrInvalidPath", routers, err)
		}
	}
}

func TestDerivedPathsAreComparable(t *testing.T) {
	path, _ := NewPath[uint32](1, 2, 3, 4)
	expected, _ := NewPath[uint32](3, 2, 1)
	if actual := path.Prefix(3).Reverse(); actual != expected {
		t.Errorf("path = %v, expected %v", actual, expected)
	}
}

func FuzzParsePath(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 1, 0, 0, 0, 2, 9})
	f.Fuzz(func(t *testing.T, input []byte) {
		if path, rest, err := ParsePath(input); err == nil && !bytes.Equal(append(path.Append(nil), rest...), input) {
			t.Errorf("%x does not round-trip", input)
		}
	})
}
