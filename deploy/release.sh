#!/bin/sh
# Builds an archive for each platform, and SHA256SUMS, into dist/release. Run it from the repository root; it needs zip.
set -eu
GO=${GO:-go}
export CGO_ENABLED=0
# The version comes from Git, even if GOFLAGS turns that off.
vcs=false
if [ -e .git ]; then vcs=true; fi
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
mkdir "$staging/release"

for os in linux windows darwin; do
	for arch in amd64 arm64; do
		mkdir "$staging/build"
		GOOS=$os GOARCH=$arch "$GO" build -buildvcs=$vcs -trimpath -ldflags='-s -w' -o "$staging/build/" ./cmd/holdfast
		# The archive has the version that "holdfast version" prints.
		version=$("$GO" version -m "$staging"/build/holdfast* | awk '$1 == "mod" { print $3 }' | tr -d '()')
		name=holdfast-$version-$os-$arch
		cp README.md CHANGELOG.md "$staging/build/"
		cp -R docs "$staging/build/"
		if [ -f LICENSE ]; then cp LICENSE "$staging/build/"; fi
		if [ $os = linux ]; then
			mkdir "$staging/build/deploy"
			cp -R deploy/*.service deploy/*.toml deploy/prometheus deploy/nginx deploy/haproxy "$staging/build/deploy/"
		fi
		mv "$staging/build" "$staging/$name"
		if [ $os = windows ]; then
			(cd "$staging" && zip -qr "release/$name.zip" "$name")
		else
			tar -C "$staging" -czf "$staging/release/$name.tar.gz" "$name"
		fi
	done
done

checksum='shasum -a 256'
if command -v sha256sum >/dev/null; then checksum=sha256sum; fi
(cd "$staging/release" && $checksum holdfast-* >SHA256SUMS)
mkdir -p dist
rm -rf dist/release
mv "$staging/release" dist/release
cat dist/release/SHA256SUMS
