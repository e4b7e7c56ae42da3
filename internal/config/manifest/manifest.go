// Package manifest reads and writes the files in which users describe the
// configuration: YAML or JSON documents, and CSV lists of identities.
package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// MaxFileSize bounds a manifest or a CSV file, in bytes.
const MaxFileSize = 128 << 20

// ErrNoObject is in the chain of the error for a file that holds only comments or empty documents.
var ErrNoObject = errors.New("the file defines no object")

// Parse returns the transaction that puts the objects of a YAML or JSON file and
// checks its assertions. Errors are INVALID_ARGUMENT and start with FILE:LINE.
// Dangling names are found when the transaction is applied, or by Check.
func Parse(fileName string, data []byte) (*apiv1.Transaction, error) {
	file, err := decodeText(fileName, data)
	if err != nil {
		return nil, err
	}
	if err := file.CheckCharacters(); err != nil {
		return nil, err
	}
	// Every object spells its kind, so this refuses most oversized files unparsed.
	if count := bytes.Count(file.Text, []byte("kind:")) + bytes.Count(file.Text, []byte(`"kind"`)); count > store.MaxOperations {
		return nil, file.NewError(1, "object_count=%d exceeds limit=%d", count, store.MaxOperations)
	}
	decoder := &decoder{file: file, transaction: &apiv1.Transaction{}, remainingNodeCount: maxExpandedNodes + len(file.Text)}
	if isJSON(fileName, file.Text) {
		err = readJSON(file, decoder.decodeObject)
	} else {
		err = file.VisitDocuments(decoder.decodeDocument)
	}
	if err != nil {
		return nil, err
	}
	if len(decoder.transaction.Puts)+len(decoder.transaction.Assertions) == 0 {
		return nil, fmt.Errorf("%w: %s: %w", apierror.InvalidArgument, file.FormatSource(1), ErrNoObject)
	}
	if err := store.Validate(decoder.transaction); err != nil {
		return nil, err
	}
	return decoder.transaction, nil
}

// Check resolves the names and runs the assertions of transaction offline, against its own objects alone.
func Check(transaction *apiv1.Transaction) error {
	_, err := store.Empty().DryRun(transaction)
	return err
}

// isValidationDue reports whether to validate the first objectCount objects while
// reading. That refuses a large wrong file early, and at most doubles the work.
func isValidationDue(objectCount int) bool { return bits.OnesCount(uint(objectCount)) == 1 }

func decodeText(fileName string, data []byte) (*textfile.File, error) {
	if len(data) > MaxFileSize {
		return nil, apierror.New(apierror.InvalidArgument, "%q has size=%d, above limit=%d", fileName, len(data), MaxFileSize)
	}
	return textfile.Decode(fileName, data)
}

// lookalikePunctuation holds the quotes and separators that word processors and
// input methods substitute. A parser would take them as part of a name.
const lookalikePunctuation = "“”„‘«»，、；"

// CheckPunctuation refuses a name or an attribute with lookalikePunctuation. field labels the error.
func CheckPunctuation(field, value string) error {
	if strings.ContainsAny(value, lookalikePunctuation) {
		return fmt.Errorf("%s %.64q has one of %s; use ASCII quotes and commas", field, value, lookalikePunctuation)
	}
	return nil
}
