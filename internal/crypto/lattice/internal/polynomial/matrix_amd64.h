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

// VISIT_TWIDDLES applies a macro to each of the seven twiddles below the node, as an index from a base, and to the
// operands for its value and its quotient. Each instruction set defines those.
#define VISIT_TWIDDLES(visit) \
	visit(0, R10, W1, Q1); \
	visit(0, R11, W2, Q2); \
	visit(1, R11, W3, Q3); \
	visit(0, R12, W4, Q4); \
	visit(1, R12, W5, Q5); \
	visit(2, R12, W6, Q6); \
	visit(3, R12, W7, Q7)

// The layers apply a butterfly to two registers and a twiddle. Within a layer, those with the longest chain of dependent
// multiplications come first.
#define FORWARD_LAYERS(outer, middle, inner, x0, x1, x2, x3, x4, x5, x6, x7) \
	outer(x2, x6, W1, Q1);  \
	outer(x3, x7, W1, Q1);  \
	outer(x0, x4, W1, Q1);  \
	outer(x1, x5, W1, Q1);  \
	middle(x1, x3, W2, Q2); \
	middle(x5, x7, W3, Q3); \
	middle(x0, x2, W2, Q2); \
	middle(x4, x6, W3, Q3); \
	inner(x0, x1, W4, Q4);  \
	inner(x2, x3, W5, Q5);  \
	inner(x4, x5, W6, Q6);  \
	inner(x6, x7, W7, Q7)

#define INVERSE_LAYERS(inner, middle, outer, x0, x1, x2, x3, x4, x5, x6, x7) \
	inner(x0, x1, W4, Q4);  \
	inner(x2, x3, W5, Q5);  \
	inner(x4, x5, W6, Q6);  \
	inner(x6, x7, W7, Q7);  \
	middle(x0, x2, W2, Q2); \
	middle(x4, x6, W3, Q3); \
	middle(x1, x3, W2, Q2); \
	middle(x5, x7, W3, Q3); \
	outer(x0, x4, W1, Q1);  \
	outer(x2, x6, W1, Q1);  \
	outer(x1, x5, W1, Q1);  \
	outer(x3, x7, W1, Q1)

// NEXT_VECTOR advances by size bytes in every row, and sets the zero flag at their end.
#define NEXT_VECTOR(size) \
	ADDQ $size, SI; \
	ADDQ $size, DI; \
	SUBQ $size, CX

// UNIT_INVERSE_LAYERS is INVERSE_LAYERS for twiddles of which W1, W2 and W4 are one. unit is the butterfly without a
// multiplication, and last is the same for the outer layer.
#define UNIT_INVERSE_LAYERS(butterfly, unit, last, x0, x1, x2, x3, x4, x5, x6, x7) \
	butterfly(x4, x5, W6, Q6); \
	butterfly(x6, x7, W7, Q7); \
	butterfly(x2, x3, W5, Q5); \
	unit(x0, x1);              \
	butterfly(x4, x6, W3, Q3); \
	butterfly(x5, x7, W3, Q3); \
	unit(x0, x2);              \
	unit(x1, x3);              \
	last(x0, x4);              \
	last(x1, x5);              \
	last(x2, x6);              \
	last(x3, x7)

// VISIT_VECTORS applies a macro to the address of each of 8 consecutive vectors of 64 bytes at DI, and to its register.
#define VISIT_VECTORS(visit, x0, x1, x2, x3, x4, x5, x6, x7) \
	visit((DI), x0);    \
	visit(64(DI), x1);  \
	visit(128(DI), x2); \
	visit(192(DI), x3); \
	visit(256(DI), x4); \
	visit(320(DI), x5); \
	visit(384(DI), x6); \
	visit(448(DI), x7)

// START_COLUMNS takes the rows' stride in R8, and converts it to bytes. It sets R9 to three times that.
#define START_COLUMNS \
	SHLQ $3, R8; \
	LEAQ (R8)(R8*2), R9

// NEXT_COLUMNS advances the input, the output and the scales in BX by 8 columns, and sets the zero flag after CX of them.
#define NEXT_COLUMNS \
	ADDQ $64, SI;                   \
	ADDQ $512, DI;                  \
	ADDQ $(8*Multiplier__size), BX; \
	SUBQ $8, CX
