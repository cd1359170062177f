#!/usr/bin/env bash
# Installs missing packages and builds the programs into build/release/bin/.
source "$(dirname "$0")/common.sh"

install_packages build
echo "Building the programs. The first build takes about 30 minutes of CPU time." >&2
if [[ -f build/release/CMakeCache.txt ]]; then
  build_variant release programs
else
  build_variant release programs -DTUSKER_BUILD_TESTS=OFF
fi
