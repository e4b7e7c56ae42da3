package sdk

import (
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// adoptReplacedKey reports whether err refuses the credentials used, and a new enrollment of the same identity has since
// replaced their key in the identity file. The client then has that key. It never becomes another identity.
func (c *Client) adoptReplacedKey(used *pki.Credentials, err error) bool {
	if c.identityFile == "" || !errors.Is(err, apierror.Unauthenticated) {
		return false
	}
	stored, err := pki.LoadCredentials(c.identityFile)
	if err != nil || stored.Key.Equal(used.Key) || stored.ClusterID != used.ClusterID || stored.Role != used.Role || stored.ID != used.ID || stored.Name != used.Name {
		return false
	}
	// An older copy of the file holds a key that was replaced earlier.
	_, storedExpiry, _ := stored.ReadValidity()
	if _, usedExpiry, _ := used.ReadValidity(); storedExpiry.Before(usedExpiry) {
		return false
	}
	c.driver.Run(func(now clock.Instant) {
		// A concurrent call may have been first.
		if c.machine.Credentials().Key.Equal(used.Key) {
			c.machine.ReplaceKey(now, stored)
		}
	})
	return true
}
