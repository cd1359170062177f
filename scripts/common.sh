# Functions for the other scripts. Sourcing this file changes to the root of the repository.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# install_packages GROUP...: installs the packages of those groups in packages.txt that are missing.
install_packages() {
  local group package missing=()
  for group in "$@"; do
    for package in $(sed -n "s/^$group //p" scripts/packages.txt); do
      [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
    done
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
}

# One compiler for each CPU, as long as each has 1 GiB of memory. TUSKER_BUILD_COUNT builds share the memory.
get_job_count() {
  local memory_gib
  memory_gib=$(awk -v build_count="${TUSKER_BUILD_COUNT:-1}" \
    '/^MemTotal/ { print int($2 / 1048576 / build_count) + 1 }' /proc/meminfo)
  echo $(($(nproc) < memory_gib ? $(nproc) : memory_gib))
}

# Copies Ninja's output, but of its status lines only the first in each tenth of the build.
filter_progress() {
  local line printed_tenths=0
  while IFS= read -r line; do
    if [[ ! $line =~ ^\[\ *([0-9]+)%\] ]]; then
      printf '%s\n' "$line"
    elif ((BASH_REMATCH[1] / 10 > printed_tenths)); then
      printed_tenths=$((BASH_REMATCH[1] / 10))
      printf '%s\n' "$line"
    fi
  done
}

# build_variant NAME TARGET [CMAKE_FLAG...]: builds the target in build/NAME.
build_variant() {
  local directory=build/$1 target=$2
  shift 2
  cmake -S . -B "$directory" -G Ninja --log-level=WARNING "$@" >&2
  # Relative paths let other checkouts use the same entries of the compiler cache.
  local command=(env CCACHE_BASEDIR="$PWD" CCACHE_NOHASHDIR=1 NINJA_STATUS='[%p] '
    nice -n 19 cmake --build "$directory" --target "$target" -j "$(get_job_count)")
  # On a terminal, Ninja overwrites one status line. Elsewhere it prints one for each file.
  if [[ -t 2 ]]; then "${command[@]}"; else "${command[@]}" | filter_progress; fi >&2
}
