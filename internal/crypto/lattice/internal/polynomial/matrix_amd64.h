// The addressing of the kernels of matrix.go, which is the same for all instruction sets.

// START_LAYERS takes the input in SI, the output in DI, their length in CX, the twiddles in BX and
// the node in DX. The size of one of the 8 rows in bytes equals that length.
#define START_LAYERS \
	MOVQ  CX, R8;                \
	LEAQ  (R8)(R8*2), R9;        \
	IMULQ $Multiplier__size, DX; \
	LEAQ  (BX)(DX*1), R10;       \
	LEAQ  (BX)(DX*2), R11;       \
	LEAQ  (BX)(DX*4), R12

// VISIT_ROWS applies a macro to the address of one vector of each row and to its register. base is
// that address for row 0. It uses AX.
#define VISIT_ROWS(visit, base, x0, x1, x2, x3, x4, x5, x6, x7) \
	LEAQ (base)(R8*4), AX;   \
	visit((base), x0);       \
	visit((base)(R8*1), x1); \
	visit((base)(R8*2), x2); \
	visit((base)(R9*1), x3); \
	visit((AX), x4);         \
	visit((AX)(R8*1), x5);   \
	visit((AX)(R8*2), x6);   \
	visit((AX)(R9*1), x7)

// Each layer applies a butterfly to two registers and to the twiddle with an index from a base.
#define OUTER_LAYER(butterfly, x0, x1, x2, x3, x4, x5, x6, x7) \
	butterfly(x0, x4, 0, R10); \
	butterfly(x1, x5, 0, R10); \
	butterfly(x2, x6, 0, R10); \
	butterfly(x3, x7, 0, R10)

#define MIDDLE_LAYER(butterfly, x0, x1, x2, x3, x4, x5, x6, x7) \
	butterfly(x0, x2, 0, R11); \
	butterfly(x1, x3, 0, R11); \
	butterfly(x4, x6, 1, R11); \
	butterfly(x5, x7, 1, R11)

#define INNER_LAYER(butterfly, x0, x1, x2, x3, x4, x5, x6, x7) \
	butterfly(x0, x1, 0, R12); \
	butterfly(x2, x3, 1, R12); \
	butterfly(x4, x5, 2, R12); \
	butterfly(x6, x7, 3, R12)

// NEXT_VECTOR advances by size bytes in every row, and sets the zero flag at their end.
#define NEXT_VECTOR(size) \
	ADDQ $size, SI; \
	ADDQ $size, DI; \
	SUBQ $size, CX
