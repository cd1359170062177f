#!/usr/bin/env bash
# Builds Tusker, starts a local cluster, runs a short on-sale with a live view, checks the answers, and stops
# the cluster. Arguments go to `tusker bench onsale`. TUSKER_DEMO_PORT moves the cluster's ports.
source "$(dirname "$0")/common.sh"

scripts/build.sh
tusker=build/release/bin/tusker
TUSKER_DATA_DIR=$(mktemp -d "$PWD/build/demo-XXXXXX")
export TUSKER_DATA_DIR
unset TUSKER_CONTROLLER
trap '"$tusker" down || true; rm -rf "$TUSKER_DATA_DIR"' EXIT

"$tusker" up --port "${TUSKER_DEMO_PORT:-15433}"
"$tusker" bench onsale --scale small --report build/onsale.html "$@"
echo "The timeline is in build/onsale.html." >&2
