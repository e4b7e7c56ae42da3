#!/usr/bin/env bash
# Usage: generate.sh OUTPUT_DIRECTORY, with holdfast on PATH and ports 9470 and 18401 to 18404 free.
# Writes the files of a throwaway cluster. Run it once for each new format version.
set -euo pipefail
mkdir "$1"
output_directory=$(realpath "$1")
source_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export HOLDFAST_IDENTITY=admin.pem

start_controller() {
  holdfast controller run --config c1/controller.yaml &
  controller_pid=$!
  until holdfast get services --linearizable > /dev/null 2>&1; do sleep 0.2; done
}
stop_process() { kill "$1" && wait "$1"; }
create_token() { holdfast enrollment create "$@" -o json | sed -n 's/.*"token": *"\([^"]*\)".*/\1/p'; }

holdfast cluster init --out . --member c1,east,127.0.0.1:18401
start_controller
holdfast apply -f "$source_directory/network.yaml" --request-id in-snapshot
holdfast enroll --token "$(create_token --for scanner)" --out scanner.pem
holdfast router init --token "$(create_token --for edge)" --out edge --address 127.0.0.1:18402
create_token --key fleet > enrollment-token
holdfast backup --out backup
stop_process "$controller_pid"

# A restore puts all writes so far in the snapshot, and starts cluster epoch 1.
rm -r c1/data
holdfast restore --config c1/controller.yaml -f backup --confirm
start_controller
holdfast router run --config edge/router.yaml &
router_pid=$!
printf 'kind: Service\nname: printer\n' | holdfast apply -f - --request-id in-log
holdfast block stolen
sleep 3

# One circuit gives the access log and the presence file their content.
holdfast host --identity scanner.pem --service wms --target 127.0.0.1:18401 &
host_pid=$!
until holdfast ping wms --identity scanner.pem --count 1; do sleep 0.2; done
sleep 2
stop_process "$host_pid"
stop_process "$router_pid"
stop_process "$controller_pid"

# An enrollment that reaches no controller leaves its key.
enroll_interrupted() { holdfast enroll --token - --name interrupted --out interrupted.pem < enrollment-token; }
enroll_interrupted || cp interrupted.pem.pending pending-key
start_controller
enroll_interrupted
mv pending-key interrupted.pem.pending
holdfast export > export.yaml
stop_process "$controller_pid"
find . \( -name '*.lock' -o -name LOCK -o -type s \) -delete
cp -r . "$output_directory"

# A block stays pending only without quorum, which takes a second voter that stops.
start_controller
holdfast cluster add --member c2,west,127.0.0.1:18404 --root-key root-key.pem --out .
sed -i 's/^metrics_listen.*/metrics_listen: "off"/' c2/controller.yaml
holdfast controller run --config c2/controller.yaml &
second_pid=$!
until holdfast cluster status | grep -q '^c2 .* voter  *ready'; do sleep 0.2; done
stop_process "$second_pid"
sleep 3
holdfast block scanner
holdfast backup --out "$output_directory/backup-with-block"
cp c1/data/blocks.json "$output_directory/blocks.json"
