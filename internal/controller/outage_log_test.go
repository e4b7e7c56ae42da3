package controller

import (
	"bytes"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestOutageLogReportsLastingChanges(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// checks has one letter for each check, and "." where everything works.
		checks   string
		expected []string
	}{
		{"an election logs nothing", "ww..ww..", nil},
		{"each stage is logged once", "wwwwllcc..", []string{"w", "l", "c", "ended"}},
		{"a lasting outage is repeated", strings.Repeat("w", 2*outageReminderCount), []string{"w", "w", "w"}},
	} {
		var output bytes.Buffer
		log := outageLog{logger: slog.New(slog.NewTextHandler(&output, nil)), endMessage: "ended"}
		for _, check := range testCase.checks {
			log.observe(outage{summary: strings.Trim(string(check), ".")})
		}
		var messages []string
		for _, match := range regexp.MustCompile(`msg=(\w+)`).FindAllStringSubmatch(output.String(), -1) {
			messages = append(messages, match[1])
		}
		if !slices.Equal(messages, testCase.expected) {
			t.Errorf("%s: messages = %q, expected %q", testCase.name, messages, testCase.expected)
		}
	}
}
