package node

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedNumberOfATransferIsNotTakenForZero(t *testing.T) {
	sound := transfer{request: httptest.NewRequest("POST", "/?generation=7", nil)}
	require.NoError(t, sound.readNumbers())
	require.EqualValues(t, 7, sound.number("generation"))
	malformed := transfer{request: httptest.NewRequest("POST", "/?generation=7&drop-after=12x", nil)}
	require.ErrorContains(t, malformed.readNumbers(), "drop-after")
}
