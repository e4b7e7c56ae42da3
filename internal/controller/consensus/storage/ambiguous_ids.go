package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

const (
	ambiguousIDsName   = "ambiguous-ids"
	ambiguousIDsFormat = "holdfast ambiguous ids 1\nfirst_id=%d\n"
)

// WriteFirstAmbiguousID durably stores the least ID whose meaning an upgrade may have changed.
func (d *Directory) WriteFirstAmbiguousID(firstID uint32) error {
	return d.writeTextFile(ambiguousIDsName, fmt.Sprintf(ambiguousIDsFormat, firstID))
}

// ReadFirstAmbiguousID returns 0 if none is stored.
func (d *Directory) ReadFirstAmbiguousID() (firstID uint32, err error) {
	content, err := d.readFile(ambiguousIDsName)
	if err == nil {
		_, err = fmt.Sscanf(string(content), ambiguousIDsFormat, &firstID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read %s: %w", d.joinPath(ambiguousIDsName), err)
	}
	return firstID, nil
}

// RemoveFirstAmbiguousID durably deletes what WriteFirstAmbiguousID stored.
func (d *Directory) RemoveFirstAmbiguousID() error {
	return errors.Join(d.fs.Remove(d.joinPath(ambiguousIDsName)), syncDirectory(d.fs, d.path))
}
