//go:build race

package link

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
