#!/bin/sh
# Prints the version of the source: its tag, or else a pseudo-version with the commit's time and ID. Run it from the repository root.
set -eu
# "git archive" replaces this placeholder.
commit='$Format:%ct %H$'
tag=
suffix=
if [ -e .git ]; then
	commit=$(git log -1 --format='%ct %H')
	tag=$(git describe --tags --match 'v[0-9]*' --abbrev=0 2>/dev/null || true)
	if [ -n "$(git --no-optional-locks status --porcelain)" ]; then suffix=+dirty; fi
	if [ -n "$tag" ] && [ "$(git rev-parse "$tag^{commit}")" = "${commit#* }" ]; then
		echo "$tag$suffix"
		exit
	fi
fi
case $commit in '$'*) exit ;; esac

# As in Go, a pseudo-version follows the previous tag and precedes the next.
case $tag in
'') prefix=v0.0.0- ;;
*-*) prefix=$tag.0. ;;
*) prefix=${tag%.*}.$((${tag##*.} + 1))-0. ;;
esac
time=$(date -u -d "@${commit% *}" +%Y%m%d%H%M%S 2>/dev/null || date -u -r "${commit% *}" +%Y%m%d%H%M%S)
printf '%s%s-%.12s%s\n' "$prefix" "$time" "${commit#* }" "$suffix"
