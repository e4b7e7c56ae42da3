package console

import (
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

const (
	maxQuerySize = 256
	maxTermCount = 8
)

// parseQuery returns the terms of query in lower case.
func parseQuery(query string) ([]string, error) {
	terms := strings.Fields(strings.ToLower(query))
	if len(query) > maxQuerySize || len(terms) > maxTermCount {
		return nil, apierror.New(apierror.InvalidArgument, "query has %d bytes and %d terms, expected at most %d bytes and %d terms",
			len(query), len(terms), maxQuerySize, maxTermCount)
	}
	return terms, nil
}

// matchesTerms reports whether each of terms is part of name or of a keyword, ignoring case.
func matchesTerms(terms []string, name string, keywordLists ...[]string) bool {
	for _, term := range terms {
		containsTerm := func(text string) bool { return len(text) >= len(term) && strings.Contains(strings.ToLower(text), term) }
		if !containsTerm(name) && !slices.ContainsFunc(keywordLists, func(keywords []string) bool { return slices.ContainsFunc(keywords, containsTerm) }) {
			return false
		}
	}
	return true
}
