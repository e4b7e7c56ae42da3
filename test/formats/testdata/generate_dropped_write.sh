#!/usr/bin/env bash
# Usage: generate_dropped_write.sh OUTPUT_DIRECTORY, with holdfast v0.4.0 on PATH and ports 18401 to 18403 free.
# Writes the files of three controllers that have acknowledged a conditional write, and dropped it at a restart.
set -euo pipefail
mkdir "$1"
cd "$1"
trap 'kill $(jobs -p) 2> /dev/null || true' EXIT
export HOLDFAST_IDENTITY=admin.pem

start_controllers() {
  for name in c1 c2 c3; do holdfast controller run --config "$name/controller.yaml" & done
  until holdfast get services --linearizable > /dev/null 2>&1; do sleep 0.2; done
  sleep 2
}
stop_controllers() {
  sleep 1
  jobs -p | xargs kill
  wait
}
read_field() { sed -n "s/^ *\"$1\": *\"\{0,1\}\([^\",]*\).*/\1/p" | head -1; }

holdfast cluster init --out . --member c1,east,127.0.0.1:18401 --member c2,west,127.0.0.1:18402 --member c3,north,127.0.0.1:18403
sed -i 's/^metrics_listen.*/metrics_listen: "off"/' c?/controller.yaml
start_controllers

# The last entry is the leader's empty one, so a replay in one batch refuses its index.
printf 'kind: Service\nname: payroll\n---\nkind: Identity\nname: printer\n' |
  holdfast apply -f - --expected-index "$(holdfast get services --linearizable -o json | read_field index)"
holdfast get service payroll
holdfast backup --out backup-before-restart
stop_controllers
start_controllers
if holdfast get service payroll; then exit 1; fi

# These objects get the IDs of the dropped ones.
printf 'kind: Service\nname: wms\n---\nkind: Identity\nname: scanner\n---\nkind: Policy\nname: dial\naction: dial\n%s\n%s\n' \
  'identities: {names: [scanner]}' 'services: {names: [wms]}' | holdfast apply -f -
holdfast enroll --token "$(holdfast enrollment create --for scanner -o json | read_field token)" --out scanner.pem
holdfast export > export.yaml
holdfast backup --out backup
stop_controllers
find . \( -name '*.lock' -o -name LOCK -o -type s -o -name access-log \) -prune -exec rm -r {} +
