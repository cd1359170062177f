#!/usr/bin/env bash
# Installs the clients of tests/clients: Rails from Debian, and the others and an S3 server in build/clients.
# Needs npm and micromamba.
source "$(dirname "$0")/common.sh"

directory=$PWD/build/clients

# Usage: install_conda_packages PREFIX_NAME PACKAGE...
install_conda_packages() {
  local prefix=$directory/$1
  shift
  if [[ $(cat "$prefix/installed.txt" 2>/dev/null) != "$*" ]]; then
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$@"
    echo "$*" >"$prefix/installed.txt"
  fi
}

install_packages clients
mkdir -p "$directory/node"
if ! cmp -s tests/clients/package.json "$directory/node/installed.json"; then
  cp tests/clients/package.json "$directory/node"
  npm install --silent --no-audit --no-fund --ignore-scripts --prefix "$directory/node"
  cp tests/clients/package.json "$directory/node/installed.json"
fi
install_conda_packages conda python=3.12 django=5.2 sqlalchemy=2.0 alembic=1 psycopg=3 postgresql=18
install_conda_packages minio minio-server
