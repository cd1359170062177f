#!/usr/bin/env bash
# Installs the clients of tests/clients: Rails from Debian, and the others in build/clients. Needs npm and micromamba.
source "$(dirname "$0")/common.sh"

conda_packages=(python=3.12 django=5.2 sqlalchemy=2.0 alembic=1 psycopg=3 postgresql=18)
directory=$PWD/build/clients

install_packages clients
mkdir -p "$directory/node"
if ! cmp -s tests/clients/package.json "$directory/node/installed.json"; then
  cp tests/clients/package.json "$directory/node"
  npm install --silent --no-audit --no-fund --ignore-scripts --prefix "$directory/node"
  cp tests/clients/package.json "$directory/node/installed.json"
fi
if [[ $(cat "$directory/conda/installed.txt" 2>/dev/null) != "${conda_packages[*]}" ]]; then
  micromamba create --quiet --yes --prefix "$directory/conda" --channel conda-forge "${conda_packages[@]}"
  echo "${conda_packages[*]}" >"$directory/conda/installed.txt"
fi
