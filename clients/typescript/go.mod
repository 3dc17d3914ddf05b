// This file keeps the Go sources that npm packages ship in node_modules out of the product's ./... pattern.
module blindcohort.invalid/typescript
