# Shared by the commands in this folder, which source it. Not a command itself.
# shellcheck shell=bash
set -euo pipefail

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
java_options=()

# Java names files in the locale's encoding, and services and containers often start with ASCII.
if [[ $(locale charmap 2>/dev/null) == ANSI_X3.4-1968 ]]; then export LC_ALL=C.UTF-8; fi

fail() {
  printf '%s\n' "$@" >&2
  exit 1
}

# Succeeds if the folder holds Java 25 or newer, with the given program in it.
is_java_25() {
  local major
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${major:-0} >= 25))
}

# Sets JAVA_HOME to the first Java 25 that has the given program: java to run, javac to build.
find_java() {
  local home on_path
  on_path=$(readlink -f "$(command -v "$1")" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/*}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_java_25 "$home" "$1"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "Semel needs Java 25 or newer, and found no such '$1' in JAVA_HOME, on PATH or in the usual folders." \
    "Get a JDK from https://adoptium.net or with 'sdk install java 25-tem', or set JAVA_HOME to one."
}

maven() {
  find_java javac
  command -v mvn >/dev/null || fail "Building Semel needs Maven (mvn) on PATH: https://maven.apache.org/install.html"
  mvn -B -f "$root/pom.xml" "$@"
}

project_version() {
  sed -n 's:^  <version>\(.*\)</version>:\1:p' "$root/pom.xml"
}

is_built() {
  [[ -f $1 && -z $(find "$root"/pom.xml "$root"/{*,testing/*,examples/larkfield*}/pom.xml "$root"/{*,testing/*,examples/larkfield*}/src/main -newer "$1" -print -quit) ]]
}

# Builds a module and what it depends on, unless no source has changed since the last time.
# Further arguments go to Maven.
# Commands that start together take turns, by a link that names the process whose turn it is.
build_if_stale() {
  local stamp=$root/$1/target/built lock=$root/target/building holder
  is_built "$stamp" && return
  mkdir -p "$root/target" "$root/$1/target"
  until ln -s $$ "$lock" 2>/dev/null; do
    [[ -w $root/target ]] || fail "Semel needs building, and $root/target is not writable."
    if holder=$(readlink "$lock") && ! kill -0 "$holder" 2>/dev/null; then rm -f "$lock"; fi
    sleep 0.2
  done
  if ! is_built "$stamp"; then
    echo "Building Semel..." >&2
    touch "$stamp.next"
    maven -q -pl "$1" "${@:2}" -am package -Dmaven.test.skip=true >&2 || fail "The build failed."
    mv "$stamp.next" "$stamp"
  fi
  rm -f "$lock"
}

# Sets java_options to those of a node. The JVM refuses two collectors, so the user's choice replaces ours.
use_node_options() {
  local own="${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${SEMEL_JAVA_OPTS:-} ${_JAVA_OPTIONS:-}"
  find_java java
  if [[ $own =~ -XX:\+Use(Z|Serial|Parallel|Epsilon)GC ]]; then
    java_options=()
  elif [[ $own != *-XX:+UseG1GC* ]] && env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS -u _JAVA_OPTIONS \
    "$JAVA_HOME/bin/java" -XX:+UseShenandoahGC -Xmx32m -version >/dev/null 2>&1; then
    java_options=("@$root/bin/node-shenandoah.options")
  else
    java_options=("@$root/bin/node-g1.options")
  fi
  java_options+=("@$root/bin/node-jvm.options")
  if [[ ${SEMEL_JAVA_OPTS:-} == *-XX:MaxRAMPercentage=* ]]; then java_options+=(-XX:ErgoHeapSizeLimit=0); fi
}

# launch MODULE MAIN_CLASS [ARGUMENT...]
# Becomes the JVM. Options come from the array java_options, then from SEMEL_JAVA_OPTS, which wins.
# node-jvm.options gives the reason for -XX:-SplitIfBlocks, which holds for a restore too.
launch() {
  local module=$1 main=$2 class_path extra
  shift 2
  if [[ -f $root/pom.xml ]]; then
    build_if_stale "$module"
    class_path="$root/$module/target/*:$root/$module/target/lib/*"
  else
    class_path="$root/lib/*"
    if [[ $module == testing/lab ]]; then class_path+=":$root/lib/lab/*"; fi
  fi
  find_java java
  read -ra extra <<<"${SEMEL_JAVA_OPTS:-}"
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:-SplitIfBlocks \
    ${java_options[@]+"${java_options[@]}"} ${extra[@]+"${extra[@]}"} -cp "$class_path" "$main" "$@"
}
