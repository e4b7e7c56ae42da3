#!/usr/bin/env bash
# Usage: record_log.sh COMMIT. Writes logs/COMMIT.gz with the store of that commit. Run it once for each released revision.
set -euo pipefail
testdata_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git -C "$testdata_directory/../../../.." archive "$1" | tar -x -C "$work_directory"
cd "$work_directory/internal/controller/store"
cp "$testdata_directory/../released_log_test.go" .
HOLDFAST_RECORDED_LOG="$testdata_directory/logs/$1.gz" go test -count 1 -run '^TestRecordLog$' .
