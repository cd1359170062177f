#!/usr/bin/env bash
# Installs missing packages, and builds the Debian package into build/.
source "$(dirname "$0")/common.sh"

scripts/build.sh
install_packages package
cpack --config build/release/CPackConfig.cmake -B build
