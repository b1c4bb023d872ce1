//go:build race

package cache

import _ "github.com/selwyn-commons/holdfast/internal/testutil/singlethread"
