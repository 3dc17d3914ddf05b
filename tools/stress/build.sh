#!/bin/sh
# Usage: tools/stress/build.sh
#
# Builds the product and the stress tests' programs into $STRESS_DIRECTORY/bin.
set -eu
cd "$(dirname "$0")"
mkdir -p "$STRESS_DIRECTORY/bin"
go build -o "$STRESS_DIRECTORY/bin/" ./... ../../cmd/blindcohort
cc -O2 -Wall -pthread -o "$STRESS_DIRECTORY/bin/delay_sync" delay_sync/main.c
