//go:build race

package syncutil

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
