//go:build race

package fsutil

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
