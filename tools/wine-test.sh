#!/bin/sh
# Runs "go test" for Windows under Wine, from the repository's root, in a temporary prefix. The arguments are those of "go test".
# It then follows a new user with the Windows release, against servers and a browser on Linux.
# Debian's packages: chromium, zip, unzip, wine, wine64 and, for Wine 8.0, binutils-mingw-w64-x86-64.
set -eu

WINEPREFIX=$(mktemp -d)
export WINEPREFIX WINEDEBUG=-all
trap 'wineserver --kill || true; wineserver --wait; rm -rf "$WINEPREFIX"' EXIT
# A server that a test started would keep that test's output open until every other test has ended.
wineserver --persistent
wine wineboot --init

# The Go runtime needs ProcessPrng, which Wine 8.0 lacks. SystemFunction036 (RtlGenRandom) takes the same arguments.
library="$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll"
if [ ! -e "$library" ]; then
  printf 'EXPORTS\nProcessPrng = advapi32.SystemFunction036\n' >"$WINEPREFIX/exports.def"
  x86_64-w64-mingw32-as -o "$WINEPREFIX/empty.o" /dev/null
  x86_64-w64-mingw32-ld --shared --entry 0 -o "$library" "$WINEPREFIX/empty.o" "$WINEPREFIX/exports.def"
fi

# os.RemoveAll, which removes the tests' directories, deletes with POSIX semantics, which Wine 8.0 lacks too.
# An added source file selects Go's method for file systems without them.
cat >"$WINEPREFIX/wine.go" <<'END'
package fsutil

import _ "unsafe"

//go:linkname usesDeleteFallback internal/syscall/windows.TestDeleteatFallback
var usesDeleteFallback bool

func init() { usesDeleteFallback = true }
END
printf '{"Replace": {"internal/base/fsutil/wine.go": "%s/wine.go"}}' "$WINEPREFIX" >"$WINEPREFIX/overlay.json"

CGO_ENABLED=0 GOOS=windows GOARCH=amd64 "${GO:-go}" test -exec wine -overlay "$WINEPREFIX/overlay.json" -ldflags=-checklinkname=0 "$@"

# The tests share the prefix's profile, so they run one at a time.
"${GO:-go}" test -count 1 -parallel 1 -timeout 15m ./internal/e2e/volunteers -run 'TestNewUser|TestPage' -wine
