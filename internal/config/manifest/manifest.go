// Package manifest reads and writes the files in which users describe the
// configuration: YAML or JSON documents, and CSV lists of identities.
package manifest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// MaxManifestSize bounds a manifest, and MaxFileSize any other file, in bytes.
	MaxManifestSize = 1 << 30
	MaxFileSize     = 128 << 20
	// MaxObjectCount bounds the objects and assertions of manifests. At most store.MaxOperations may be other than identities.
	MaxObjectCount = 8_000_000
)

// ErrNoObject is in the chain of the error for a file that holds only comments or empty documents.
var ErrNoObject = errors.New("the file defines no object")

// ErrEmptyFile is ErrNoObject for a file with only white space, which a failed export may have left.
var ErrEmptyFile = fmt.Errorf("%w: it is empty, as after a failed export", ErrNoObject)

// Parse returns the transaction that puts the objects of a YAML or JSON file and
// checks its assertions. Errors are INVALID_ARGUMENT and start with FILE:LINE.
// It may exceed the limits of a transaction, and then needs a Reduction.
// Dangling names are found when the transaction is applied, or by Check.
func Parse(fileName string, data []byte) (*apiv1.Transaction, error) {
	file, err := decodeManifest(fileName, data)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(file.Text)) == 0 {
		return nil, fmt.Errorf("%w: %s: %w", apierror.InvalidArgument, file.FormatSource(1), ErrEmptyFile)
	}
	if err := cmp.Or(checkExportComplete(file), file.CheckCharacters()); err != nil {
		return nil, err
	}
	// Every object spells its kind, so this refuses most oversized files unparsed.
	countTexts := func(texts ...string) (count int) {
		for _, text := range texts {
			count += bytes.Count(file.Text, []byte(text))
		}
		return count
	}
	if err := CheckObjectCount(countTexts("kind:", `"kind"`), countTexts("Identity")); err != nil {
		return nil, file.NewError(1, "%v", err)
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
	if err := validateManifest(decoder.transaction); err != nil {
		return nil, err
	}
	return decoder.transaction, nil
}

// Check resolves the names and runs the assertions of transaction offline, against its own objects alone.
func Check(transaction *apiv1.Transaction) error {
	snapshot := store.Empty()
	transaction = omitPlacement(transaction)
	if countOperations(transaction) > store.MaxOperations {
		// Identities that are not staff refer to nothing, so they can precede the rest.
		remaining := &apiv1.Transaction{Assertions: transaction.Assertions}
		var identities []*apiv1.Object
		for _, object := range transaction.Puts {
			if identity := object.GetIdentity(); identity != nil && identity.Staff == nil {
				identities = append(identities, object)
			} else {
				remaining.Puts = append(remaining.Puts, object)
			}
		}
		err := store.ValidatePuts(transaction.Puts)
		for chunk := range slices.Chunk(identities, store.MaxOperations) {
			if err == nil {
				snapshot, _, err = snapshot.Apply(snapshot.Index()+1, &apiv1.Transaction{Puts: chunk})
			}
		}
		if transaction = remaining; err != nil {
			return err
		}
	}
	_, err := snapshot.DryRun(transaction)
	return err
}

// omitPlacement returns transaction without voter_placement, which depends on controllers that no manifest lists.
func omitPlacement(transaction *apiv1.Transaction) *apiv1.Transaction {
	puts := slices.Clone(transaction.Puts)
	for index, object := range puts {
		if object.GetClusterSettings() != nil {
			puts[index] = object.CloneVT()
			puts[index].GetClusterSettings().VoterPlacement = apiv1.Placement_PLACEMENT_UNSPECIFIED
		}
	}
	return &apiv1.Transaction{Puts: puts, Assertions: transaction.Assertions}
}

func countOperations(transaction *apiv1.Transaction) int {
	return len(transaction.Puts) + len(transaction.Assertions)
}

// CheckObjectCount refuses objectCount objects, of which at most identityCount are identities, if they exceed a limit.
func CheckObjectCount(objectCount, identityCount int) error {
	if objectCount > MaxObjectCount || objectCount-identityCount > store.MaxOperations {
		return fmt.Errorf("object_count=%d exceeds limit=%d, or limit=%d with identities", objectCount, store.MaxOperations, MaxObjectCount)
	}
	return nil
}

// validateManifest is store.Validate without its limit of operations.
func validateManifest(transaction *apiv1.Transaction) error {
	return cmp.Or(store.ValidatePuts(transaction.Puts), store.Validate(&apiv1.Transaction{Assertions: transaction.Assertions}))
}

// isValidationDue reports whether to validate the first objectCount objects while
// reading. That refuses a large wrong file early, and at most doubles the work.
func isValidationDue(objectCount int) bool { return bits.OnesCount(uint(objectCount)) == 1 }

func decodeText(fileName string, data []byte, maxSize int) (*textfile.File, error) {
	if len(data) > maxSize {
		return nil, apierror.New(apierror.InvalidArgument, "%q has size=%d, above limit=%d", fileName, len(data), maxSize)
	}
	return textfile.Decode(fileName, data)
}

// decodeManifest also drops the byte order mark of each later file of a concatenation.
func decodeManifest(fileName string, data []byte) (*textfile.File, error) {
	file, err := decodeText(fileName, data, MaxManifestSize)
	if laterMark := []byte("\n\ufeff"); err == nil && bytes.Contains(file.Text, laterMark) {
		file.Text = bytes.ReplaceAll(file.Text, laterMark, []byte("\n"))
	}
	return file, err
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
