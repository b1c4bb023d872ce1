//go:build race

package locate

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
