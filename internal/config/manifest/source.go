package manifest

import (
	"errors"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxFileNameBytes bounds the bytes that file names take in one transaction. Up to it,
// an error that is read later from the log, without the FileAliases, names its file.
const maxFileNameBytes = 64 << 10

// FileAliases maps a file's name to the short text that replaces it in sources.
type FileAliases map[string]string

// ShortenSources replaces the file names in a large transaction, so that its size does not depend on their length.
func ShortenSources(transaction *apiv1.Transaction) FileAliases {
	aliases, byteCount := FileAliases{}, 0
	shortenSource := func(source *string) {
		length := max(0, strings.LastIndexByte(*source, ':'))
		if byteCount += length; byteCount <= maxFileNameBytes || length == 0 {
			return
		}
		fileName := (*source)[:length]
		if aliases[fileName] == "" {
			aliases[fileName] = "#" + strconv.Itoa(len(aliases)+1)
		}
		*source = aliases[fileName] + (*source)[length:]
	}
	shortenObject := func(source *string, selectors ...*apiv1.Selector) {
		shortenSource(source)
		for _, selector := range selectors {
			if selector != nil {
				shortenSource(&selector.Source)
			}
		}
	}
	for _, object := range transaction.Puts {
		policy := object.GetPolicy()
		shortenObject(&object.Source, policy.GetIdentities(), policy.GetServices(), policy.GetRouters())
	}
	for _, assertion := range transaction.Assertions {
		shortenObject(&assertion.Source, assertion.Identities, assertion.Services, assertion.Routers)
	}
	return aliases
}

// ExpandError restores the file names in the message of err, and returns err.
func (a FileAliases) ExpandError(err error) error {
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		var pairs []string
		for fileName, alias := range a {
			pairs = append(pairs, alias+":", fileName+":")
		}
		coded.Message = strings.NewReplacer(pairs...).Replace(coded.Message)
	}
	return err
}
