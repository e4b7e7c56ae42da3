package storage

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// membershipName holds a MembershipProof with no epoch. It needs no checksum, because each statement is signed.
const membershipName = "membership"

// ReadMemberships returns the last argument of WriteMemberships, unverified, or nil if there was none.
func (d *Directory) ReadMemberships() ([]*wirev1.MembershipStatement, error) {
	file, err := d.fs.Open(d.joinPath(membershipName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	proof := new(wirev1.MembershipProof)
	if err == nil {
		err = proof.UnmarshalVT(content)
	}
	return proof.Statements, err
}

// WriteMemberships durably replaces the stored statements. Calls must not overlap.
func (d *Directory) WriteMemberships(statements []*wirev1.MembershipStatement) error {
	file, err := d.createFile(func(file vfs.File) (string, error) {
		content, err := (&wirev1.MembershipProof{Statements: statements}).MarshalVT()
		if err == nil {
			_, err = file.Write(content)
		}
		return membershipName, err
	})
	if err != nil {
		return err
	}
	return file.Close()
}
