#!/bin/sh
# Builds an archive for each platform, container images and SHA256SUMS. Run it from the repository root; it needs zip.
#
#   VERSION            default: that of deploy/version.sh
#   UPDATE_KEYS        the minisign public keys, separated by commas, whose releases the programs install
#   PLATFORMS          default: all
#   IMAGE_PLATFORMS    default: those of Linux; may be empty
#   RELEASE_DIRECTORY  default: dist/release
set -eu
GO=${GO:-go}
version=${VERSION:-$(sh deploy/version.sh)}
platforms=${PLATFORMS:-linux-amd64 linux-arm64 linux-arm windows-amd64 windows-arm64 darwin-amd64 darwin-arm64}
image_platforms=${IMAGE_PLATFORMS-$(printf '%s\n' $platforms | grep '^linux-' || true)}
release_directory=${RELEASE_DIRECTORY:-dist/release}
update_keys=${UPDATE_KEYS:-}

if ! echo "$version" | grep -Eqx 'v[0-9]+\.[0-9]+\.[0-9]+([-+][0-9A-Za-z.+-]+)?'; then
	echo "VERSION is '$version'; expected one such as v1.2.0" >&2
	exit 2
fi
if [ -z "$update_keys" ]; then
	echo "UPDATE_KEYS is empty, so these programs will never update themselves" >&2
elif ! echo "$update_keys," | grep -Eqx '(RW[0-9A-Za-z+/]{54},)+'; then
	echo "UPDATE_KEYS is '$update_keys'; expected the second line of each minisign.pub, separated by commas" >&2
	exit 2
fi

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
mkdir "$staging/release"
build_package=github.com/selwyn-commons/holdfast/internal/base/buildinfo
# ARMv6 includes every Raspberry Pi. COPYFILE_DISABLE keeps the tar of macOS from adding files.
export CGO_ENABLED=0 GOARM=6 COPYFILE_DISABLE=1
checksum='shasum -a 256'
if command -v sha256sum >/dev/null; then checksum=sha256sum; fi

# build_program PACKAGE LINKER_FLAGS
build_program() {
	GOOS=${platform%-*} GOARCH=${platform#*-} "$GO" build -trimpath -o "$staging/$name/" \
		-ldflags="-s -w -X $build_package.version=$version -X $build_package.updateKeys=$update_keys $2" "$1"
}

for platform in $platforms; do
	name=holdfast-$version-$platform
	mkdir "$staging/$name"
	build_program ./cmd/holdfast-peer ''
	build_program ./cmd/holdfast "-X $build_package.peerProgramSHA256=$($checksum "$staging/$name"/holdfast-peer* | cut -c 1-64)"
	cp -R README.md CHANGELOG.md docs "$staging/$name/"
	if [ -f LICENSE ]; then cp LICENSE "$staging/$name/"; fi
	case $platform in linux-*)
		cp -R deploy "$staging/$name/"
		rm "$staging/$name"/deploy/*.sh
		;;
	esac
	case $platform in
	windows-*) (cd "$staging" && zip -qr "release/$name.zip" "$name") ;;
	*) tar -C "$staging" -czf "$staging/release/$name.tar.gz" "$name" ;;
	esac
done

if [ -n "$image_platforms" ]; then
	"$GO" run -C tools/image . -version "$version" -staging "$staging" -goroot "$("$GO" env GOROOT)" $image_platforms
fi

(cd "$staging/release" && $checksum holdfast-* >SHA256SUMS)
mkdir -p "$release_directory"
rm -f "$release_directory"/holdfast-v* "$release_directory"/SHA256SUMS*
mv "$staging"/release/* "$release_directory/"
cat "$release_directory/SHA256SUMS"
