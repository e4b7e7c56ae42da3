package sdk

import (
	"context"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// Enroll generates a key, trades token for a certificate, and writes identityFile for Open. name is the new
// identity's if token is a reusable key, and is otherwise empty. It needs quorum. It replaces no file that
// holds a key, and after any failure the same call can be repeated.
func Enroll(ctx context.Context, token, identityFile, name string) error {
	identityFile, err := resolveIdentityPath(identityFile)
	if err != nil {
		return err
	}
	enrollment := apiclient.Enrollment{Token: token, IdentityFile: identityFile, Name: name}
	if identityFile == "" {
		return fmt.Errorf("%w: identityFile is empty", ErrInvalidArgument)
	}
	if enrollment.WouldLoseKey() {
		return fmt.Errorf("%w: %s already exists, and enrolling would lose the key in it", ErrInvalidArgument, identityFile)
	}
	if err := atomicfile.CheckWritable(identityFile); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	_, err = apiclient.Enroll(ctx, enrollment, apiclient.Options{})
	return err
}
