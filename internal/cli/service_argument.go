package cli

import (
	"errors"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// A controller denies a service that does not exist as it denies a forbidden one, so that nobody can probe for names.
// A command therefore has to recognize by itself an argument that is no service's name.

// checkServiceName returns a usage error unless a service could have the name in --service.
func checkServiceName(name string) error { return checkName("--service", name) }

// checkName returns a usage error unless an object could have the name in flag.
func checkName(flag, name string) error {
	if err := store.ValidateName(flag, name); err != nil {
		return newUsageError("%s", apierror.ToProto(err).Message)
	}
	return nil
}

// checkLacksPort returns a usage error if name has the form NAME:PORT. A service may have such a name, so a denial must precede the call.
func checkLacksPort(name string) error {
	if destination, _ := address.ParseDestination(name); destination.Host.IsZero() {
		return nil
	}
	host, _, _ := net.SplitHostPort(name)
	return newUsageError("--service=%q takes a service's name with no port, such as %q, and this identity has no service with the whole name", name, host)
}

// explainServiceDenial replaces a denial of services by a usage error if one of them has a port.
func explainServiceDenial(err error, services []string) error {
	if errors.Is(err, apierror.PermissionDenied) {
		for _, service := range services {
			if usageError := checkLacksPort(service); usageError != nil {
				return usageError
			}
		}
	}
	return err
}
