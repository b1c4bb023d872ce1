//go:build race

package cache

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
