package testcluster

import (
	"errors"
	"fmt"
	"testing"
)

// RunUntilConclusive runs attempt in a subtest. attempt returns an error if a stall of the machine may have spoiled its
// scenario, and is then repeated. A failed assertion is final, and so is the third error, so no bug can pass for a stall each time.
func RunUntilConclusive(t *testing.T, attempt func(*testing.T) error) {
	t.Helper()
	const maxAttemptCount = 3
	var causes []error
	for number := 1; number <= maxAttemptCount; number++ {
		var cause error
		if hasPassed := t.Run(fmt.Sprint("attempt=", number), func(t *testing.T) { cause = attempt(t) }); !hasPassed || cause == nil {
			return
		}
		t.Logf("attempt=%d was inconclusive: %v", number, cause)
		causes = append(causes, cause)
	}
	t.Fatalf("attempt_count=%d were all inconclusive: %v", maxAttemptCount, errors.Join(causes...))
}
