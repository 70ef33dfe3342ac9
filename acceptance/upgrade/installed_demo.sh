#!/usr/bin/env bash
# Runs the demo outside the checkout: from the release archive, from the .deb's files, or from a fresh clone.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
scratch=$(mktemp -d)
peerlog=true
trap '"$peerlog" demo --stop &>/dev/null || true; rm -rf "$scratch"' EXIT
cd "$scratch"
unset PEERLOG_NO_BUILD PEERLOG_JAR
export PEERLOG_NO_TRAINING=1 PEERLOG_JAVA_OPTS=-Xmx400m

for way; do
  home="$scratch/$way, installed"
  mkdir "$home"
  case $way in
    archive) tar xzf "$root"/server/target/peerlog-*.tar.gz -C "$home" --strip-components=1 ;;
    deb) dpkg-deb -x "$root"/server/target/peerlog_*.deb "$home" && home+=/opt/peerlog ;;
    clone) git clone -q --depth 1 "file://$root" "$home" ;;
  esac
  peerlog=$home/peerlog
  "$peerlog" demo --background | grep FINDINGS
  "$peerlog" status --cluster demo-cluster --at acme
  if [[ $way != clone ]]; then
    [[ $(readlink "/proc/$(cat demo-cluster/nodes/n0/pid)/exe") == "$home/runtime/bin/java" ]]
    grep -q 'peerlog-.*\.aot' "/proc/$(cat demo-cluster/nodes/n0/pid)/maps"
    PEERLOG_JAVA_OPTS=-Xlog:class+load:file=classes "$peerlog" audit --cluster demo-cluster --at acme K-7731 >/dev/null || (($? == 6))
    grep 'picocli.CommandLine source: shared objects file' classes
    grep -rPo --include='*.md' ']\(\K[^#:)\s]+(?=[#)])' "$home" | while IFS=: read -r page file; do
      [[ -e ${page%/*}/$file ]] || { echo "$page has a dead link to $file" && exit 1; }
    done
  fi
  "$peerlog" demo --stop
  echo "The demo runs from the $way."
done
