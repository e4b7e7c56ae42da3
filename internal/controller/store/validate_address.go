package store

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/address"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRanges bounds the addresses, and separately the ports, of one service.
const maxRanges = 256

// validateAddressSyntax checks the addresses, ports and targets of objects before they are proposed.
//
// Applying the log does not repeat it, for two reasons: stored objects may predate it, and the
// mapping of international names depends on Unicode tables that change between releases.
func validateAddressSyntax(objects []*apiv1.Object) error {
	for _, object := range objects {
		if object.GetService() == nil && object.GetTerminator() == nil {
			continue
		}
		// The size limits come first, because they bound the parsing.
		if err := ValidateObject(object); err != nil {
			return err
		}
		if _, err := address.ParseRanges(object.GetService().GetAddresses(), object.GetService().GetPorts()); err != nil {
			return locateObjectError(newInvalid("%v", err), object)
		}
		for _, text := range append([]string{object.GetTerminator().GetTarget()}, object.GetService().GetAddresses()...) {
			if err := address.CheckCharacters(text); err != nil {
				return locateObjectError(newInvalid("%v", err), object)
			}
		}
		if target := object.GetTerminator().GetTarget(); target != "" {
			if _, err := address.ParseTarget(target); err != nil {
				return locateObjectError(newInvalid("target %v", err), object)
			}
		}
	}
	return nil
}

func validateRangeList(field string, entries []string) error {
	for _, entry := range entries {
		if err := validateText(field, entry, 1, maxTextLength); err != nil {
			return err
		}
	}
	return validateCount(field+"_count", len(entries), maxRanges)
}

func validateStoredTarget(terminator *apiv1.Terminator) error {
	if terminator.Forward {
		return requireCondition(terminator.Target == "", "target and forward: true exclude each other")
	}
	target := terminator.Target
	if _, rest, err := address.SplitScheme(target); err == nil {
		target = rest
	}
	return cmp.Or(requireCondition(terminator.Target != "", "set target to HOST:PORT or udp://HOST:PORT, or set forward: true"), validateAddress("target", target))
}
