// The addressing of the layer kernels of vector_amd64.go, which is the same for all instruction sets.

// START_LAYER_PAIR takes the degree in CX, and the twiddles in BX with their length in R9. It sets R8 and
// R12 to the sizes of one and of three quarters of a polynomial, R10 and R11 to the second and third of the
// four parts of the twiddles, and R9 to the mask that wraps the twiddle offset DX.
#define START_LAYER_PAIR \
	LOAD_CONSTANTS;        \
	LEAQ (CX*2), R8;       \
	LEAQ (R8)(R8*2), R12;  \
	LEAQ (BX)(R9*2), R10;  \
	LEAQ (BX)(R9*4), R11;  \
	LEAQ -1(R9*2), R9;     \
	XORQ DX, DX
