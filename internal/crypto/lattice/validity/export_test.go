package validity

// The causes of ErrEquation.
var ErrSum, ErrColumnG, ErrColumnF = errSum, errColumnG, errColumnF
