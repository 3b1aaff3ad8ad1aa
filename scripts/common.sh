# shellcheck shell=bash
# Functions shared by the scripts in this directory. Sourcing it changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# install_debian_packages PACKAGE... installs those that are missing.
install_debian_packages() {
  local package missing=()
  for package in "$@"; do
    [[ $(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
      missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing Debian packages: ${missing[*]}" >&2
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  run_as_root "${apt[@]}" update
  run_as_root "${apt[@]}" install -y --no-install-recommends "${missing[@]}"
}

# install_package_list FILE installs the Debian packages that FILE lists, one on each line.
install_package_list() {
  local packages
  mapfile -t packages <"$1"
  install_debian_packages "${packages[@]}"
}

install_build_dependencies() {
  install_package_list scripts/debian-packages.txt
  command -v npm >/dev/null || install_debian_packages nodejs npm
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
}

# Installs the cross-compiler, and unpacks the arm64 libraries into $arm64_sysroot, so that the host
# gets no foreign packages. The sysroot's file `shlibs` maps each library to its package, and
# `status` lists the packages for dpkg-query.
arm64_sysroot=$PWD/build-arm64/sysroot
install_arm64_toolchain() {
  install_debian_packages g++-aarch64-linux-gnu mmdebstrap
  [[ ! -f $arm64_sysroot/status ]] || return 0
  local link partial=$arm64_sysroot.partial
  rm -rf "$partial" "$arm64_sysroot" && mkdir -p "$partial"
  # shellcheck disable=SC2016 # mmdebstrap runs the hook in a shell.
  mmdebstrap --mode=chrootless --variant=extract --architectures=arm64 \
    --include="libstdc++-12-dev $(grep -e '-dev$' scripts/debian-packages.txt | xargs)" \
    --extract-hook='for package in "$1"/var/cache/apt/archives/*.deb; do
      dpkg-deb --info "$package" shlibs 2>/dev/null >>"$1/shlibs" || true
      dpkg-deb --field "$package" && printf "Status: install ok installed\n\n"; done >"$1/status"' \
    bookworm "$partial" http://deb.debian.org/debian </dev/null
  # Absolute links would lead to the host's files.
  find "$partial" -lname '/*' | while read -r link; do
    ln -sfnr "$partial$(readlink "$link")" "$link"
  done
  mv "$partial" "$arm64_sysroot"
}

# configure_build DIRECTORY CMAKE_OPTION... leaves a configured DIRECTORY as it is. Each module is
# compiled as one translation unit, so that its headers are parsed once. Objects contain no absolute
# source path, so that all checkouts share their entries in the compiler cache. Compressed debug
# sections halve what the linker writes.
configure_build() {
  [[ -f $1/build.ninja ]] ||
    cmake -B "$1" -G Ninja --log-level=WARNING "-DCMAKE_CXX_FLAGS=-ffile-prefix-map=$PWD=." \
      "-DCMAKE_CXX_COMPILER_LAUNCHER=env;CCACHE_BASEDIR=$PWD;ccache" \
      "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold -Wl,--compress-debug-sections=zlib" \
      -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=0 "${@:2}"
}

# RIDGECAST_JOBS limits the number of parallel compilers and tests.
job_count=${RIDGECAST_JOBS:-$(nproc)}
export CMAKE_BUILD_PARALLEL_LEVEL=$job_count
